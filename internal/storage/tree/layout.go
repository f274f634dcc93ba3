package tree

import (
	"cmp"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// DefaultFullRunWeight is that of an index of 1 GiB, of 4 million sessions, or of 4 TiB in full objects.
	DefaultFullRunWeight = 1 << 30
	objectWeight         = 4096
	largeFileSize        = 32 << 20
	// freedObjectLimit keys take 1.2 MB of a log entry and of a manifest.
	freedObjectLimit = 16 << 10
	// DefaultManifestSizeLimit keeps a manifest, which is also a Raft snapshot, within one message to a peer.
	DefaultManifestSizeLimit = 48 << 20
)

// Layout holds the sizes into which flushed data is divided. Each zero means the default. Smaller values
// let a test or a benchmark reach the structure of a large partition with little data.
type Layout struct {
	// ObjectSize ends a data object, and is at most targetObjectSize.
	ObjectSize int
	// ExtentSize ends an extent, and SegmentSize the extents that share a key.
	ExtentSize, SegmentSize int64
	// FullRunWeight is the result of GetRunWeight from which a run is no longer merged with others.
	FullRunWeight int64
	// ListingBatchSize is the number of listed objects that a search holds at once.
	ListingBatchSize int
	// LargeFileSize is the size above which OpenInBackground does not wait for an index file.
	LargeFileSize int64
	// FreedObjectLimit is the number of objects without live bytes that one merge puts on the delete list.
	FreedObjectLimit int
	// ManifestSizeLimit is the encoded size of a manifest from which flushes wait.
	ManifestSizeLimit int
}

func (l Layout) withDefaults() Layout {
	return Layout{
		ObjectSize:        cmp.Or(l.ObjectSize, targetObjectSize),
		ExtentSize:        cmp.Or(l.ExtentSize, targetExtentSize),
		SegmentSize:       cmp.Or(l.SegmentSize, targetSegmentSize),
		FullRunWeight:     cmp.Or(l.FullRunWeight, DefaultFullRunWeight),
		ListingBatchSize:  cmp.Or(l.ListingBatchSize, DefaultListingBatchSize),
		LargeFileSize:     cmp.Or(l.LargeFileSize, largeFileSize),
		FreedObjectLimit:  cmp.Or(l.FreedObjectLimit, freedObjectLimit),
		ManifestSizeLimit: cmp.Or(l.ManifestSizeLimit, DefaultManifestSizeLimit),
	}
}

// GetLayout returns the layout with its defaults.
func (s *IndexStore) GetLayout() Layout { return s.options.Layout }

// GetRunWeight measures the time and the memory that a merge needs for the index of run, as bytes copied.
func GetRunWeight(run *formatpb.Run) int64 {
	return max(format.GetRunIndexSize(run), entryCost*run.Sessions.GetEntryCount(), objectWeight*run.ObjectCount)
}
