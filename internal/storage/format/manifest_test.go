package format

import (
	"bytes"
	"encoding/binary"
	"errors"
	"hash/crc32"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
)

func newTestFile(manifest *Manifest, sequence uint64) *formatpb.IndexFile {
	return &formatpb.IndexFile{
		FirstHash: manifest.FirstHash, LastHash: manifest.LastHash, Generation: manifest.Generation, Term: 1,
		Sequence: sequence, Size: 100,
	}
}

func newTestRun(manifest *Manifest, sequence uint64) *formatpb.Run {
	return &formatpb.Run{
		File: newTestFile(manifest, sequence), Sessions: &formatpb.IndexTable{FilterBlockCount: 1}, LiveBytes: 1000,
	}
}

// newFlushEdit returns a flush whose run and deduplication section share a file.
func newFlushEdit(manifest *Manifest, sequence uint64) *formatpb.Edit {
	edit, run := NewEdit(manifest), newTestRun(manifest, sequence)
	edit.Job = &formatpb.KeyPosition{Term: 1, Sequence: sequence}
	edit.Flush = &formatpb.FlushEdit{
		FlushedIndex: sequence, Run: run, DedupSection: &formatpb.DedupSection{
			File: run.File, Records: run.Sessions, MaxCommitIdTime: int64(10 * sequence),
		},
	}
	return edit
}

func newCompactionEdit(manifest *Manifest, inputs ...*formatpb.Run) *formatpb.Edit {
	edit := NewEdit(manifest)
	edit.Job = &formatpb.KeyPosition{Term: 1, Sequence: 50}
	edit.Compaction = &formatpb.CompactionEdit{Output: newTestRun(manifest, 50)}
	for _, run := range inputs {
		edit.Compaction.Inputs = append(edit.Compaction.Inputs, run.File)
	}
	return edit
}

func applyEdits(t testing.TB, manifest *Manifest, edits ...*formatpb.Edit) *Manifest {
	t.Helper()
	for _, edit := range edits {
		before := EncodeManifest(manifest)
		result, err := ApplyEdit(manifest, edit, manifest.LogIndex+1)
		if err != nil || !bytes.Equal(before, EncodeManifest(manifest)) {
			t.Fatalf("ApplyEdit returned error %v, or modified its argument", err)
		}
		manifest = result
	}
	return manifest
}

func newTestManifest(t testing.TB) *Manifest {
	manifest := NewManifest(1, 0, 99)
	return applyEdits(t, manifest, newFlushEdit(manifest, 1), newFlushEdit(manifest, 2), newFlushEdit(manifest, 3))
}

func TestIndexFileIsListedForDeletionWithItsLastReference(t *testing.T) {
	original := newTestManifest(t)
	manifest := applyEdits(t, original, newCompactionEdit(original, original.Runs[:2]...))
	if len(manifest.Runs) != 2 || manifest.Runs[0].File.Sequence != 50 || len(manifest.DeleteList) != 0 {
		t.Fatalf("after the compaction, the manifest is %v", manifest)
	}
	expiry := NewEdit(manifest)
	expiry.ExpiredDedupFiles = []*formatpb.IndexFile{
		original.Runs[1].File, original.Runs[2].File, newTestFile(manifest, 77),
	}
	manifest = applyEdits(t, manifest, expiry)
	expected := []string{GetFileID(original.Runs[1].File).GetIndexKey(0)}
	if !slices.Equal(manifest.DeleteList[0].Keys, expected) || manifest.DedupWatermark != 30 {
		t.Fatalf("the delete list is %v and the watermark %d, expected %q and 30",
			manifest.DeleteList, manifest.DedupWatermark, expected)
	}
	deletion := NewEdit(manifest)
	deletion.DeletedLogIndex = manifest.LogIndex
	manifest = applyEdits(t, manifest, deletion)
	if len(manifest.DeleteList) != 0 {
		t.Fatalf("the executed delete list remains: %v", manifest.DeleteList)
	}
}

func TestHalfNeverListsAnInheritedFile(t *testing.T) {
	left, right := SplitManifest(newTestManifest(t), 10)
	if keyspace.GetRange(left) != (keyspace.Range{First: 0, Last: 49}) ||
		keyspace.GetRange(right) != (keyspace.Range{First: 50, Last: 99}) || right.Depth != 1 ||
		GetStoredBytes(left) != 1500 {
		t.Fatalf("the halves are %v and %v", left, right)
	}
	edit := newCompactionEdit(left, left.Runs...)
	edit.ExpiredDedupFiles = edit.Compaction.Inputs
	left = applyEdits(t, left, edit)
	if len(left.DeleteList) != 0 || len(GetIndexFiles(left)) != 1 {
		t.Fatalf("after dropping all inherited files, the manifest is %v", left)
	}
}

func TestInvalidEditsAreRejected(t *testing.T) {
	manifest := newTestManifest(t)
	manifest.Fence = &formatpb.KeyPosition{Term: 1, Sequence: 5}
	left, _ := SplitManifest(manifest, 10)
	repeatedFlush, runWithoutTable := newFlushEdit(manifest, 9), newFlushEdit(manifest, 9)
	repeatedFlush.Flush.FlushedIndex, runWithoutTable.Flush.Run.Sessions = manifest.FlushedIndex, nil
	for name, edit := range map[string]*formatpb.Edit{
		"nil":                    nil,
		"other range":            newFlushEdit(left, 9),
		"other generation":       newFlushEdit(NewManifest(2, 0, 99), 9),
		"before the fence":       newFlushEdit(manifest, 4),
		"repeated flush":         repeatedFlush,
		"run without a table":    runWithoutTable,
		"no inputs":              newCompactionEdit(manifest),
		"missing input":          newCompactionEdit(manifest, manifest.Runs[2], newTestRun(manifest, 4)),
		"inputs not consecutive": newCompactionEdit(manifest, manifest.Runs[0], manifest.Runs[2]),
	} {
		if _, err := ApplyEdit(manifest, edit, 10); !errors.Is(err, ErrEditRejected) {
			t.Errorf("%s: ApplyEdit returned %v, expected a rejection", name, err)
		}
	}
}

func TestEveryBitFlipAndTruncationOfAManifestIsDetected(t *testing.T) {
	data := EncodeManifest(newTestManifest(t))
	if decoded, err := DecodeManifest(data); err != nil || !bytes.Equal(EncodeManifest(decoded), data) {
		t.Fatalf("the round trip gave %v and error %v", decoded, err)
	}
	for bitIndex := range 8 * len(data) {
		damaged := slices.Clone(data)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		for _, input := range [][]byte{damaged, data[:bitIndex/8]} {
			if _, err := DecodeManifest(input); !errors.Is(err, ErrCorrupt) {
				t.Fatalf("damage at bit %d gave error %v", bitIndex, err)
			}
		}
	}
}

func TestKeysRoundTrip(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first := rapid.Uint64().Draw(t, "first hash")
		hashRange := keyspace.Range{First: first, Last: rapid.Uint64Min(first).Draw(t, "last hash")}
		object := ObjectID{
			hashRange, rapid.Uint64().Draw(t, "generation"), rapid.Uint64().Draw(t, "term"),
			rapid.Uint64().Draw(t, "sequence"),
		}
		for key, expectsData := range map[string]bool{
			object.GetDataKey(): true, object.GetIndexKey(rapid.IntMin(0).Draw(t, "part")): false,
		} {
			if id, isData, ok := ParseObjectKey(key); !ok || id != object || isData != expectsData {
				t.Fatalf("%s was parsed as %+v, %v, %v", key, id, isData, ok)
			}
			if _, _, ok := ParseObjectKey(key + ".backup"); ok {
				t.Fatalf("%s.backup was accepted, so it would be collected", key)
			}
		}
		manifest := ManifestID{hashRange, object.Generation, rapid.Uint32().Draw(t, "depth"), object.Sequence}
		if id, ok := ParseManifestKey(manifest.GetKey()); !ok || id != manifest {
			t.Fatalf("%s was parsed as %+v, %v", manifest.GetKey(), id, ok)
		}
	})
}

func FuzzParseKeys(f *testing.F) {
	f.Add(ObjectID{}.GetDataKey())
	f.Add(ObjectID{}.GetIndexKey(3))
	f.Add(ManifestID{}.GetKey())
	f.Fuzz(func(t *testing.T, key string) {
		if id, isData, ok := ParseObjectKey(key); ok && isData && id.GetDataKey() != key {
			t.Fatalf("%q was accepted as %s", key, id.GetDataKey())
		}
		if id, ok := ParseManifestKey(key); ok && id.GetKey() != key {
			t.Fatalf("%q was accepted as %s", key, id.GetKey())
		}
	})
}

// FuzzManifestAndEdit adds a valid checksum, so that the input reaches the decoder.
func FuzzManifestAndEdit(f *testing.F) {
	manifest := newTestManifest(f)
	manifestBody, _ := manifest.MarshalVT()
	for _, edit := range []*formatpb.Edit{newFlushEdit(manifest, 9), newCompactionEdit(manifest, manifest.Runs...)} {
		editBody, _ := edit.MarshalVT()
		f.Add(manifestBody, editBody)
	}
	f.Fuzz(func(t *testing.T, manifestBody, editBody []byte) {
		data := append(appendHeader(nil, manifestMagic, PlainVersion), manifestBody...)
		manifest, err := DecodeManifest(binary.LittleEndian.AppendUint32(data, crc32.Checksum(data, castagnoliTable)))
		edit := &formatpb.Edit{}
		if err != nil || edit.UnmarshalVT(editBody) != nil {
			return
		}
		if result, err := ApplyEdit(manifest, edit, manifest.LogIndex+1); err == nil {
			if _, err := DecodeManifest(EncodeManifest(result)); err != nil {
				t.Fatalf("an accepted edit gave an invalid manifest: %v", err)
			}
		}
	})
}
