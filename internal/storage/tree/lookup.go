package tree

import (
	"bytes"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// lookup holds the buffers of one point lookup.
type lookup struct {
	cursor format.Cursor
	key    []byte
	// candidates holds the results of addCandidates.
	candidates []int
}

var lookupPool = sync.Pool{New: func() any { return &lookup{} }}

func acquireLookup() *lookup {
	l := lookupPool.Get().(*lookup)
	l.candidates = l.candidates[:0]
	return l
}

// addCandidates adds, in descending order, the indexes in filters that no resident filter excludes for probe. It
// omits nil elements. Only a loop this short lets the processor overlap the cache misses of many filters.
func (l *lookup) addCandidates(filters []*tableFilter, probe *format.FilterProbe) {
	var excluding *residentFilter
	for index := len(filters) - 1; index >= 0; index-- {
		if filters[index] == nil {
			continue
		}
		if resident := filters[index].resident.Load(); resident != nil {
			if resident == excluding {
				continue
			}
			resident.markUsed()
			if !probe.TestFilter(resident.blocks) {
				excluding = resident
				continue
			}
		}
		l.candidates = append(l.candidates, index)
	}
}

// testFilter reports whether the table of filter may have the key of probe. content is the tree's reader of its file.
// It points the cursor at that table, and returns false after an error, which is then in l.cursor.Err.
func (l *lookup) testFilter(filter *tableFilter, content format.ContentReader, probe *format.FilterProbe) bool {
	l.cursor.Reset(content, filter.source.description, filter.table)
	if resident := filter.resident.Load(); resident != nil {
		resident.markUsed()
		return probe.TestFilter(resident.blocks)
	}
	filter.source.file.store.countPagedProbe(filter)
	return l.cursor.TestFilter(probe.Hash)
}

// findKey reports whether the table of filter has l.key, and moves the cursor to it.
func (l *lookup) findKey(filter *tableFilter, content format.ContentReader, probe *format.FilterProbe) bool {
	return l.testFilter(filter, content, probe) && l.cursor.Seek(l.key) && bytes.Equal(l.cursor.Key, l.key)
}

// treeFilters holds the filters of a tree, with nil for each table that a lookup skips.
type treeFilters struct {
	// These are indexed like the runs. A request table is in digestFilters if its filter has digests.
	sessionFilters, digestFilters, requestFilters []*tableFilter
	// These are indexed like the deduplication sections. opaqueFilters has those with callers' own commit IDs.
	dedupFilters, opaqueFilters []*tableFilter
	// hasCombinedFilters is set by the first lookup of such an ID.
	hasCombinedFilters *atomic.Bool
}

func newTreeFilters(manifest *format.Manifest, files map[format.ObjectID]*localFile) treeFilters {
	runCount, sectionCount := len(manifest.Runs), len(manifest.DedupSections)
	f := treeFilters{
		digestFilters: make([]*tableFilter, runCount), requestFilters: make([]*tableFilter, runCount),
		opaqueFilters: make([]*tableFilter, sectionCount), hasCombinedFilters: new(atomic.Bool),
	}
	hasOpaqueSection := map[*localFile]bool{}
	for index, section := range manifest.DedupSections {
		file := files[format.GetFileID(section.File)]
		f.dedupFilters = append(f.dedupFilters, file.getFilter(section.File, section.Records))
		if section.HasOpaqueCommitIds {
			f.opaqueFilters[index], hasOpaqueSection[file] = f.dedupFilters[index], true
		}
	}
	for index, run := range manifest.Runs {
		file := files[format.GetFileID(run.File)]
		f.sessionFilters = append(f.sessionFilters, file.getFilter(run.File, run.Sessions))
		switch {
		case hasOpaqueSection[file]: // It is the file of a flush, whose section has a record of each request.
		case run.HasDigestFilter:
			f.digestFilters[index] = file.getFilter(run.File, run.Requests)
		default:
			f.requestFilters[index] = file.getFilter(run.File, run.Requests)
		}
	}
	return f
}
