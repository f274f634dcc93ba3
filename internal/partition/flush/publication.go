package flush

import (
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// publication describes a manifest that the current bucket has received.
type publication struct {
	id format.ManifestID
	// content is nil for a partition of other nodes.
	content *format.Manifest
	// newIndexKey is empty, or names the index file of a flush that the manifest has added. That file was found in the
	// current bucket before its edit, and no retry uses its key again, so a copy from before the flush lacks it. The
	// manifest's own key proves nothing: a rejected attempt can have stored it in such a copy.
	newIndexKey string
	// learnedAt is when this node learned of it.
	learnedAt time.Duration
}

// newPublication takes the preceding published manifest, or nil if that is unknown.
func newPublication(previous, manifest *format.Manifest, now time.Duration) publication {
	result := publication{id: format.GetManifestID(manifest), content: manifest, learnedAt: now}
	if previous != nil && len(manifest.Runs) > 0 {
		if newest := manifest.Runs[len(manifest.Runs)-1]; newest.CompleteAfterVersion >= previous.LastVersion &&
			newest.LastVersion > previous.LastVersion {
			result.newIndexKey = format.GetFileID(newest.File).GetIndexKey(0)
		}
	}
	return result
}

// lastPublications holds the last publications of this process and of the cluster. It is safe for concurrent use.
type lastPublications struct {
	own, remote atomic.Pointer[publication]
	// isRemoteRequired is false while the controller names no publication.
	isRemoteRequired atomic.Bool
}

func (p *lastPublications) getRemote() *publication {
	if !p.isRemoteRequired.Load() {
		return nil
	}
	return p.remote.Load()
}

// GetLastPublication returns the keys of the last manifest that this process has published and of its new index file.
// Either can be "". Any task may call it.
func (s *Service) GetLastPublication() (manifestKey, newIndexKey string) {
	if own := s.publications.own.Load(); own != nil {
		return own.id.GetKey(), own.newIndexKey
	}
	return "", ""
}

// SetClusterPublication names a publication that the bucket must have for a flush to count, or none. newIndexKey is ""
// unless the publication is recent. Only one task may call it.
func (s *Service) SetClusterPublication(manifestKey, newIndexKey string) {
	id, isValid := format.ParseManifestKey(manifestKey)
	if remote := s.publications.remote.Load(); isValid && (remote == nil || remote.id != id) {
		s.publications.remote.Store(&publication{id: id, newIndexKey: newIndexKey, learnedAt: s.node.Runtime.Elapsed()})
	}
	s.publications.isRemoteRequired.Store(isValid)
}

// observePublication records when the replica learned of its published manifest.
func (r *Replica) observePublication() {
	if s := &r.lineage; s.observed.content != r.state.Published && !r.state.IsPublicationPending {
		s.observed = newPublication(s.observed.content, r.state.Published, r.state.Host.Now())
	}
}
