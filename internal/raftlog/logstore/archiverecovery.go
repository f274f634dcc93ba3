package logstore

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

// footerReadCount is the number of archive footers that Open reads at once.
const footerReadCount = 16

// recoverArchives finds the files of all archived entries, and marks the others as obsolete. It reads only
// their footers, so that its time hardly depends on their size.
func (a *archiver) recoverArchives() error {
	candidates, names, err := a.listArchives()
	if err != nil {
		return err
	}
	neededPaths := map[string]bool{}
	for _, group := range a.store.listGroupsLocked() {
		if err := group.openArchives(candidates[group.GetIncarnation()]); err != nil {
			return err
		}
		for _, opened := range group.archives {
			neededPaths[opened.getPath()] = true
		}
	}
	for _, name := range names {
		if path := archiveDirectory + "/" + name; strings.Contains(name, archiveSuffix) && !neededPaths[path] {
			file := obsoleteFile{path, garbage{true, a.store.options.Runtime.Elapsed()}}
			a.obsoleteFiles = append(a.obsoleteFiles, file)
		}
	}
	return nil
}

// listArchives returns the archives by the incarnation of their group, and the names of all files beside them.
func (a *archiver) listArchives() (map[uint64][]archiveID, []string, error) {
	names, err := a.store.options.FS.List(archiveDirectory)
	candidates := map[uint64][]archiveID{}
	for _, name := range names {
		if id, isValid := parseArchivePath(archiveDirectory + "/" + name); isValid {
			candidates[id.incarnation] = append(candidates[id.incarnation], id)
		}
	}
	return candidates, names, err
}

// openArchives selects files that cover the archived entries. A crash can leave overlapping ones. They hold
// only committed entries, so any of them is correct.
func (g *Group) openArchives(candidates []archiveID) error {
	slices.SortFunc(candidates, func(a, b archiveID) int {
		return cmp.Or(cmp.Compare(a.lastIndex, b.lastIndex), cmp.Compare(b.firstIndex, a.firstIndex))
	})
	var selected []archiveID
	nextIndex := g.image.SnapshotIndex + 1
	for _, id := range candidates {
		if id.firstIndex <= nextIndex && nextIndex <= id.lastIndex && id.lastIndex <= g.image.ArchivedIndex {
			selected, nextIndex = append(selected, id), id.lastIndex+1
		}
	}
	if nextIndex <= g.image.ArchivedIndex {
		return fmt.Errorf("%w: no archive file holds entry %d of group %d", ErrCorrupt, nextIndex, g.ID())
	}
	g.archives = make([]*archive, len(selected))
	reads := sched.NewGroup(g.store.options.Runtime, footerReadCount)
	for position, id := range selected {
		reads.Go(func() (err error) {
			g.archives[position], err = openArchive(g.store.options.FS, id)
			return err
		})
	}
	if err := reads.Wait(); err != nil {
		return err
	}
	g.discardOldArchivesLocked()
	return nil
}

// startArchiveCheckLocked reads the recovered archives once in the background. Damage stops the store, so the
// replica is replaced while the other copies are probably intact.
func (a *archiver) startArchiveCheckLocked() {
	var cursors []readCursor
	for _, group := range a.store.listGroupsLocked() {
		for _, file := range group.archives {
			cursors = append(cursors, readCursor{group: group, nextIndex: file.firstIndex, lastIndex: file.lastIndex})
		}
	}
	if len(cursors) == 0 {
		return
	}
	a.store.tasks.Go(func() error {
		for _, cursor := range cursors {
			if a.store.ctx.Err() != nil {
				break
			}
			firstIndex, _ := cursor.group.FirstIndex() // It never fails.
			// Entries reports damage through Options.OnFailure, and discarded entries need no check.
			_ = cursor.group.scanEntries(max(firstIndex, cursor.nextIndex), cursor.lastIndex, func(byte, []byte) {})
		}
		return nil
	})
}
