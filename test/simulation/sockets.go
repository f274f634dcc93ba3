package simulation

import (
	"cmp"
	"context"
	"io"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// errUnreachable is the error of a request that no process received.
var errUnreachable = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "connection refused")

// pipe is one direction of a client's TCP connection. It delivers in order, and stalls while its link is blocked.
type pipe struct {
	network          *network
	route            link
	inFlight         []delivery
	isRetransmitting bool
}

type delivery struct {
	arrivalTime time.Duration
	// handleArrival runs outside every task.
	handleArrival func()
}

func (p *pipe) sendPacket(delay time.Duration, handleArrival func()) {
	n := p.network
	delay += n.drawLatency()
	p.inFlight = append(p.inFlight, delivery{n.scheduler.Elapsed() + delay, handleArrival})
	n.scheduler.AfterFunc(delay, p.deliverPackets)
}

func (p *pipe) deliverPackets() {
	n := p.network
	for !p.isRetransmitting && len(p.inFlight) > 0 && p.inFlight[0].arrivalTime <= n.scheduler.Elapsed() {
		if p.isRetransmitting = n.blockCounts[p.route] > 0; p.isRetransmitting {
			n.scheduler.AfterFunc(retransmitInterval, func() {
				p.isRetransmitting = false
				p.deliverPackets()
			})
			return
		}
		next := p.inFlight[0]
		p.inFlight = p.inFlight[1:]
		next.handleArrival()
	}
}

// socketTransport is the router.Transport of a client or of a node.
type socketTransport struct {
	sim *simulatedCluster
	// address is empty for a client, which therefore reaches all nodes during a network partition.
	address string
	// observeWrite, unless nil, is called for each write that is sent. It may return an attempt to record.
	observeWrite func(target *machine, request *pb.Request) *attempt
}

// Dial implements router.Transport.
func (t socketTransport) Dial(ctx context.Context, request router.DialRequest) (router.Connection, *pb.Routes, error) {
	sim, target := t.sim, t.sim.listeners[request.Address]
	if sim.random.drawChance(sim.network.staleNameProbability) {
		sim.countEvent("stale name")
		target = sim.listeners[drawElement(sim.random, sim.machines...).address]
	}
	// A relay only copies bytes between two sockets, outside the pipeline.
	if target == nil || request.RelayAddress != "" {
		sim.sleep(2 * sim.network.latency)
		return nil, nil, errUnreachable
	}
	s := &socket{
		socketTransport: t, listener: target, hasResponses: sim.main.NewSignal(), attempts: map[uint64]*attempt{},
		toNode:   pipe{network: sim.network, route: link{t.address, target.machine.address}},
		toClient: pipe{network: sim.network, route: link{target.machine.address, t.address}},
	}
	s.sendFrame(request.Hello, 0)
	ctx, cancel := sched.WithTimeout(ctx, sim.main, timeouts.ClientHandshake)
	defer cancel()
	var response pb.ResponseBatch
	err := s.receiveFrame(ctx, &response)
	if response.Error != nil {
		err = response.Error
	}
	if err != nil {
		s.Close()
		return nil, nil, err
	}
	return s, response.Routes, nil
}

// socket has both ends of a connection of the framed protocol. The client's end is a router.Connection.
type socket struct {
	socketTransport
	listener         *listener
	toNode, toClient pipe
	// requests and responses hold the frames that have arrived and are unread. A nil frame ends the connection.
	requests, responses                           [][]byte
	hasResponses                                  sched.Signal
	hasNewInput, isClosedByClient, isClosedByNode bool
	// attempts holds the recorded writes by request ID.
	attempts map[uint64]*attempt

	// stream is nil before the handshake.
	stream *frontend.Stream
	// isReadScheduled is set while a task of the listener is responsible for requests.
	isReadScheduled bool
}

func encodeFrame(message backend.Message) []byte {
	data := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(data); err != nil {
		panic(err)
	}
	return data
}

// SendBatch implements router.Connection.
func (s *socket) SendBatch(batch *pb.RequestBatch) error {
	writeCount := 0
	for _, sent := range batch.Requests {
		request := &pb.Request{
			Id: sent.Id, Commit: cmp.Or(sent.Commit, sent.CommitV3), Delete: cmp.Or(sent.Delete, sent.DeleteV2),
		}
		if s.observeWrite != nil && (request.Commit != nil || request.Delete != nil) {
			if recorded := s.observeWrite(s.listener.machine, request); recorded != nil {
				s.attempts[request.Id] = recorded
				writeCount++
			}
		}
	}
	if s.sim.random.drawChance(s.sim.network.breakProbability) {
		s.Close()
	}
	if s.isClosedByClient {
		return io.ErrClosedPipe
	}
	s.sendFrame(batch, writeCount)
	return nil
}

func (s *socket) sendFrame(message backend.Message, writeCount int) {
	data := encodeFrame(message)
	s.sim.delayedWriteCount += writeCount
	s.toNode.sendPacket(0, func() {
		s.sim.delayedWriteCount -= writeCount
		s.listener.addInput(s, data)
	})
}

// ReceiveBatch implements router.Connection.
func (s *socket) ReceiveBatch(batch *pb.ResponseBatch) error {
	return s.receiveFrame(context.Background(), batch)
}

func (s *socket) receiveFrame(ctx context.Context, batch *pb.ResponseBatch) error {
	for len(s.responses) == 0 && !s.isClosedByClient {
		if !s.hasResponses.Wait(ctx, sched.NoTimeout) {
			return ctx.Err()
		}
	}
	if s.isClosedByClient || s.responses[0] == nil {
		return io.EOF
	}
	data := s.responses[0]
	s.responses = s.responses[1:]
	return batch.UnmarshalVT(data)
}

// TakeNewInput implements router.Connection.
func (s *socket) TakeNewInput() (hadNewInput bool) {
	hadNewInput, s.hasNewInput = s.hasNewInput, false
	return hadNewInput
}

// Close implements router.Connection. The requests in flight still arrive.
func (s *socket) Close() {
	s.isClosedByClient = true
	s.hasResponses.Notify()
	s.toNode.sendPacket(0, func() { s.listener.addInput(s, nil) })
}

// sendResponses checks the responses to recorded writes at the instant at which they leave the node.
func (s *socket) sendResponses(batch *pb.ResponseBatch) {
	sim, l, data := s.sim, s.listener, encodeFrame(batch)
	var recordArrivals []func()
	for _, response := range batch.Responses {
		if answered := s.attempts[response.Id]; answered != nil {
			recordArrivals = append(recordArrivals, sim.checkResponse(answered, response.CloneVT()))
		}
	}
	l.machine.cpu.chargePacket(l.process, 0)
	if len(batch.Responses) > 0 && sim.random.drawChance(sim.responseLossProbability) {
		s.closeAtNode()
	}
	if !s.isClosedByNode {
		s.toClient.sendPacket(l.process.GetPendingCPUTime(), func() {
			for _, recordArrival := range recordArrivals {
				recordArrival()
			}
			s.addResponse(data)
		})
	}
}

func (s *socket) addResponse(data []byte) {
	s.responses, s.hasNewInput = append(s.responses, data), true
	s.hasResponses.Notify()
}

func (s *socket) closeAtNode() {
	if !s.isClosedByNode {
		s.isClosedByNode = true
		s.toClient.sendPacket(0, func() { s.addResponse(nil) })
		if s.stream != nil {
			s.listener.process.Go(s.stream.Close)
		}
	}
}
