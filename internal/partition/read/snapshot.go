package read

import (
	"context"
	"errors"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// sessionView is the state of one session at one time. A view with a watch has nothing else, and one with a page miss
// has no head. Its owner waits for its watch, or releases its tree.
type sessionView struct {
	// head is deleted only for a subscription, and then has the partition's last version.
	head      format.Head
	isFlushed bool
	// chains is newest first.
	chains  []session.Chain
	spilled spillindex.Index
	log     *logstore.Group
	tree    *tree.Tree
	// manifest has every committed edit, and can be newer than tree.
	manifest *format.Manifest
	watch    *watch
	// miss is the index page that the head needs, and group has passed the barrier.
	miss  *tree.PageMissError
	group *replication.Group
	// isMemoryOnly is set during readFromMemory.
	isMemoryOnly bool
}

func (v *sessionView) isTaken() bool { return v.tree != nil || v.watch != nil }

// takeView is the only part of a read or a stat that runs on the event loop.
func (r *Replica) takeView(request *pb.ReadRequest, pages tree.Pages, mayWait bool) (sessionView, error) {
	state, key := r.State, session.NewKey(request.SessionId)
	head, err := state.GetHead(request.SessionId, key, pages)
	r.HasSubscribers = r.HasSubscribers || request.PushCredit > 0
	miss, isMiss := errors.AsType[*tree.PageMissError](err)
	switch {
	case isMiss:
	case err != nil:
		return sessionView{}, NewIndexError(err)
	case request.PushCredit > 0 && session.GetLiveVersion(head) == 0:
		head = format.Head{IsDeleted: true, Version: r.GetNextVersion() - 1}
	case request.PushCredit > 0:
	case mayWait && request.AfterVersion != nil && session.GetLiveVersion(head) == *request.AfterVersion:
		return sessionView{watch: r.addWatch(request.SessionId)}, nil
	case session.GetLiveVersion(head) == 0:
		return sessionView{}, newNotFoundError(request.SessionId)
	}
	view := sessionView{
		head: head, isFlushed: head.Version <= state.Published.LastVersion && !state.IsPublicationPending,
		spilled: state.Spilled.Index, log: state.Group.Log(), tree: state.Tree, manifest: state.Manifest,
		miss: miss, group: state.Group,
	}
	for _, table := range slices.Backward(state.Memtables) {
		if records, isFound := table.FindChain(key); isFound {
			view.chains = append(view.chains, records)
		}
	}
	view.tree.Retain()
	return view, nil
}

// Snapshot implements backend.Snapshot. Every read, long poll and stat has one.
type Snapshot struct {
	reader  *Reader
	request *pb.ReadRequest
	view    sessionView
	// deadline is the monotonic time at which a long poll stops waiting.
	deadline time.Duration
}

// completeView takes a view unless s has one, and loads index pages until that has no miss. After an error, s owns
// nothing.
func (s *Snapshot) completeView(ctx context.Context) (err error) {
	var pages tree.Pages
	for err == nil && (!s.view.isTaken() || s.view.miss != nil) {
		if v := &s.view; v.miss != nil {
			write := &backend.Write{SessionID: s.request.SessionId}
			if pages, err = s.reader.pages.LoadPages(ctx, v.tree, v.spilled, v.miss, pages, write, false); err != nil {
				return NewIndexError(err)
			}
		}
		hash, mayWait := keyspace.HashSessionID(s.request.SessionId), s.reader.node.Runtime.Elapsed() < s.deadline
		s.view, err = QueryLeader(s.reader, uint64(hash), s.view.group, func(leader *Replica) (sessionView, error) {
			return leader.takeView(s.request, pages, mayWait)
		})
	}
	return err
}

// TryReadPage implements backend.Snapshot.
func (s *Snapshot) TryReadPage(ctx context.Context) *pb.ReadResponse {
	if s.view.tree == nil || s.view.miss != nil {
		return nil
	}
	return s.view.readFromMemory(ctx, s.request)
}

// ReadPage implements backend.Snapshot. It takes a new view after a change of a watched session, and if a flush or a
// merge has removed what the view refers to.
func (s *Snapshot) ReadPage(ctx context.Context) (*pb.ReadResponse, error) {
	node, view, sessionID := s.reader.node, &s.view, s.request.SessionId
	// damagedManifest is that of the previous attempt, if it could not read an object.
	var damagedManifest *format.Manifest
	for attemptCount := 1; ctx.Err() == nil || view.isTaken(); *view = (sessionView{}) {
		if err := s.completeView(ctx); err != nil {
			return nil, err
		}
		if view.watch != nil {
			view.watch.wait(ctx, max(0, s.deadline-node.Runtime.Elapsed()))
			continue
		}
		response, err := view.readPage(ctx, s.request)
		view.tree.Release()
		var refusal *pb.Error
		switch {
		case err == nil, errors.As(err, &refusal):
			return response, err
		case ctx.Err() != nil:
		case tree.IsObjectDamage(err) && damagedManifest != nil && format.ContainsRuns(view.manifest, damagedManifest):
			// The object was still referenced after the previous attempt, so it had not been collected.
			node.Trees.ReportSuspectSession(strings.Clone(sessionID))
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_DATA_LOSS,
				"messages of session %q are damaged or missing in the bucket: %v", sessionID, err)
		case tree.IsObjectDamage(err) && view.tree.Manifest() == damagedManifest:
			// A committed edit has replaced runs of this tree, and the next tree is not open yet. A previous leader
			// or the other half of a split collects objects without waiting for that.
			_ = sched.Sleep(ctx, node.Runtime, timeouts.StaleTreePollInterval)
		case (isSnapshotReleased(err) || tree.IsObjectDamage(err)) && attemptCount < maxReadAttempts:
			damagedManifest = nil
			if tree.IsObjectDamage(err) {
				damagedManifest = view.tree.Manifest()
			}
			_ = sched.Sleep(ctx, node.Runtime, time.Duration(attemptCount-1)*timeouts.ReadRetryDelay)
			attemptCount++
		case node.Context.Err() != nil || node.Log.GetFailure() != nil:
			return nil, errStopping
		default:
			return nil, pb.NewError(pb.ErrorCode_ERROR_CODE_STORE_UNAVAILABLE, "read session %q: %v", sessionID, err)
		}
	}
	return nil, ctx.Err()
}
