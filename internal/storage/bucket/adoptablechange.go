package bucket

import (
	"context"
	"fmt"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// AdoptableChange identifies a commit or a delete in a flush that has no manifest. The zero value is none.
type AdoptableChange struct {
	Version    uint64
	UpdateTime int64
	// Key is that of the flush's index file.
	Key string
}

// FindAdoptableChange returns the newest change that AdoptFlushes would add to the last manifest of lineage.
func FindAdoptableChange(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, lineage Lineage,
) (newest AdoptableChange, err error) {
	check, manifest := NewIndexCheck(runtime, store), lineage[len(lineage)-1]
	var edits []*formatpb.Edit
	files, err := listUnreferencedFiles(ctx, store, manifest, keyspace.GetRange(lineage[0]))
	if err == nil {
		edits, err = check.readFlushEdits(ctx, files)
	}
	for index := 0; index < len(edits) && err == nil; index++ {
		previous, file := manifest, edits[index].Flush.GetRun().GetFile()
		if manifest, err = check.adoptFlush(ctx, previous, edits[index]); err != nil || manifest == previous {
			continue
		}
		visitHead := func(sessionID string, head format.Head) {
			isOwn := keyspace.GetRange(manifest).ContainsSession(keyspace.HashSessionID(sessionID))
			if isOwn && head.Version > newest.Version {
				newest = AdoptableChange{head.Version, head.UpdateTime, format.GetFileID(file).GetIndexKey(0)}
			}
		}
		err = format.ScanSessionHeads(newRemoteReader(ctx, runtime, store, file), file, visitHead)
	}
	if err != nil {
		return AdoptableChange{}, fmt.Errorf("search for unpublished flushes: %w", err)
	}
	return newest, nil
}
