// Package backend is the boundary between the request pipeline and a node's partitions.
package backend

import (
	"context"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Backend executes requests on the partitions that this node leads, and answers NOT_LEADER for the
// others. It never forwards. Its errors are *pb.Error or the context's error. Requests have passed
// this package's validation. All methods are safe for concurrent use.
type Backend interface {
	// Submit takes ownership of submissions and does not block. It evaluates their writes in order. The
	// caller bounds the requests in flight.
	Submit(submissions ...Submission)
	// GetRoundInterval returns the time for which a busy caller should collect submissions.
	GetRoundInterval() time.Duration
	// Read submits request, waits for its Snapshot and reads the page from that.
	Read(ctx context.Context, request *pb.ReadRequest) (*pb.ReadResponse, error)
	Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error)
	ListPartition(ctx context.Context, request *pb.ListPartitionRequest) (*pb.ListPartitionResponse, error)
	ListChanges(ctx context.Context, request *pb.ListChangesRequest) (*pb.ListChangesResponse, error)
	FlushPartition(ctx context.Context, request *pb.FlushPartitionRequest) (*pb.FlushPartitionResponse, error)
}

// Submission has writes, a read, or neither.
type Submission struct {
	// Each of Writes gets one Result with a Response.
	Writes []Write
	// Read gets one Result with a Snapshot, or with a Response that has an error. It shares the replication round of
	// the writes in the same call of Submit.
	Read *pb.ReadRequest
	// Sink receives the results. Without Writes and Read it receives an empty one, at the end of the iteration in
	// which the event loop takes the submission.
	Sink Sink
}

// Snapshot is the state of one session, with every write that was acknowledged before the read was submitted. Its
// receiver must obtain a page or an error from it, even if the read was canceled, because that releases it.
//
// With push_credit, a missing session has a page with Version 0, whose KnownVersion is the partition's last version.
type Snapshot interface {
	// TryReadPage neither blocks nor takes long. It returns nil if the read is large, has to wait, needs data that is
	// not in memory, or fails.
	TryReadPage(ctx context.Context) *pb.ReadResponse
	// ReadPage may wait for the disk, for the object store or, in a long poll, for a change of the session.
	ReadPage(ctx context.Context) (*pb.ReadResponse, error)
}

// Write is a validated commit or delete. PrepareCommit and PrepareDelete do the work that needs no
// partition state, so that it runs outside the event loop.
type Write struct {
	// RequestID becomes Response.Id.
	RequestID uint64
	// ClientKey identifies the write's stream, so that a filling buffer refuses the heaviest senders first.
	// It is 0 for a write that arrived without a stream.
	ClientKey uint64

	SessionID   string
	SessionHash keyspace.SessionHash
	IsDelete    bool

	// Payload is the messages in the payload encoding.
	Payload      []byte
	MessageCount uint32
	// MessagesSize is their uncompressed size.
	MessagesSize uint32

	// Each is nil if the request does not have it.
	ExpectedVersion, TruncateFrom, TrimBefore *uint64
	// IgnoresAppends lets ExpectedVersion match the later versions of the same history.
	IgnoresAppends bool
	// Metadata is nil to keep that of the session, and empty to clear it.
	Metadata   *string
	Extensions ExtensionOptions

	// HasCommitID reports whether the three fields below are set.
	HasCommitID bool
	// DedupKey is a collision-resistant hash of the session ID and the commit ID.
	DedupKey [16]byte
	// Fingerprint is a hash of the operation, its uncompressed messages and its options.
	Fingerprint uint64
	// CommitIDTime is the creation time in an SDK-generated commit ID, and 0 for any other ID.
	CommitIDTime int64
	// FirstSendTime is zero, or a monotonic time of this process before which no attempt of the call took effect.
	FirstSendTime time.Time

	// Predecessors are the writes that the leader must have accepted before this one.
	Predecessors []Predecessor
}

// MatchesVersion reports whether a session satisfies ExpectedVersion. A missing session has version 0.
func (w *Write) MatchesVersion(version, rewriteVersion uint64) bool {
	if w.ExpectedVersion == nil || *w.ExpectedVersion == version {
		return true
	}
	return w.IgnoresAppends && rewriteVersion <= *w.ExpectedVersion && *w.ExpectedVersion < version
}

// GetMetadataSize returns 0 unless the write sets metadata.
func (w *Write) GetMetadataSize() int {
	if w.Metadata == nil {
		return 0
	}
	return len(*w.Metadata)
}

// Message is a generated request or response type.
type Message interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
	UnmarshalVT(data []byte) error
}
