package transport

import (
	"cmp"
	"context"
	"crypto/tls"
	"log/slog"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/network/poller"
	"github.com/qcommit/qcommit/internal/network/portshare"
)

const defaultIdleTimeout = time.Minute

// TCPOptions configures a TCP network.
type TCPOptions struct {
	// Listener is a TCP listener for both peers and clients. TCP.Close closes it.
	Listener net.Listener
	// Address is the address that the node advertises. "" selects that of Listener.
	Address string
	// LookupHost, unless nil, replaces the system's resolver.
	LookupHost func(ctx context.Context, host string) ([]string, error)
	// ServerTLS and ClientTLS secure incoming and outgoing peer connections; nil means plain TCP.
	// An incoming peer must present a certificate that ServerTLS.ClientCAs verifies.
	ServerTLS, ClientTLS *tls.Config
	// IdleTimeout closes an outgoing connection without messages. 0 selects one minute.
	IdleTimeout time.Duration
	// ReplicationPoller, if set, receives that channel. The event loop that waits on it then needs no wake-up
	// from another thread.
	ReplicationPoller *poller.Poller
	Logger            *slog.Logger
	Registerer        prometheus.Registerer
}

// TCP implements Network with one outgoing connection per channel and address. If two nodes have dialed
// each other, both write to the connection of the lower instance ID, so that TCP acknowledgments share
// packets with messages. frame.go describes the wire format.
type TCP struct {
	options TCPOptions
	metrics *metrics
	ctx     context.Context
	cancel  context.CancelFunc
	tasks   sync.WaitGroup
	clients *portshare.Listener
	pollers [ChannelCount]*poller.Poller
	// instanceID is random. Unlike an address, no other process can claim it by mistake.
	instanceID uint64
	// incomingLinks maps a linkKey to its newest *link.
	incomingLinks sync.Map
	// failureLogLimiter bounds the log records that callers without credentials can cause.
	failureLogLimiter rate.Sometimes
	handlers          [ChannelCount]atomic.Pointer[Handler]

	mutex            sync.RWMutex // guards the fields below; taken before sender.mutex
	senders          [ChannelCount]map[string]*sender
	blockedAddresses []string
}

// NewTCP starts to accept connections from options.Listener.
func NewTCP(options TCPOptions) (*TCP, error) {
	ownPoller, err := poller.New(poller.Options{})
	if err != nil {
		return nil, err
	}
	if options.Logger == nil {
		options.Logger = slog.New(slog.DiscardHandler)
	}
	if options.IdleTimeout == 0 {
		options.IdleTimeout = defaultIdleTimeout
	}
	if options.LookupHost == nil {
		options.LookupHost = net.DefaultResolver.LookupHost
	}
	options.Address = cmp.Or(options.Address, options.Listener.Addr().String())
	if options.ServerTLS != nil {
		options.ServerTLS = requireClientCertificate(options.ServerTLS)
	}
	t := &TCP{options: options, metrics: newMetrics(options.Registerer)}
	t.ctx, t.cancel = context.WithCancel(context.Background())
	t.clients = portshare.NewListener(options.Listener)
	t.failureLogLimiter.First, t.failureLogLimiter.Interval = 10, time.Second
	t.instanceID = generateInstanceID()
	t.pollers[Replication], t.pollers[Control] = cmp.Or(options.ReplicationPoller, ownPoller), ownPoller
	for channel := range t.senders {
		t.senders[channel] = map[string]*sender{}
	}
	t.tasks.Go(func() { t.clients.Run(t.ctx, peerMagic[0], t.acceptLink, options.Logger) })
	t.tasks.Go(func() { ownPoller.Run(t.ctx) })
	return t, nil
}

// ClientListener returns the connections that do not start with the peer magic.
func (t *TCP) ClientListener() net.Listener { return t.clients }

// SetHandler implements Network.
func (t *TCP) SetHandler(channel Channel, handler Handler) { t.handlers[channel].Store(&handler) }

func (t *TCP) getHandler(channel Channel) Handler {
	if handler := t.handlers[channel].Load(); handler != nil {
		return *handler
	}
	return nil
}

// SetBlockedAddresses is a test hook for one-way partitions. Until the next call, Send silently
// drops the messages to each address in outgoing.
func (t *TCP) SetBlockedAddresses(outgoing []string) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.blockedAddresses = slices.Clone(outgoing)
}

// Send implements Network.
func (t *TCP) Send(channel Channel, address string, message Message) {
	queued := queuedMessage{message, message.SizeVT()}
	if queued.size > MaxMessageSize {
		t.options.Logger.Error("dropped an oversized peer message",
			"address", address, "size", queued.size, "limit", MaxMessageSize)
		t.metrics.droppedMessages.Inc()
		return
	}
	t.mutex.RLock()
	isBlocked := slices.Contains(t.blockedAddresses, address)
	existing := t.senders[channel][address]
	if existing != nil && !isBlocked {
		existing.enqueue(queued)
	}
	t.mutex.RUnlock()
	if existing != nil || isBlocked {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.ctx.Err() != nil {
		return
	}
	if t.senders[channel][address] == nil {
		created := &sender{
			dialer: dialer{network: t, channel: channel, address: address}, wakeup: make(chan struct{}, 1),
		}
		t.senders[channel][address] = created
		t.tasks.Go(created.run)
	}
	t.senders[channel][address].enqueue(queued)
}

// removeIdleSender removes idle and returns true, unless it has queued messages.
func (t *TCP) removeIdleSender(idle *sender) bool {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	idle.mutex.Lock()
	defer idle.mutex.Unlock()
	if len(idle.queue) > 0 {
		return false
	}
	delete(t.senders[idle.channel], idle.address)
	return true
}

// Close closes the listener and the peer connections. It leaves
// open the connections that ClientListener has returned.
func (t *TCP) Close() {
	t.mutex.Lock()
	t.cancel()
	t.mutex.Unlock()
	t.tasks.Wait()
}
