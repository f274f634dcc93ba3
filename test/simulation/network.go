package simulation

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
)

const (
	maxQueuedPacketCount = 2000
	retransmitInterval   = 200 * time.Millisecond
)

// link is one direction between two addresses.
type link struct{ from, to string }

// network models TCP between processes: a connection is ordered, stalls during a partition, and
// loses messages only when it breaks. A broken connection may still deliver what was in flight.
type network struct {
	scheduler *simsched.Scheduler
	random    generator
	endpoints map[string]*endpoint

	latency time.Duration
	// spikeProbability and breakProbability apply to each message.
	spikeProbability, breakProbability float64
	// staleNameProbability is that of a router's new connection leading to a random machine.
	staleNameProbability float64
	// sendDelays is added to the latency of the messages from each address.
	sendDelays map[string]time.Duration
	// blockCounts holds the number of partitions that block each link.
	blockCounts map[link]int
	// checkFrame inspects the sender of each replication frame.
	checkFrame func(address string, frame *rpb.Frame)
	// filterFrame, unless nil, may edit each replication frame as it is sent. It returns false to lose the frame.
	filterFrame func(route link, frame *rpb.Frame) bool
	// dropsControlMessage, unless nil, returns true to lose a message of the control channel.
	dropsControlMessage func(message *controllerpb.ControlMessage) bool
}

// endpoint is the transport.Network of one process.
type endpoint struct {
	network     *network
	process     *simsched.Process
	address     string
	handlers    [transport.ChannelCount]transport.Handler
	connections []*connection // outgoing and not broken
	incoming    []*connection
	isClosed    bool
	// isSilent marks a closed endpoint whose machine sends no TCP reset.
	isSilent bool
	cpu      *cpuModel
}

type packet struct {
	data        []byte
	arrivalTime time.Duration
}

type connection struct {
	sender, receiver *endpoint // receiver is nil if the connection is being refused
	route            link
	channel          transport.Channel
	packets          []packet
	signal           sched.Signal
	isBroken         bool
}

func (n *network) drawLatency() time.Duration {
	if n.random.drawChance(n.spikeProbability) {
		return n.random.drawDuration(5*time.Millisecond, 2*time.Second)
	}
	return n.latency/2 + time.Duration(n.random.Int64N(int64(n.latency)))
}

func (n *network) openEndpoint(process *simsched.Process, address string, cpu *cpuModel) *endpoint {
	opened := &endpoint{network: n, process: process, address: address, cpu: cpu}
	n.endpoints[address] = opened
	return opened
}

func (e *endpoint) close(isSilent bool) {
	e.isClosed, e.isSilent = true, isSilent
	for _, outgoing := range slices.Clone(e.connections) {
		outgoing.breakConnection()
	}
	for _, incoming := range e.incoming {
		if !isSilent && e.network.blockCounts[link{e.address, incoming.route.from}] == 0 {
			incoming.breakConnection()
		}
	}
}

// SetHandler implements transport.Network.
func (e *endpoint) SetHandler(channel transport.Channel, handler transport.Handler) {
	e.handlers[channel] = handler
}

// Send implements transport.Network.
func (e *endpoint) Send(channel transport.Channel, address string, message transport.Message) {
	if e.isClosed {
		return
	}
	frame, isFrame := message.(*rpb.Frame)
	if isFrame {
		e.network.checkFrame(e.address, frame)
	}
	if filter := e.network.filterFrame; isFrame && filter != nil && !filter(link{e.address, address}, frame) {
		return
	}
	control, isControl := message.(*controllerpb.ControlMessage)
	if isDropped := e.network.dropsControlMessage; isControl && isDropped != nil && isDropped(control) {
		return
	}
	n, outgoing := e.network, e.getConnection(channel, address)
	data := make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(data); err != nil || len(data) > transport.MaxMessageSize {
		panic(fmt.Sprintf("encode a message of %d bytes: %v", len(data), err))
	}
	e.cpu.chargePacket(e.process, len(data))
	receiver := outgoing.receiver
	switch {
	case receiver == nil:
	case receiver.isClosed:
		if !receiver.isSilent || n.endpoints[address] != receiver {
			outgoing.breakConnection()
		}
	case len(outgoing.packets) >= maxQueuedPacketCount || n.random.drawChance(n.breakProbability):
		outgoing.breakConnection()
	default:
		latency := n.drawLatency() + n.sendDelays[e.address] + e.process.GetPendingCPUTime()
		outgoing.packets = append(outgoing.packets, packet{data, n.scheduler.Elapsed() + latency})
		n.scheduler.AfterFunc(latency, outgoing.signal.Notify)
	}
}

func (e *endpoint) getConnection(channel transport.Channel, address string) *connection {
	for _, existing := range e.connections {
		if existing.channel == channel && existing.route.to == address {
			return existing
		}
	}
	created := &connection{sender: e, route: link{e.address, address}, channel: channel, signal: e.process.NewSignal()}
	e.connections = append(e.connections, created)
	switch receiver := e.network.endpoints[address]; {
	case receiver != nil && !receiver.isClosed:
		created.receiver, receiver.incoming = receiver, append(receiver.incoming, created)
		receiver.process.Go(created.runReceiver)
	case receiver != nil && receiver.isSilent:
		e.network.scheduler.AfterFunc(time.Second, created.breakConnection)
	default:
		e.network.scheduler.AfterFunc(e.network.random.drawDuration(time.Millisecond, 100*time.Millisecond),
			created.breakConnection)
	}
	return created
}

func (c *connection) runReceiver() {
	n := c.sender.network
	for len(c.packets) > 0 || !c.isBroken {
		switch {
		case len(c.packets) == 0 || c.packets[0].arrivalTime > n.scheduler.Elapsed():
			c.signal.Wait(context.Background(), sched.NoTimeout)
		case n.blockCounts[c.route] > 0:
			if n.random.drawChance(0.05) {
				c.breakConnection()
			}
			// the context is never canceled
			_ = sched.Sleep(context.Background(), c.receiver.process, retransmitInterval)
		default:
			data := c.packets[0].data
			c.packets = c.packets[1:]
			c.receiver.cpu.chargePacket(c.receiver.process, len(data))
			if handler := c.receiver.handlers[c.channel]; handler != nil {
				handler.HandleMessage(data)
			}
		}
	}
}

// breakConnection loses a random suffix of the packets in flight, and informs the sender.
func (c *connection) breakConnection() {
	if c.isBroken {
		return
	}
	sender, n := c.sender, c.sender.network
	c.isBroken, c.packets = true, c.packets[:n.random.IntN(len(c.packets)+1)]
	c.signal.Notify()
	sender.connections = slices.DeleteFunc(sender.connections, func(other *connection) bool { return other == c })
	n.scheduler.AfterFunc(n.latency, func() {
		if handler := sender.handlers[c.channel]; handler != nil && !sender.isClosed {
			sender.process.Go(func() { handler.HandleDisconnect(c.route.to) })
		}
	})
}
