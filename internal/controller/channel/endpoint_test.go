package channel

import (
	"errors"
	"log/slog"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"google.golang.org/grpc/codes"
	grpcstatus "google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/platform/heapcap"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// testNetwork delivers each message at once, after dropping the first dropCount.
type testNetwork struct {
	transport.Network
	endpoints         map[string]*Endpoint
	dropCount         int
	foreignClusterIDs []uint64
}

func (n *testNetwork) Send(_ transport.Channel, address string, message transport.Message) {
	if n.dropCount > 0 {
		n.dropCount--
		return
	}
	data, _ := message.(*Message).MarshalVT()
	n.endpoints[address].HandleMessage(data)
}

// connectEndpoints returns node 1 at "sender" and node 2 at "recipient".
func connectEndpoints(senderClusterID, recipientClusterID uint64) (network *testNetwork, sender, recipient *Endpoint) {
	network = &testNetwork{endpoints: map[string]*Endpoint{}}
	runtime := sched.NewSystemRuntime()
	addEndpoint := func(address string, nodeID, clusterID uint64) *Endpoint {
		network.endpoints[address] = NewEndpoint(Options{
			Runtime: runtime, Network: network, Logger: slog.New(slog.DiscardHandler), NodeID: nodeID, Address: address,
			Formats:      clusterformat.NewGate(clusterformat.Newest, runtime.Elapsed, slog.New(slog.DiscardHandler)),
			GetClusterID: func() uint64 { return clusterID }, InboxSignal: runtime.NewSignal(),
			OnForeignRequest: func(_ string, id uint64) {
				network.foreignClusterIDs = append(network.foreignClusterIDs, id)
			},
		})
		return network.endpoints[address]
	}
	return network, addEndpoint("sender", 1, senderClusterID), addEndpoint("recipient", 2, recipientClusterID)
}

func TestInboxAcceptsOnlyRequestsForThisNodeAndCluster(t *testing.T) {
	for name, test := range map[string]struct {
		senderClusterID, recipientClusterID uint64
		request                             *Message
		isAccepted                          bool
	}{
		"same cluster":                 {7, 7, &Message{}, true},
		"other cluster":                {8, 7, NewProbe(0, ""), false},
		"this node":                    {7, 7, NewProbe(2, ""), true},
		"other node":                   {7, 7, NewProbe(3, ""), false},
		"probe before joining":         {0, 7, NewProbe(0, ""), true},
		"join request":                 {7, 0, NewJoinRequest(0, 7), true},
		"other request before joining": {7, 0, &Message{}, false},
	} {
		_, sender, recipient := connectEndpoints(test.senderClusterID, test.recipientClusterID)
		sender.Send("recipient", test.request)
		if inbox, _ := recipient.TakeInbox(); (len(inbox) == 1) != test.isAccepted {
			t.Errorf("%s: the inbox has %d messages, and isAccepted is %t", name, len(inbox), test.isAccepted)
		}
	}
}

func TestCallToOtherClusterFailsAndIsReported(t *testing.T) {
	network, sender, _ := connectEndpoints(8, 7)
	_, err := sender.Call(t.Context(), "recipient", NewProbe(0, ""), time.Minute)
	if grpcstatus.Code(err) != codes.FailedPrecondition || !slices.Equal(network.foreignClusterIDs, []uint64{8}) {
		t.Errorf("error %v and foreign clusters %v, expected FailedPrecondition and 8", err, network.foreignClusterIDs)
	}
}

func TestCallRepeatsItsRequestUntilTheTimeout(t *testing.T) {
	for dropCount, expected := range map[int]error{2: nil, 3: sched.ErrTimeout} {
		synctest.Test(t, func(t *testing.T) {
			network, sender, recipient := connectEndpoints(7, 7)
			network.dropCount = dropCount
			go func() {
				recipient.options.InboxSignal.Wait(t.Context(), sched.NoTimeout)
				inbox, _ := recipient.TakeInbox()
				for _, request := range inbox {
					recipient.Respond(request, &Message{})
				}
			}()
			_, err := sender.Call(t.Context(), "recipient", NewProbe(0, ""), 3*timeouts.ControlResendInterval)
			if !errors.Is(err, expected) {
				t.Errorf("the error after %d lost requests is %v, expected %v", dropCount, err, expected)
			}
		})
	}
}

func TestInboxIsBounded(t *testing.T) {
	for size, expectedCount := range map[int]int{1: 8192, 1 << 20: 64} {
		_, sender, recipient := connectEndpoints(7, 7)
		request := NewErrorResponse(codes.Unknown, "%s", make([]byte, size))
		heapcap.Run(t, 256<<20, func() {
			for range 10 * expectedCount {
				sender.Send("recipient", request)
			}
		})
		if inbox, _ := recipient.TakeInbox(); len(inbox) != expectedCount {
			t.Errorf("the inbox has %d messages of %d bytes, expected %d", len(inbox), size, expectedCount)
		}
	}
}
