package tenanttable

import (
	"errors"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestTableEqualsModelAcrossMergesAndEncodings(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	drawKey := func() string {
		return fmt.Sprintf("%d/%d/%d", random.IntN(12), random.IntN(12), random.IntN(12))[:random.IntN(6)]
	}
	table, model, batches := GetEmptyTable(), map[Kind]map[string]string{KindPolicy: {}, KindToken: {}}, []Batch{}
	for version := uint64(1); version <= 300; version++ {
		var changes []Change
		for range random.IntN(20) {
			change := Change{[]Kind{KindPolicy, KindToken}[random.IntN(2)], drawKey(), ""}
			if delete(model[change.Kind], change.Key); random.IntN(3) > 0 {
				change.Value = strings.Repeat(fmt.Sprint(version), 1+random.IntN(1000))
				model[change.Kind][change.Key] = change.Value
			}
			changes = append(changes, change)
		}
		batches = append(batches, NewBatch(version-1, version, changes))
		table, _ = table.ApplyBatches(batches[version-1])
		firstKey, sessionID := drawKey(), drawKey()+"/x"
		for kind, values := range model {
			expected := maps.Clone(values)
			maps.DeleteFunc(expected, func(key, _ string) bool { return key < firstKey })
			if table.GetValue(kind, firstKey) != values[firstKey] ||
				!maps.Equal(maps.Collect(table.ListValues(kind, firstKey)), expected) {
				t.Fatalf("version %d differs from the model for kind %c and key %q", version, kind, firstKey)
			}
		}
		expected := maps.Clone(model[KindPolicy])
		maps.DeleteFunc(expected, func(key, _ string) bool { return !strings.HasPrefix(sessionID, key) })
		if !maps.Equal(maps.Collect(table.MatchPolicies(sessionID)), expected) {
			t.Fatalf("version %d has other policies for %q than the model", version, sessionID)
		}
	}
	if table.base.batch.Version <= 1 {
		t.Fatal("the overlay was never merged")
	}
	decoded, err := DecodeBatches(EncodeBatches(batches))
	if err != nil {
		t.Fatal(err)
	}
	if replayed, _ := table.ApplyBatches(decoded...); replayed.GetSnapshot() != table.GetSnapshot() {
		t.Error("the replayed batches give another snapshot")
	}
}

func TestDamageAndGapsAreRefused(t *testing.T) {
	first, second := NewBatch(0, 1, []Change{{KindToken, "a", "1"}}), NewBatch(1, 2, []Change{{KindToken, "b", "2"}})
	data := EncodeBatches([]Batch{first, second})
	for index := len(first.encoded) + 1; index < len(data); index++ {
		flipped := slices.Clone(data)
		flipped[index] ^= 1
		for _, damaged := range [][]byte{flipped, data[:index]} {
			if batches, err := DecodeBatches(damaged); !errors.Is(err, ErrCorrupt) || len(batches) != 1 {
				t.Fatalf("damage at byte %d gives %d batches and error %v", index, len(batches), err)
			}
		}
	}
	if _, err := GetEmptyTable().ApplyBatches(second); !errors.Is(err, ErrCorrupt) {
		t.Errorf("a batch without its base gives error %v", err)
	}
}

func newLargeTable() (*Table, []string) {
	var changes []Change
	var sessionIDs []string
	for index := range 100_000 {
		prefix := fmt.Sprintf("tenant-%d/", index)
		changes = append(changes, Change{KindPolicy, prefix, "policy"},
			Change{KindToken, fmt.Sprintf("%032d", index), strings.Repeat("t", 48)},
			Change{KindTokenName, prefix, strings.Repeat("d", 32)})
		sessionIDs = append(sessionIDs, fmt.Sprintf("tenant-%d/chat-%d", rand.IntN(100_000), index))
	}
	table, _ := GetEmptyTable().ApplyBatches(NewBatch(0, 1, changes))
	return table, sessionIDs
}

func BenchmarkMatchPolicies(b *testing.B) {
	table, sessionIDs := newLargeTable()
	for index := 0; b.Loop(); index++ {
		for range table.MatchPolicies(sessionIDs[index%len(sessionIDs)]) {
		}
	}
}

func BenchmarkApplyChange(b *testing.B) {
	table, sessionIDs := newLargeTable()
	for version := uint64(1); b.Loop(); version++ {
		change := Change{KindPolicy, sessionIDs[int(version)%len(sessionIDs)], strings.Repeat("v", 100)}
		table, _ = table.ApplyBatches(NewBatch(version, version+1, []Change{change}))
	}
}
