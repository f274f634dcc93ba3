package simulation

import (
	"context"
	"log/slog"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/routing"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The poller leaves the core to other tasks after this many sockets, and so does the sender.
const maxSocketCountPerStep = 32

// listener passes the frames of one process's sockets to its request pipeline, as package framed does for real ones.
type listener struct {
	machine      *machine
	process      *simsched.Process
	pipeline     *frontend.Pipeline
	latencyMeter *report.CommitLatencyMeter

	sockets, readable, writable []*socket
	hasReadable, hasWritable    sched.Signal
	// isSilent marks a closed listener whose machine has no power.
	isClosed, isSilent bool
}

// remoteEnd is the frontend.Connection of a socket or a call.
type remoteEnd struct{ address string }

func (r *remoteEnd) GetAddress() string        { return r.address }
func (*remoteEnd) CountRequests(int32)         {}
func (*remoteEnd) ReclaimMemory(time.Duration) {}

// selectRouting draws no random number. It sends the clients of a third of the seeds through gateways.
func selectRouting(drawn *settings, seed uint64) {
	if seed%3 == 1 {
		drawn.clientRouting = routing.ModeGateway
	}
}

// startListener follows the start of m.node.
func (m *machine) startListener() {
	options := m.node.CompletePipelineOptions(frontend.Options{
		Transport: socketTransport{sim: m.sim, address: m.address}, ClientRouting: m.sim.settings.clientRouting,
		CoreCount: 1, CapacityDivisor: m.sim.settings.capacityDivisor,
	})
	options.Backend = chargingBackend{options.Backend, m.process, &m.cpu}
	// The request logs have tasks, so a replay with logs would differ from the run without them.
	options.Logger = slog.New(slog.DiscardHandler)
	l := &listener{
		machine: m, process: m.process, hasReadable: m.process.NewSignal(), hasWritable: m.process.NewSignal(),
		pipeline: frontend.New(options),
	}
	l.latencyMeter = l.pipeline.Reporter.NewCommitLatencyMeter()
	if previous := m.sim.listeners[m.address]; previous != nil {
		previous.isSilent = false
	}
	m.sim.listeners[m.address] = l
	l.process.Go(l.runPoller)
	l.process.Go(l.runSender)
}

// describeProcess is the node.Config.DescribeProcess of m.
func (m *machine) describeProcess() *controllerpb.ProcessReport {
	if m.node == nil {
		return &controllerpb.ProcessReport{}
	}
	meter := m.sim.listeners[m.address].latencyMeter
	return &controllerpb.ProcessReport{
		MeanCommitSeconds: meter.MeasureMeanSeconds(m.sim.main.Now(), controller.MinSampleTime),
	}
}

// closeSockets follows the end of the process.
func (l *listener) closeSockets(isSilent bool) {
	l.isClosed, l.isSilent = true, isSilent
	for _, s := range l.sockets {
		if !isSilent {
			s.closeAtNode()
		}
	}
}

func (l *listener) addInput(s *socket, data []byte) {
	switch {
	case l.isClosed && !l.isSilent:
		s.closeAtNode()
	case !l.isClosed && !s.isClosedByNode:
		s.requests = append(s.requests, data)
		if !s.isReadScheduled {
			l.scheduleRead(s)
		}
	}
}

func (l *listener) scheduleRead(s *socket) {
	if s.isReadScheduled = len(s.requests) > 0; s.isReadScheduled {
		l.readable = append(l.readable, s)
		l.hasReadable.Notify()
	}
}

func (l *listener) runPoller() {
	for l.hasReadable.Wait(context.Background(), sched.NoTimeout) {
		startTime := l.process.Elapsed()
		l.pipeline.StartPass()
		l.visitSockets(&l.readable, l.readSocket)
		interval := l.pipeline.FinishPass()
		// The context is never canceled.
		_ = sched.Sleep(context.Background(), l.process, startTime+interval-l.process.Elapsed())
	}
}

func (l *listener) runSender() {
	for l.hasWritable.Wait(context.Background(), sched.NoTimeout) {
		l.visitSockets(&l.writable, l.writeSocket)
	}
}

// visitSockets empties queue.
func (l *listener) visitSockets(queue *[]*socket, visit func(*socket)) {
	sockets := *queue
	*queue = nil
	for index, s := range sockets {
		if index > 0 && index%maxSocketCountPerStep == 0 {
			l.process.NewSignal().Wait(context.Background(), 0)
		}
		visit(s)
	}
}

func (l *listener) readSocket(s *socket) {
	l.machine.cpu.chargePacket(l.process, 0)
	for len(s.requests) > 0 && !s.isClosedByNode {
		data := s.requests[0]
		s.requests = s.requests[1:]
		if data == nil {
			s.closeAtNode()
		} else if s.stream == nil {
			l.openStream(s, data)
		} else if isReceived, err := s.stream.TryReceiveBatch(data); err != nil {
			s.stream.EndInput(err)
			return
		} else if !isReceived {
			l.process.Go(func() { l.receiveOutsidePass(s, data) })
			return
		}
	}
	if s.isClosedByNode {
		return
	}
	if pause := s.stream.GetPause(); pause > 0 {
		l.machine.sim.scheduler.AfterFunc(pause, func() { l.scheduleRead(s) })
	} else {
		s.isReadScheduled = false
	}
}

// receiveOutsidePass waits until the stream's flow control accepts data.
func (l *listener) receiveOutsidePass(s *socket, data []byte) {
	if err := s.stream.ReceiveBatch(0, func(ctx context.Context) (frontend.Buffer, error) {
		buffer, err := s.stream.AcquireBuffer(ctx, len(data), 0)
		if err == nil {
			copy(*buffer.Data, data)
		}
		return buffer, err
	}); err != nil {
		s.stream.EndInput(err)
		return
	}
	l.scheduleRead(s)
}

func (l *listener) openStream(s *socket, encodedHello []byte) {
	hello := new(pb.Hello)
	if err := hello.UnmarshalVT(encodedHello); err != nil {
		panic(err)
	}
	handshake := l.pipeline.AnswerHello(&remoteEnd{s.address}, security.Credential{}, hello)
	s.sendResponses(handshake.Response)
	if handshake.Response.Error != nil {
		s.closeAtNode()
		return
	}
	l.sockets = append(l.sockets, s)
	s.stream = handshake.OpenStream(frontend.StreamOptions{WakeSender: func() {
		l.writable = append(l.writable, s)
		l.hasWritable.Notify()
	}})
}

func (l *listener) writeSocket(s *socket) {
	for batch := s.stream.TakeBatch(); batch != nil; batch = s.stream.TakeBatch() {
		s.sendResponses(batch)
		s.stream.ReleaseBatch()
	}
	if isFinished, err := s.stream.GetFinalError(); isFinished && !s.isClosedByNode {
		s.sendResponses(&pb.ResponseBatch{Error: backend.ConvertError(err)})
		s.closeAtNode()
	}
}

// executeCall does what the HTTP server does with a decoded request.
func (l *listener) executeCall(
	ctx context.Context, operation backend.Message, timeout time.Duration,
) (backend.Message, error) {
	ctx, cancel := sched.WithTimeout(ctx, l.process, timeout)
	defer cancel()
	principal, _ := l.pipeline.Options.Security.Authenticate(security.Credential{}) // No token is required.
	call := l.pipeline.StartCall(report.ProtocolHTTP, &remoteEnd{}, principal)
	defer call.Close()
	// Execute may modify the operation, and Close releases the memory of the result.
	result, err := call.Execute(ctx, cloneMessage(operation))
	if err != nil {
		return nil, err
	}
	return cloneMessage(result), nil
}

func cloneMessage(message backend.Message) backend.Message {
	return proto.Clone(message.(proto.Message)).(backend.Message)
}
