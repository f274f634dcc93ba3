// Package tenants replicates the table of tokens and policies. journal/tenant-table.md explains the design.
//
// Every node has the whole table, in memory and in a file. The controller's log orders the changes, but holds only the
// newest batch of them. The controller leader takes each batch through these steps:
//
//  1. It commits the batch, once the previous one is on most of the controller's voters or in the bucket.
//  2. It lets every node install the batch.
//  3. It lets every node durably record the batch's version as the minimum. Each frame between replicas carries that
//     minimum, and a node whose table is older serves nothing until it has fetched the changes from a peer.
//  4. If a node has not answered, it waits for evidence that this node cannot serve without learning the minimum.
//  5. It uploads the batch to the bucket, at the same time as steps 2 to 4.
package tenants

import (
	"context"
	"errors"
	"log/slog"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxRequestTaskCount bounds the requests of other nodes that wait for the disk. Their senders repeat the others.
const maxRequestTaskCount = 32

type (
	request  = controllerpb.TenantRequest
	response = controllerpb.TenantResponse
)

// Leadership is the state of the local controller replica while it leads.
type Leadership struct {
	Term uint64
	// MapEpoch grows whenever the controller's log may have lost committed entries.
	MapEpoch uint64
	// Head is nil before the first change.
	Head *controllerpb.TenantHead
}

// Agent is what a Service uses of the node's controller agent. Any task may call it.
type Agent interface {
	GetClusterID() uint64
	GetMap() *clustermap.Map
	// GetControllerAddress returns "" while the controller leader is unknown.
	GetControllerAddress() string
	// CallLeader repeats an idempotent request to the controller leader.
	CallLeader(ctx context.Context, request *channel.Message, timeout time.Duration) (*channel.Message, error)
	// GetLeadership returns a Term of 0 unless this node leads. Service.Wake follows each change.
	GetLeadership() Leadership
	// ProposeHead does nothing unless the node still has leadership.
	ProposeHead(leadership Leadership, head *controllerpb.TenantHead)
	// ConfirmLeadership passes the result of GetLeadership after a barrier to callback, which must not block.
	ConfirmLeadership(callback func(Leadership))
	// SyncLog returns once the node's log is durable. With listsReplicas it describes the voters as of its call.
	SyncLog(ctx context.Context, listsReplicas bool) ([]*controllerpb.ReplicaEvidence, error)
}

// Store is the bucket of the node's cluster.
type Store interface {
	objstore.Store
	// VerifyOwner fails if a restore has started. If it succeeds, every restore sees the earlier objects.
	VerifyOwner(ctx context.Context) error
}

// Options configure a Service.
type Options struct {
	Runtime    sched.Runtime
	FS         disk.FS
	Store      Store
	Endpoint   *channel.Endpoint
	Formats    *clusterformat.Gate
	Settings   *clustersettings.Current
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	Agent      Agent
	NodeID     uint64
	Current    *tenanttable.Current
	// MinimumSignal is notified when the minimum version of Current rises.
	MinimumSignal sched.Signal
}

// Service is a node's part of the replication. It implements tenanttable.Editor, and is safe for concurrent use.
type Service struct {
	options      *Options
	replica      *replica
	sequencer    *sequencer
	uploader     *uploader
	requestTasks *sched.Semaphore
}

// NewService loads the table on the disk into Options.Current.
func NewService(options Options) *Service {
	s := &Service{
		options: &options, replica: loadReplica(&options),
		requestTasks: sched.NewSemaphore(options.Runtime, maxRequestTaskCount),
	}
	s.uploader = &uploader{Options: s.options, replica: s.replica, signal: options.Runtime.NewSignal()}
	s.sequencer = &sequencer{
		Options: s.options, replica: s.replica, uploader: s.uploader, signal: options.Runtime.NewSignal(),
	}
	s.uploader.uploadedSignal = s.sequencer.signal
	promauto.With(options.Registerer).NewGaugeFunc(prometheus.GaugeOpts{
		Name: "qcommit_tenant_table_bytes", Help: "Size of the table of tokens and policies.",
	}, func() float64 { return float64(options.Current.GetTable().GetSize()) })
	return s
}

// Run returns when ctx ends.
func (s *Service) Run(ctx context.Context) error {
	tasks := sched.NewGroup(s.options.Runtime, 0)
	tasks.Go(func() error { return s.replica.runCatchUp(ctx) })
	tasks.Go(func() error { return s.uploader.runUploads(ctx) })
	tasks.Go(func() error { return s.sequencer.runSteps(ctx, tasks) })
	return tasks.Wait()
}

// Wake follows each change of Agent.GetLeadership.
func (s *Service) Wake() { s.sequencer.signal.Notify() }

// IsLeading reports whether this node leads the controller of a cluster that may have a table.
func (s *Service) IsLeading() bool {
	return s.options.Formats.IsActive(clusterformat.TenantTable) && s.options.Agent.GetLeadership().Term != 0
}

// HandleRequest does not block. It runs the requests that do as tasks.
func (s *Service) HandleRequest(ctx context.Context, tasks *sched.Group, message *channel.Message) {
	switch content := message.GetTenantRequest(); content.GetType() {
	case controllerpb.TenantRequest_GET_VERSION:
		s.options.Agent.ConfirmLeadership(func(leadership Leadership) { s.answerVersion(message, leadership) })
	case controllerpb.TenantRequest_EDIT:
		if s.options.Formats.IsActive(clusterformat.TenantTable) {
			s.sequencer.addRequest(message)
		} else {
			s.options.refuseAsFollower(message) // The caller repeats the request while the finalization completes.
		}
	case controllerpb.TenantRequest_FETCH:
		s.options.respond(message, s.replica.serveFetch(content))
	default:
		if s.requestTasks.TryAcquire(1) {
			tasks.Go(func() error {
				defer s.requestTasks.Release(1)
				s.serveDistribution(ctx, message)
				return nil
			})
		}
	}
}

// answerVersion includes the minimum, which exceeds the head until a restored or recovered controller has adopted it.
func (s *Service) answerVersion(message *channel.Message, leadership Leadership) {
	head, err := decodeHead(leadership.Head)
	if leadership.Term == 0 || err != nil {
		s.options.refuseAsFollower(message)
		return
	}
	answer := &response{Version: max(head.Version, s.options.Current.GetMinimumVersion())}
	if head.BaseVersion == message.GetTenantRequest().GetVersion() {
		answer.Data = head.GetEncoding()
	}
	s.options.respond(message, answer)
}

// serveDistribution does not answer after a failure, so the leader treats this node as silent.
func (s *Service) serveDistribution(ctx context.Context, message *channel.Message) {
	content, answer := message.GetTenantRequest(), &response{}
	if content.GetType() == controllerpb.TenantRequest_INSTALL {
		if s.replica.obtainVersion(ctx, content.Version, content.Batch, message.FromAddress) != nil {
			return
		}
		s.replica.storeTable(ctx)
	} else {
		var err error
		s.options.Current.RaiseMinimumVersion(content.GetVersion())
		answer.MinimumVersion = s.options.Current.GetMinimumVersion()
		if answer.Replicas, err = s.options.Agent.SyncLog(ctx, content.GetListsReplicas()); err != nil {
			return
		}
	}
	answer.Version, answer.StoredVersion = s.replica.getVersion(), s.replica.storedVersion.Load()
	s.options.respond(message, answer)
}

// decodeHead returns the zero Batch for a nil head.
func decodeHead(head *controllerpb.TenantHead) (tenanttable.Batch, error) {
	if head == nil {
		return tenanttable.Batch{}, nil
	}
	return tenanttable.DecodeBatch(head.Batch)
}

func newMessage(content *request) *channel.Message {
	return &channel.Message{Content: &controllerpb.ControlMessage_TenantRequest{TenantRequest: content}}
}

// callNode accepts any node at address if nodeID is 0.
func (o *Options) callNode(ctx context.Context, nodeID uint64, address string, content *request) (*response, error) {
	message := newMessage(content)
	message.ToNodeId = nodeID
	answer, err := o.Endpoint.Call(ctx, address, message, timeouts.ControllerCall)
	if err == nil && answer.GetTenantResponse() == nil {
		err = errors.New("the response is not a TenantResponse")
	}
	return answer.GetTenantResponse(), err
}

func (o *Options) respond(message *channel.Message, answer *response) {
	content := &controllerpb.ControlMessage_TenantResponse{TenantResponse: answer}
	o.Endpoint.Respond(message, &channel.Message{Content: content})
}

func (o *Options) refuseAsFollower(message *channel.Message) {
	o.Endpoint.Respond(message, channel.NewErrorResponse(codes.Unavailable, "the node does not lead the controller"))
}
