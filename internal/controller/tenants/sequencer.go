package tenants

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// MaxTableSize bounds what each node keeps in memory. It is enough for about half a million tenants.
	MaxTableSize = 128 << 20
	// maxBatchSize bounds an edit, and no further edit is added to a batch that has reached it.
	maxBatchSize = 128 << 10
	// maxEditCount bounds the edits in progress. Their senders repeat the others.
	maxEditCount = 4096
	// maxRecentCount bounds the keys and edit IDs that the leader remembers.
	maxRecentCount = 16384
)

var errLeadershipEnded = errors.New("the node no longer leads the controller")

// edit is an EDIT request that has no answer yet.
type edit struct {
	message    *channel.Message
	expiration time.Duration
}

// sequencer orders the changes while this node leads the controller.
type sequencer struct {
	*Options
	replica  *replica
	uploader *uploader
	signal   sched.Signal

	mutex sync.Mutex // guards received
	// received has the requests that the task of runSteps has yet to take.
	received []*channel.Message

	// The fields below belong to that task.
	edits []edit
	// term is nil unless the node leads.
	term *term
}

// term is the state for one term of the controller and one epoch of its map.
type term struct {
	leadership  Leadership
	distributor *distributor
	// head is the newest committed batch. It is valid once isReady, and the node's table then has its version.
	head    tenanttable.Batch
	isReady bool
	// highestVersion, unless it is 0, is that of any node or object, which the term's first batch must exceed.
	highestVersion uint64
	// keyVersions and editVersions have the version of each change after oldestKnownVersion.
	keyVersions        map[tenanttable.Change]uint64
	editVersions       map[uint64]uint64
	oldestKnownVersion uint64
}

func (s *sequencer) addRequest(message *channel.Message) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(s.received) < maxEditCount {
		s.received = append(s.received, message)
		s.signal.Notify()
	}
}

// takeRequests replaces each edit with its repetition.
func (s *sequencer) takeRequests() {
	s.mutex.Lock()
	received := s.received
	s.received = nil
	s.mutex.Unlock()
	now := s.Runtime.Elapsed()
	s.edits = slices.DeleteFunc(s.edits, func(e edit) bool { return now > e.expiration })
	for _, message := range received {
		added := edit{message, now + timeouts.ControlRequestLifetime}
		if index := slices.IndexFunc(s.edits, func(e edit) bool { return e.getID() == added.getID() }); index >= 0 {
			s.edits[index] = added
		} else if len(s.edits) < maxEditCount {
			s.edits = append(s.edits, added)
		}
	}
}

func (e edit) getID() uint64 { return e.message.GetTenantRequest().EditId }

func (s *sequencer) runSteps(ctx context.Context, tasks *sched.Group) error {
	for ctx.Err() == nil {
		delay, err := s.takeStep(ctx, tasks)
		if err == nil {
			s.signal.Wait(ctx, delay)
			continue
		}
		s.term = nil // A proposal may still be committed, so the next step starts from the log.
		if ctx.Err() == nil && !errors.Is(err, errLeadershipEnded) {
			s.Logger.Warn("cannot change the tokens and policies", "error", err)
			_ = sched.Sleep(ctx, s.Runtime, timeouts.ControlResendInterval) // The loop condition checks ctx.
		}
	}
	return nil
}

// takeStep returns the time until the next step is due.
func (s *sequencer) takeStep(ctx context.Context, tasks *sched.Group) (time.Duration, error) {
	s.takeRequests()
	leadership := s.Agent.GetLeadership()
	if s.term == nil || s.term.leadership.Term != leadership.Term || s.term.leadership.MapEpoch != leadership.MapEpoch {
		s.uploader.setTarget(uploadTarget{})
		s.term = &term{leadership: leadership, distributor: newDistributor(s.Options, tasks, s.signal)}
	}
	t := s.term
	if leadership.Term == 0 {
		for _, e := range s.edits {
			s.refuseAsFollower(e.message)
		}
		s.edits = nil
		return sched.NoTimeout, nil
	}
	if !t.isReady {
		bucketVersion := s.uploader.initialVersion.Load()
		if bucketVersion == nil {
			s.uploader.signal.Notify()
			return sched.NoTimeout, nil // A batch on top of old disks would replace the bucket's newer table.
		}
		knownVersion := max(*bucketVersion, s.Current.GetMinimumVersion(), s.replica.getVersion())
		if len(s.edits) == 0 && leadership.Head == nil && knownVersion == 0 {
			return sched.NoTimeout, nil // A cluster without tenants writes nothing.
		} else if err := s.prepareTerm(ctx, *bucketVersion); err != nil {
			return 0, err
		}
	}
	if s.isHeadStored() {
		if err := s.commitEdits(ctx); err != nil {
			return 0, err
		}
	}
	awaitsBucket := func(e edit) bool { return e.message.GetTenantRequest().AwaitsBucket }
	s.uploader.setTarget(uploadTarget{t, t.head.Version, slices.ContainsFunc(s.edits, awaitsBucket)})
	interval := timeouts.ReportInterval
	if len(s.edits) > 0 {
		interval = timeouts.TenantRetryInterval
	}
	if t.distributor.effectiveVersion < t.head.Version || !s.isHeadStored() {
		t.distributor.runRoundIfDue(ctx, t.head, interval)
	}
	s.edits = slices.DeleteFunc(s.edits, s.answerIfComplete)
	switch isCommitted := func(e edit) bool { return t.editVersions[e.getID()] != 0 }; {
	case t.distributor.effectiveVersion < t.head.Version || !s.isHeadStored():
		return interval, nil
	case slices.ContainsFunc(s.edits, func(e edit) bool { return !isCommitted(e) }):
		return 0, nil
	}
	return sched.NoTimeout, nil
}

// isHeadStored reports whether a later leader can obtain the table without the log's head, which may then be replaced.
func (s *sequencer) isHeadStored() bool {
	version := s.term.head.Version
	return s.term.distributor.isStoredByMostVoters(version) || s.uploader.uploadedVersion.Load() >= version
}

func (s *sequencer) answerIfComplete(e edit) (isAnswered bool) {
	version := s.term.editVersions[e.getID()]
	if version == 0 || version > s.term.distributor.effectiveVersion ||
		e.message.GetTenantRequest().AwaitsBucket && version > s.uploader.uploadedVersion.Load() {
		return false
	}
	s.respond(e.message, &response{Version: version})
	return true
}

// prepareTerm gives this node the table of the log's head. If the log may have lost batches, or nobody has the head's
// base, it adopts the newest table of any node or of the bucket instead.
func (s *sequencer) prepareTerm(ctx context.Context, bucketVersion uint64) error {
	t := s.term
	t.leadership.Head = s.Agent.GetLeadership().Head
	head, err := decodeHead(t.leadership.Head)
	if err != nil {
		return err
	}
	isLogIntact, timeout := t.leadership.Head != nil && t.leadership.Head.MapEpoch == t.leadership.MapEpoch,
		timeouts.ControllerCall
	if isLogIntact && s.replica.getVersion() >= head.BaseVersion {
		timeout = timeouts.TenantAnswer
	}
	newest, highestVersion, isComplete := t.distributor.findNewestTable(ctx, timeout)
	if err := s.replica.obtainVersion(ctx, newest.version, nil, newest.address); err != nil {
		return err
	}
	s.replica.installBatches(head)
	t.head, t.highestVersion = head, max(highestVersion, head.Version, bucketVersion, s.Current.GetMinimumVersion())
	isLogIntact = isLogIntact && t.highestVersion == head.Version
	if !isLogIntact || s.replica.getVersion() != head.Version {
		if err := s.installFromBucket(ctx); err != nil {
			return err
		}
		s.replica.installBatches(head)
	}
	t.forgetChanges(s.replica.getVersion())
	if version := s.replica.getVersion(); !isLogIntact || version != head.Version {
		if isLogIntact && !isComplete {
			return fmt.Errorf("no node that answers has version %x of the tenant table", head.BaseVersion)
		} else if version < t.highestVersion {
			s.Logger.Error("the newest changes of the tokens and policies are lost",
				"version", version, "lost_version", t.highestVersion)
		}
		if err := s.commitBatch(ctx, s.getNextVersion(), nil); err != nil {
			return err
		}
	}
	t.isReady = true
	return nil
}

func (s *sequencer) installFromBucket(ctx context.Context) error {
	objects, err := bucket.ListTenantObjects(ctx, s.Store)
	s.term.highestVersion = max(s.term.highestVersion, objects.GetVersion())
	if err != nil || objects.GetVersion() <= s.replica.getVersion() {
		return err
	}
	table, err := bucket.ReadTenantTable(ctx, s.Store)
	if errors.Is(err, format.ErrCorrupt) {
		s.Logger.Error("ignored the tenant table in the bucket", "error", err)
		return nil
	} else if err == nil {
		s.replica.installBatches(table.GetSnapshot())
	}
	return err
}

// forgetChanges makes each edit that is based on a table before version a conflict.
func (t *term) forgetChanges(version uint64) {
	t.keyVersions, t.editVersions = map[tenanttable.Change]uint64{}, map[uint64]uint64{}
	t.oldestKnownVersion = version
}

// commitEdits commits one batch of the new edits, and answers those that conflict.
func (s *sequencer) commitEdits(ctx context.Context) error {
	t, version := s.term, s.getNextVersion()
	if len(t.keyVersions)+len(t.editVersions) > maxRecentCount {
		previous := t.editVersions
		t.forgetChanges(t.head.Version)
		for _, e := range s.edits {
			t.editVersions[e.getID()] = previous[e.getID()]
		}
	}
	var changes []tenanttable.Change
	size := 0
	s.edits = slices.DeleteFunc(s.edits, func(e edit) (isAnswered bool) {
		if t.editVersions[e.getID()] != 0 || size >= maxBatchSize {
			return false
		}
		added, isAccepted := s.checkEdit(e)
		if !isAccepted {
			return true
		}
		t.editVersions[e.getID()] = t.head.Version
		for _, change := range added {
			t.keyVersions[tenanttable.Change{Kind: change.Kind, Key: change.Key}] = version
			t.editVersions[e.getID()] = version
		}
		changes, size = append(changes, added...), size+len(e.message.GetTenantRequest().Batch)
		return false
	})
	if len(changes) == 0 {
		return nil
	}
	return s.commitBatch(ctx, version, changes)
}

// checkEdit answers an edit that it does not accept.
func (s *sequencer) checkEdit(e edit) (changes []tenanttable.Change, isAccepted bool) {
	t, table := s.term, s.Current.GetTable()
	batch, err := tenanttable.DecodeBatch(e.message.GetTenantRequest().Batch)
	if err == nil {
		changes = slices.Collect(batch.ListChanges())
	}
	isChanged := func(change tenanttable.Change) bool {
		return t.keyVersions[tenanttable.Change{Kind: change.Kind, Key: change.Key}] > batch.BaseVersion
	}
	// A revocation may add the digest of a token in a file, and is never refused.
	addsTenant := func(change tenanttable.Change) bool {
		return (change.Kind == tenanttable.KindTokenName || change.Kind == tenanttable.KindPolicy) &&
			change.Value != "" && table.GetValue(change.Kind, change.Key) == ""
	}
	switch {
	case err != nil || batch.BaseVersion < t.oldestKnownVersion || slices.ContainsFunc(changes, isChanged):
		s.respond(e.message, &response{HasConflict: true})
	case len(batch.GetEncoding()) > maxBatchSize:
		s.Endpoint.Respond(e.message, channel.NewErrorResponse(codes.ResourceExhausted,
			"the change has %d bytes; the limit is %d", len(batch.GetEncoding()), maxBatchSize))
	case table.GetSize() >= MaxTableSize && slices.ContainsFunc(changes, addsTenant):
		s.Endpoint.Respond(e.message, channel.NewErrorResponse(codes.ResourceExhausted,
			"the tokens and policies have %d bytes; the limit is %d", table.GetSize(), MaxTableSize))
	default:
		return changes, true
	}
	return nil, false
}

// getNextVersion skips ahead for the first batch of a term. The batches that a log has lost can still be on a silent
// node, whose version must then be lower, and must differ from every version of this history. An adoption skips
// further, because a replaced cluster can still begin terms and upload their batches.
func (s *sequencer) getNextVersion() uint64 {
	t := s.term
	distance := uint64(1)
	if !t.isReady {
		distance = 256
	} else if t.highestVersion == 0 {
		return t.head.Version + 1
	}
	return (t.highestVersion>>32+distance)<<32 | s.Runtime.Uint64()>>33
}

// commitBatch waits for as long as the node leads, which ends soon without a quorum.
func (s *sequencer) commitBatch(ctx context.Context, version uint64, changes []tenanttable.Change) error {
	t, batch := s.term, tenanttable.NewBatch(s.replica.getVersion(), version, changes)
	head := &controllerpb.TenantHead{MapEpoch: t.leadership.MapEpoch, Batch: batch.GetEncoding()}
	for ; ; s.signal.Wait(ctx, timeouts.AgentPollInterval) {
		switch leadership := s.Agent.GetLeadership(); {
		case ctx.Err() != nil || leadership.Term != t.leadership.Term:
			return errLeadershipEnded
		case leadership.Head == t.leadership.Head:
			s.Agent.ProposeHead(t.leadership, head) // A replica that transfers its leadership drops a proposal.
		default:
			s.signal.Notify() // The wait may have taken the notification of a request.
			t.leadership.Head, t.head, t.highestVersion = leadership.Head, batch, 0
			if s.replica.installBatches(batch); s.replica.getVersion() < version {
				return fmt.Errorf("the tenant table has version %x, expected %x", s.replica.getVersion(), version)
			}
			return nil
		}
	}
}
