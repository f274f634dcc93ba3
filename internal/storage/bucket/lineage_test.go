package bucket

import (
	"testing"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestLineageFindsForeignManifests(t *testing.T) {
	newManifest := func(logIndex, term uint64) *format.Manifest {
		manifest := format.NewManifest(1, 0, keyspace.AllHashes.Last)
		manifest.LogIndex, manifest.Runs = logIndex, []*formatpb.Run{{File: &formatpb.IndexFile{Term: term}}}
		return manifest
	}
	published, edited := newManifest(10, 2), newManifest(20, 2)
	left, right := format.SplitManifest(edited, 30)
	otherLeft, _ := format.SplitManifest(edited, 25)
	quarter, _ := format.SplitManifest(left, 40)
	for name, test := range map[string]struct {
		stored              *format.Manifest
		isForeign, isStored bool
	}{
		"older":                    {newManifest(5, 1), false, false},
		"published":                {published, false, true},
		"unpublished":              {edited, false, true},
		"own half":                 {left, false, true},
		"other half":               {right, false, false},
		"same index, another term": {newManifest(20, 3), true, false},
		"index without an edit":    {newManifest(15, 3), true, false},
		"parent after the split":   {newManifest(50, 3), true, false},
		"split at another index":   {otherLeft, true, false},
		"later split":              {quarter, true, false},
	} {
		lineage := Lineage{published, edited, left}
		stored := []StoredManifest{{format.GetManifestID(test.stored), test.stored}}
		_, isForeign := lineage.FindForeignManifest(stored)
		if isStored := lineage.IsStored(stored); isForeign != test.isForeign || isStored != test.isStored {
			t.Errorf("%s: foreign = %t, stored = %t; expected %t, %t",
				name, isForeign, isStored, test.isForeign, test.isStored)
		}
	}
}
