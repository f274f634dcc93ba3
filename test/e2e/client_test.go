package e2e

import (
	"bytes"
	"context"
	"io"
	"math"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// tcpProxy forwards each new connection to target, and closes it if that is nil. An open connection that gets a
// response while target is nil loses it and all later ones.
type tcpProxy struct {
	address string
	target  atomic.Pointer[string]
	// hiddenAddresses are replaced with address in responses, so that no route leads a client around the proxy.
	// All have the same length.
	hiddenAddresses []string
}

func startProxy(t *testing.T, target string, hiddenAddresses ...string) *tcpProxy {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	t.Cleanup(func() { listener.Close() })
	proxy := &tcpProxy{address: listener.Addr().String(), hiddenAddresses: hiddenAddresses}
	proxy.target.Store(&target)
	go func() {
		for {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			go proxy.forwardConnection(socket)
		}
	}()
	return proxy
}

func (p *tcpProxy) forwardConnection(socket net.Conn) {
	defer socket.Close()
	target := p.target.Load()
	if target == nil {
		return
	}
	upstream, err := net.Dial("tcp", *target)
	if err != nil {
		return
	}
	go func() {
		defer upstream.Close()
		_, _ = io.Copy(upstream, socket)
	}()
	for buffer := make([]byte, 64<<10); ; {
		size, err := upstream.Read(buffer)
		if err != nil {
			return
		}
		if p.target.Load() == nil {
			_, _ = io.Copy(io.Discard, upstream)
			return
		}
		response := buffer[:size]
		for _, address := range p.hiddenAddresses {
			response = bytes.ReplaceAll(response, []byte(address), []byte(p.address))
		}
		_, _ = socket.Write(response)
	}
}

func openClient(t *testing.T, options client.Options) *client.Client {
	sdk, err := client.New(options)
	requireNoError(t, err)
	t.Cleanup(func() { sdk.Close() })
	return sdk
}

func TestCallThatOutlastsDedupWindowTakesEffectOnce(t *testing.T) {
	checkRetryAfterDedupExpiry(t, func(*fixture) {})
}

func TestLongerDedupWindowAndRestartRepeatNoCall(t *testing.T) {
	checkRetryAfterDedupExpiry(t, func(f *fixture) {
		f.runCommand("settings", "set", "--dedup-window=1h", "--endpoints", f.Nodes[0].GRPCAddress)
		f.KillNodes()
		f.restartAllNodes()
	})
}

func checkRetryAfterDedupExpiry(t *testing.T, runBeforeRetry func(*fixture)) {
	f := startFixture(t, "--dedup-window=2s", "--client-routing=gateway")
	proxy := startProxy(t, f.Nodes[0].GRPCAddress, f.GetEndpoints()...)
	route := &pb.Route{LastHash: math.MaxUint64, Addresses: []string{proxy.address}, LeaderAddress: proxy.address}
	sdk := openClient(t, client.Options{
		Timeout:   10 * time.Minute,
		GetRoutes: func() *pb.Routes { return &pb.Routes{Routes: []*pb.Route{route}} },
	})
	_, err := sdk.Commit(f.ctx, &client.CommitRequest{SessionId: "connect"})
	requireNoError(t, err)

	proxy.target.Store(nil)
	result := make(chan error, 1)
	request := &client.CommitRequest{SessionId: "chat", CommitId: "turn-1", Messages: convertMessages("once")}
	sdk.CommitAsync(f.ctx, request, func(_ *client.CommitResponse, err error) { result <- err })
	_, err = f.client.Read(f.ctx, &client.ReadRequest{SessionId: "chat", AfterVersion: new(uint64(0)), WaitMs: 60_000})
	requireNoError(t, err)
	f.waitForDedupExpiry("chat")
	runBeforeRetry(f)
	proxy.target.Store(&f.Nodes[0].GRPCAddress)
	err = <-result
	f.requireMessages("chat", "once")
	// The retry succeeds if the leader still finds the expired record of the first attempt.
	if err != nil {
		requireError(t, err, client.ErrOutcomeUnknown)
	}
}

func TestClientRefusesAnotherClusterAndFollowsRestore(t *testing.T) {
	old := startFixture(t)
	endpoint := startProxy(t, old.Nodes[0].GRPCAddress)
	sdk := openClient(t, client.Options{Endpoints: []string{endpoint.address}})
	commitMessage := func(text string, timeout time.Duration) error {
		ctx, cancel := context.WithTimeout(old.ctx, timeout)
		defer cancel()
		_, err := sdk.Commit(ctx, &client.CommitRequest{SessionId: "chat", Messages: convertMessages(text)})
		return err
	}
	requireNoError(t, commitMessage("old", time.Minute))
	old.flushAll()
	foreign := startCluster(t, devcluster.Options{})
	old.KillNodes()

	endpoint.target.Store(&foreign.Nodes[0].GRPCAddress)
	if err := commitMessage("foreign", 3*time.Second); err == nil {
		t.Error("another cluster acknowledged the commit")
	}
	foreign.requireMissing("chat")

	restored := startCluster(t, devcluster.Options{StoreURL: old.StoreURL, InitArguments: []string{"--restore"}})
	endpoint.target.Store(&restored.Nodes[0].GRPCAddress)
	requireNoError(t, commitMessage("restored", time.Minute))
	restored.requireMessages("chat", "old", "restored")
}
