package ownership

import (
	"bytes"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
)

// encodedMessage lets a fuzz input pass the checksum.
type encodedMessage []byte

func (m encodedMessage) MarshalVT() ([]byte, error) { return bytes.Clone(m), nil }

func encodeTestPlan() []byte {
	clusterMap := clustermap.NewInitialMap([]*clustermap.Node{{Id: 1}, {Id: 2}, {Id: 3}},
		clustermap.NewEmptyManifests(1, 2))
	return (&Plan{ClusterMap: clusterMap, Manifests: [][]byte{{1}, {2}}}).encode()
}

func TestPlanDecodesOnlyWhenIntact(t *testing.T) {
	if plan, err := decodePlan(encodeTestPlan()); err != nil || !bytes.Equal(plan.encode(), encodeTestPlan()) {
		t.Fatalf("the decoded plan differs, error %v", err)
	}
	rapid.Check(t, func(t *rapid.T) {
		data := encodeTestPlan()
		offset := rapid.IntRange(0, len(data)-1).Draw(t, "offset")
		if rapid.Bool().Draw(t, "isTruncated") {
			data = data[:offset]
		} else {
			data[offset] ^= rapid.ByteRange(1, 255).Draw(t, "mask")
		}
		if _, err := decodePlan(data); err == nil {
			t.Fatal("a corrupt plan was accepted")
		}
	})
}

func FuzzDecodePlan(f *testing.F) {
	data := encodeTestPlan()
	f.Add(data[:len(data)-4])
	f.Fuzz(func(t *testing.T, data []byte) {
		plan, err := decodePlan(clustermap.EncodeRecord(encodedMessage(data)))
		if err == nil && len(plan.Manifests) != len(plan.ClusterMap.Groups)-1 {
			t.Fatalf("the plan has %d manifests for %d groups", len(plan.Manifests), len(plan.ClusterMap.Groups))
		}
	})
}
