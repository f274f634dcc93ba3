package clustermap

import (
	"bytes"
	"fmt"
	"math"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/replicationpb"
)

func newTestMap(nodeCount, partitionCount int) *Map {
	var nodes []*Node
	for index := range nodeCount {
		nodes = append(nodes, &Node{Id: uint64(100 - index), Address: fmt.Sprintf("node%d:1", index)})
	}
	return NewInitialMap(nodes, NewEmptyManifests(1, partitionCount))
}

func TestInitialMapIsValid(t *testing.T) {
	for _, partitionCount := range []int{1, 2, 3, 6, 7, 1000} {
		decoded, err := (&Map{}).ApplyEncodedUpdate(newTestMap(4, partitionCount).Encode())
		if err != nil || len(decoded.GetPartitions()) != partitionCount {
			t.Fatalf("%d partitions: %v", partitionCount, err)
		}
		group := decoded.FindPartition(math.MaxUint64)
		if group != decoded.Groups[partitionCount-1] || IsMoving(group) {
			t.Errorf("the highest hash is in %v, expected the last partition, at its target", group)
		}
	}
}

func TestObserveGroupRepeatsSplitsAndIgnoresOldReports(t *testing.T) {
	draft := newTestMap(3, 1).NewDraft()
	membership := &replicationpb.Membership{Index: 9}
	const quarter = 1 << 62
	if group := draft.ObserveGroup(&controllerpb.GroupReport{
		FirstHash: 3 * quarter, Depth: 2, Membership: membership,
	}); group.GetMembership() != membership {
		t.Fatalf("got record %v, expected the reported membership", group)
	}
	var firstHashes []uint64
	for _, group := range draft.GetPartitions() {
		firstHashes = append(firstHashes, group.FirstHash)
	}
	if !slices.Equal(firstHashes, []uint64{0, 2 * quarter, 3 * quarter}) || draft.validateGroups() != nil {
		t.Fatalf("got partitions %x after two splits", firstHashes)
	}
	next := draft.NewDraft()
	next.ObserveGroup(&controllerpb.GroupReport{FirstHash: 0, Depth: 0, Membership: membership})
	next.ObserveGroup(&controllerpb.GroupReport{
		FirstHash: 3 * quarter, Depth: 2, Membership: &replicationpb.Membership{Index: 8},
	})
	if next.IsChanged {
		t.Error("a report from before a split or a membership change altered the map")
	}
}

func TestUpdateFromAnyVersionReproducesMap(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		versions := []*Map{{}, newTestMap(4, 3)}
		for step := range rapid.IntRange(1, 20).Draw(t, "stepCount") {
			draft := versions[len(versions)-1].NewDraft()
			switch rapid.IntRange(0, 2).Draw(t, "change") {
			case 0:
				group := rapid.SampledFrom(draft.GetPartitions()).Draw(t, "partition")
				draft.ObserveGroup(&controllerpb.GroupReport{FirstHash: group.FirstHash, Depth: group.Depth + 1})
			case 1:
				old := rapid.SampledFrom(draft.Nodes).Draw(t, "node")
				draft.ReplaceNode(old, draft.EditNode(&Node{Id: uint64(200 + step), Address: old.Address}).Id)
			default:
				draft.Epoch++
			}
			versions = append(versions, &draft.Map)
		}
		newest := versions[len(versions)-1]
		for _, old := range versions {
			updated, err := old.ApplyUpdate(newest.GetUpdate(old.Epoch, old.Version))
			if err != nil || !bytes.Equal(updated.Encode(), newest.Encode()) {
				t.Fatalf("the update from version %d gives another map, error %v", old.Version, err)
			}
			if unchanged, err := newest.ApplyUpdate(old.GetUpdate(0, 0)); err != nil || unchanged != newest {
				t.Fatalf("version %d replaced a newer map, error %v", old.Version, err)
			}
		}
	})
}

func TestUpdateWithMissingBaseIsIgnored(t *testing.T) {
	first := newTestMap(3, 2)
	third := first.NewDraft().NewDraft()
	if updated, err := first.ApplyUpdate(third.GetUpdate(0, 2)); err != nil || updated != first {
		t.Errorf("an update from version 2 changed version 1, error %v", err)
	}
}

func TestInvalidUpdateIsRefused(t *testing.T) {
	base := newTestMap(3, 2)
	for name, edit := range map[string]func(*Group){
		"gap":              func(group *Group) { group.LastHash-- },
		"unknown target":   func(group *Group) { group.TargetNodeIds[1] = 1 },
		"duplicate target": func(group *Group) { group.TargetNodeIds[1] = group.TargetNodeIds[2] },
		"foreign leader":   func(group *Group) { group.TargetLeaderId = 1 },
	} {
		draft := base.NewDraft()
		edit(draft.EditGroup(draft.Groups[0]))
		if _, err := base.ApplyUpdate(draft.GetUpdate(0, base.Version)); err == nil {
			t.Errorf("%s: the update was accepted", name)
		}
	}
}

func TestCorruptEncodingIsRefused(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		data := newTestMap(3, 2).Encode()
		data[rapid.IntRange(0, len(data)-1).Draw(t, "offset")] ^= rapid.ByteRange(1, 255).Draw(t, "mask")
		if _, err := (&Map{}).ApplyEncodedUpdate(data); err == nil {
			t.Fatal("a corrupt map was accepted")
		}
	})
}

func FuzzApplyUpdate(f *testing.F) {
	data, _ := newTestMap(3, 2).GetUpdate(0, 0).MarshalVT()
	f.Add(data)
	f.Fuzz(func(t *testing.T, data []byte) {
		_, _ = (&Map{}).ApplyEncodedUpdate(data)
		update := &controllerpb.MapUpdate{}
		if update.UnmarshalVT(data) != nil {
			return
		}
		if decoded, err := (&Map{}).ApplyUpdate(update); err == nil && len(decoded.Groups) > 0 {
			route := decoded.GetRoute(decoded.FindPartition(1<<63), 0)
			if route.FirstHash > 1<<63 || route.LastHash < 1<<63 {
				t.Fatalf("route %v does not hold its hash", route)
			}
		}
	})
}
