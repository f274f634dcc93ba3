package server

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/json"
	"io"
	"log/slog"
	"math"
	"net"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"google.golang.org/grpc"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/grpcwire"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	httpapi "github.com/qcommit/qcommit/internal/frontend/http"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// memoryBackend is one partition in memory. A session's version is its commit count.
type memoryBackend struct {
	// mutex guards all fields.
	mutex    sync.Mutex
	sessions map[string]*pb.ReadResponse
	results  map[[16]byte]*pb.CommitResponse
	// refusal, if set, answers every request.
	refusal *pb.Error
	// While isPaused, submissions are queued.
	isPaused    bool
	queued      []func()
	queuedCount int
	queuedBytes int
	pollCount   int
	// clientKeys has the ClientKey of each applied write.
	clientKeys []uint64
}

func newMemoryBackend() *memoryBackend {
	return &memoryBackend{
		sessions: map[string]*pb.ReadResponse{}, results: map[[16]byte]*pb.CommitResponse{},
	}
}

func (b *memoryBackend) update(change func()) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	change()
}

func (b *memoryBackend) waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	waitUntil(t, description, func() (result bool) {
		b.update(func() { result = condition() })
		return result
	})
}

func (b *memoryBackend) resume() {
	b.update(func() {
		for _, apply := range b.queued {
			apply()
		}
		b.isPaused, b.queued = false, nil
	})
}

func (b *memoryBackend) SubmitWrites(writes []backend.Write, sink backend.Sink) {
	apply := func() {
		batch := new(pb.ResponseBatch)
		for _, write := range writes {
			b.clientKeys = append(b.clientKeys, write.ClientKey)
			response := b.applyLocked(write)
			response.Id = write.RequestID
			batch.Responses = append(batch.Responses, response)
		}
		deliverResponses(sink, batch)
	}
	b.update(func() {
		if !b.isPaused {
			apply()
			return
		}
		b.queued, b.queuedCount = append(b.queued, apply), b.queuedCount+len(writes)
		for _, write := range writes {
			b.queuedBytes += len(write.Payload)
		}
	})
}

func (b *memoryBackend) applyLocked(write backend.Write) *pb.Response {
	session := b.sessions[write.SessionID]
	switch {
	case b.refusal != nil:
		return &pb.Response{Error: b.refusal}
	case b.results[write.DedupKey] != nil:
		return &pb.Response{Commit: b.results[write.DedupKey]}
	case write.ExpectedVersion != nil && *write.ExpectedVersion != session.GetVersion():
		return &pb.Response{
			Error: &pb.Error{Code: pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT, CurrentVersion: session.GetVersion()},
		}
	case write.IsDelete:
		delete(b.sessions, write.SessionID)
		return &pb.Response{Delete: &pb.DeleteResponse{Deleted: session != nil}}
	}
	messages, _ := payload.Decode(bytes.Clone(write.Payload))
	result := &pb.CommitResponse{
		Version: session.GetVersion() + 1, FirstIndex: session.GetNextIndex(),
		NextIndex: session.GetNextIndex() + uint64(len(messages)),
	}
	b.sessions[write.SessionID] = &pb.ReadResponse{
		Messages: append(session.GetMessages(), messages...), Version: result.Version, NextIndex: result.NextIndex,
	}
	if write.HasCommitID {
		b.results[write.DedupKey] = result
	}
	return &pb.Response{Commit: result}
}

// Read returns the whole session. A long poll always waits until its timeout.
func (b *memoryBackend) Read(ctx context.Context, request *pb.ReadRequest) (response *pb.ReadResponse, err error) {
	if request.WaitMs > 0 {
		b.update(func() { b.pollCount++ })
		select {
		case <-ctx.Done():
			return nil, ctx.Err()
		case <-time.After(time.Duration(request.WaitMs) * time.Millisecond):
		}
	}
	b.update(func() {
		response = copyPage(b.sessions[request.SessionId])
		if b.refusal != nil {
			response, err = nil, b.refusal
		} else if response == nil {
			err = pb.NewError(pb.ErrorCode_ERROR_CODE_NOT_FOUND, "no session")
		}
	})
	if response != nil && response.RewriteVersion != 0 && request.GetFromIndex() > response.FirstIndex {
		response.Messages = response.Messages[request.GetFromIndex()-response.FirstIndex:]
		response.FirstIndex, response.CommitTimes = request.GetFromIndex(), nil
	}
	if response != nil && request.WithCommitTimes && response.CommitTimes == nil {
		for index := range response.Messages {
			response.CommitTimes = append(response.CommitTimes, int64(index))
		}
	}
	return response, err
}

// copyPage returns a page that the caller owns, as that of a real backend. It shares the messages.
func copyPage(page *pb.ReadResponse) *pb.ReadResponse {
	if page == nil {
		return nil
	}
	return &pb.ReadResponse{
		Messages: page.Messages, CommitTimes: page.CommitTimes, FirstIndex: page.FirstIndex, NextIndex: page.NextIndex,
		Version: page.Version, RewriteVersion: page.RewriteVersion,
	}
}

func (b *memoryBackend) Stat(ctx context.Context, request *pb.StatRequest) (*pb.StatResponse, error) {
	session, err := b.Read(ctx, &pb.ReadRequest{SessionId: request.SessionId})
	return &pb.StatResponse{Version: session.GetVersion(), NextIndex: session.GetNextIndex()}, err
}

func (b *memoryBackend) ListPartition(
	ctx context.Context, request *pb.ListPartitionRequest,
) (*pb.ListPartitionResponse, error) {
	if err := backend.AcquireScan(ctx); err != nil {
		return nil, err
	}
	response := &pb.ListPartitionResponse{LastHash: math.MaxUint64, NextVersion: math.MaxUint64}
	b.update(func() {
		for id, session := range b.sessions {
			if strings.HasPrefix(id, request.Prefix) && id > request.AfterSessionId {
				response.Sessions = append(response.Sessions,
					&pb.SessionSummary{SessionId: id, Version: session.Version})
			}
		}
	})
	slices.SortFunc(response.Sessions, func(a, b *pb.SessionSummary) int {
		return strings.Compare(a.SessionId, b.SessionId)
	})
	return response, nil
}

func (b *memoryBackend) FlushPartition(context.Context, *pb.FlushPartitionRequest) (*pb.FlushPartitionResponse, error) {
	return &pb.FlushPartitionResponse{LastHash: math.MaxUint64}, nil
}

func (*memoryBackend) ListChanges(context.Context, *pb.ListChangesRequest) (*pb.ListChangesResponse, error) {
	return nil, backend.NewInvalidArgumentError("the backend keeps no changes")
}

// These values are part of the documented behavior.
const (
	retryAfterMs, earlyRetryAfterMs = 1000, 2000
	maxForwarderCount               = 8
	maxConnectionStreams            = 1024
	streamWindowSize                = 1 << 20
)

type readFunction = func(context.Context, *pb.ReadRequest) (*pb.ReadResponse, error)

// fixtureOptions has the fields of Options and of its parts that tests set.
type fixtureOptions struct {
	Backend        backend.Backend
	GetRoutes      func() *pb.Routes
	Address        string
	CheckPeer      func(context.Context, string) error
	IsFinalized    func() bool
	Leaderships    *backend.Leaderships
	GetReadiness   func() error
	Security       *security.Config
	Logger         *slog.Logger
	ClientRouting  routing.Mode
	StallTimeout   time.Duration
	RequestTimeout time.Duration
	MemoryLimit    int

	GetStatus       func(context.Context) (proto.Message, error)
	FaultHandler    http.Handler
	AllowedOrigins  httpapi.Origins
	Admin           pb.AdminServer
	MaxConnections  int
	CreateSpoolFile func() (*os.File, error)
}

type fixture struct {
	t                    testing.TB
	server               *Server
	limiter              *capacity.Limiter
	backend              *memoryBackend
	grpcAddress, httpURL string
	tls                  *tls.Config
	httpClient           *http.Client
}

func listenOnLoopback(t testing.TB) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	return listener
}

// startFixture serves a memoryBackend until the end of the test. Fields of options that are unset get
// test defaults.
func startFixture(t testing.TB, options fixtureOptions) *fixture {
	grpcListener, httpListener := listenOnLoopback(t), listenOnLoopback(t)
	f := &fixture{
		t: t, backend: newMemoryBackend(), grpcAddress: grpcListener.Addr().String(),
		httpURL: "http://" + httpListener.Addr().String(),
	}
	f.tls = options.Security.NewPeerClientTLS()
	if f.tls != nil {
		f.tls.GetClientCertificate, f.tls.ServerName, f.httpURL = nil, "", "https://"+httpListener.Addr().String()
	}
	f.httpClient = &http.Client{Transport: &http.Transport{TLSClientConfig: f.tls}}
	if options.Backend == nil {
		options.Backend = f.backend
	}
	if options.GetRoutes == nil {
		options.GetRoutes = f.getRoutes
	}
	if options.GetStatus == nil {
		options.GetStatus = func(context.Context) (proto.Message, error) {
			return &pb.ClusterStatus{IsHealthy: true}, nil
		}
	}
	registry := prometheus.NewRegistry()
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	var err error
	f.server, err = New(Options{
		Pipeline: frontend.Options{
			Runtime: sched.NewSystemRuntime(), Backend: options.Backend, GetRoutes: options.GetRoutes,
			Address: options.Address, Leaderships: options.Leaderships, GetReadiness: options.GetReadiness,
			Security: options.Security, Registerer: registry, Logger: options.Logger,
			ClientRouting: options.ClientRouting, StallTimeout: options.StallTimeout,
			RequestTimeout: options.RequestTimeout, CheckPeer: options.CheckPeer,
			IsFinalized: options.IsFinalized,
			MemoryLimit: options.MemoryLimit,
		},
		HTTP: httpapi.Options{
			GetStatus: options.GetStatus, Gatherer: registry, FaultHandler: options.FaultHandler,
			AllowedOrigins: options.AllowedOrigins,
		},
		Admin: options.Admin, MaxConnections: options.MaxConnections, CreateSpoolFile: options.CreateSpoolFile,
	})
	requireNoError(t, err)
	f.limiter = f.server.Pipeline.Limiter
	served := make(chan error, 1)
	go func() { served <- f.server.Serve(grpcListener, httpListener) }()
	t.Cleanup(func() {
		f.httpClient.CloseIdleConnections()
		ctx, cancel := context.WithTimeout(context.Background(), 100*time.Millisecond)
		defer cancel()
		_ = f.server.Shutdown(ctx)
		requireNoError(t, <-served)
	})
	return f
}

func (f *fixture) getRoutes() *pb.Routes {
	return &pb.Routes{
		Routes: []*pb.Route{
			{LastHash: math.MaxUint64, Addresses: []string{f.grpcAddress}, LeaderAddress: f.grpcAddress},
		},
	}
}

func (f *fixture) dial(token string) *grpc.ClientConn {
	connection, err := grpcwire.Dial(f.grpcAddress, f.tls, token)
	requireNoError(f.t, err)
	f.t.Cleanup(func() { connection.Close() })
	return connection
}

func (f *fixture) openStream(token string) pb.Sessions_StreamClient {
	if strings.HasPrefix(f.t.Name(), "TestFramedProtocol/") {
		return f.openFramedStream(token)
	}
	stream, err := pb.NewSessionsClient(f.dial(token)).Stream(f.t.Context())
	requireNoError(f.t, err)
	return stream
}

type httpResult struct {
	status int
	header http.Header
	body   string
}

// request sends headers, which alternate names and values, and Content-Type: application/json.
func (f *fixture) request(method, path string, body io.Reader, headers ...string) httpResult {
	f.t.Helper()
	request, err := http.NewRequest(method, f.httpURL+path, body)
	requireNoError(f.t, err)
	request.Header.Set("Content-Type", "application/json")
	for pair := range slices.Chunk(headers, 2) {
		request.Header.Set(pair[0], pair[1])
	}
	request.Host = request.Header.Get("Host")
	response, err := f.httpClient.Do(request)
	requireNoError(f.t, err)
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	requireNoError(f.t, err)
	return httpResult{response.StatusCode, response.Header, strings.TrimSuffix(string(content), "\n")}
}

func (f *fixture) post(operation, body string, headers ...string) httpResult {
	f.t.Helper()
	return f.request(http.MethodPost, "/v1/"+operation, strings.NewReader(body), headers...)
}

// expect checks the status, and that the body or its error message contains fragment.
func (r httpResult) expect(t testing.TB, status int, fragment string) {
	t.Helper()
	var decoded struct{ Error struct{ Message string } }
	if err := json.Unmarshal([]byte(r.body), &decoded); err != nil && r.status >= 400 {
		t.Errorf("the error body %.300q is not JSON: %v", r.body, err)
	}
	if r.status != status || !strings.Contains(r.body+decoded.Error.Message, fragment) {
		t.Errorf("got %d %.300s, expected %d with %.300q", r.status, r.body, status, fragment)
	}
}

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func expectGRPCError(t *testing.T, err error, expected pb.ErrorCode) {
	t.Helper()
	details := status.Convert(err).Details()
	if len(details) != 1 || details[0].(*pb.Error).Code != expected {
		t.Errorf("got error %v, expected the detail %s", err, expected.Name())
	}
}

func waitUntil(t *testing.T, description string, condition func() bool) {
	t.Helper()
	for deadline := time.Now().Add(20 * time.Second); !condition(); time.Sleep(2 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("timeout until %s", description)
		}
	}
}

// receiveResponses returns count responses by ID.
func receiveResponses(t testing.TB, stream pb.Sessions_StreamClient, count int) map[uint64]*pb.Response {
	t.Helper()
	responses := map[uint64]*pb.Response{}
	for len(responses) < count {
		batch, err := stream.Recv()
		requireNoError(t, err)
		for _, response := range batch.Responses {
			responses[response.Id] = response
		}
	}
	return responses
}

// waitUntilReleased waits until every reservation of the node is released.
func (f *fixture) waitUntilReleased(t *testing.T) {
	t.Helper()
	for _, pool := range f.limiter.GetPools() {
		// An open gRPC call holds these even while it is idle.
		if pool != f.limiter.SessionCalls && pool != f.limiter.ControlCalls {
			waitUntil(t, "all capacity is released", func() bool { return pool.GetHeldCost()+pool.CountWaiters() == 0 })
		}
	}
}

func (b *memoryBackend) Submit(submissions ...backend.Submission) {
	runSubmissions(submissions, b.SubmitWrites, b.Read)
}

func (*memoryBackend) GetRoundInterval() time.Duration { return 100 * time.Microsecond }

func deliverResponses(sink backend.Sink, batch *pb.ResponseBatch) {
	var results backend.ResultBatch
	for _, response := range batch.Responses {
		results.Add(sink, response, nil)
	}
	results.Publish()
}

func deliverSnapshot(sink backend.Sink, snapshot backend.Snapshot) {
	var results backend.ResultBatch
	results.Add(sink, nil, snapshot)
	results.Publish()
}

// blockingSnapshot has no page in memory.
type blockingSnapshot struct {
	request *pb.ReadRequest
	read    readFunction
}

func (blockingSnapshot) TryReadPage(context.Context) *pb.ReadResponse { return nil }

func (s blockingSnapshot) ReadPage(ctx context.Context) (*pb.ReadResponse, error) {
	return s.read(ctx, s.request)
}

func runSubmissions(submissions []backend.Submission, write func([]backend.Write, backend.Sink), read readFunction) {
	for _, submission := range submissions {
		switch {
		case submission.Read != nil:
			deliverSnapshot(submission.Sink, blockingSnapshot{submission.Read, read})
		case len(submission.Writes) > 0:
			write(submission.Writes, submission.Sink)
		default:
			deliverSnapshot(submission.Sink, nil)
		}
	}
}
