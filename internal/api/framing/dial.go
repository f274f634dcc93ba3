package framing

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"net"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// lookupHost is replaced by tests.
var lookupHost = net.DefaultResolver.LookupHost

// Dial connects to a node and returns its answer to hello. tlsConfig is nil for a plain connection. ctx
// bounds only the name resolution and the handshake. A node's refusal is a *pb.Error.
func Dial(
	ctx context.Context, address string, tlsConfig *tls.Config, hello *pb.Hello,
) (net.Conn, *pb.ResponseBatch, error) {
	return dialWithRequest(ctx, address, tlsConfig, AppendFrame([]byte(Magic), hello))
}

// DialRelay connects a node to the node at address, through the one at relayAddress.
func DialRelay(
	ctx context.Context, relayAddress, address string, tlsConfig *tls.Config, hello *pb.Hello,
) (net.Conn, error) {
	request := AppendFrame(AppendFrame([]byte(relayMagic), hello), &pb.Route{LeaderAddress: address})
	socket, _, err := dialWithRequest(ctx, relayAddress, tlsConfig, request)
	return socket, err
}

// dialWithRequest tries every IP address of the host, because any one can be stale. The name resolution has only the
// resolver's own timeout: a shorter one would end each lookup before it reaches the second name server.
func dialWithRequest(
	ctx context.Context, address string, tlsConfig *tls.Config, request []byte,
) (net.Conn, *pb.ResponseBatch, error) {
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return nil, nil, err
	}
	ipAddresses, err := lookupHost(ctx, cmp.Or(host, "localhost"))
	if err != nil {
		return nil, nil, err
	}
	if tlsConfig != nil && tlsConfig.ServerName == "" {
		tlsConfig = tlsConfig.Clone()
		tlsConfig.ServerName = host
	}
	results := make([]struct {
		connection    net.Conn
		helloResponse *pb.ResponseBatch
		err           error
	}, len(ipAddresses))
	selectedIndex := sched.RunHedged(ctx, sched.NewSystemRuntime(), len(results), timeouts.DialHedgeDelay,
		func(ctx context.Context, index int) bool {
			r, target := &results[index], net.JoinHostPort(ipAddresses[index], port)
			r.connection, r.helloResponse, r.err = performHandshake(ctx, target, tlsConfig, request)
			return r.err == nil
		})
	for index, result := range results {
		if result.connection != nil && index != selectedIndex {
			result.connection.Close()
		}
		// A refusal says more than an IP address without a listener.
		if _, isRefusal := errors.AsType[*pb.Error](result.err); isRefusal && selectedIndex < 0 {
			selectedIndex = index
		}
	}
	selected := results[max(selectedIndex, 0)]
	return selected.connection, selected.helloResponse, selected.err
}

func performHandshake(
	ctx context.Context, target string, tlsConfig *tls.Config, request []byte,
) (net.Conn, *pb.ResponseBatch, error) {
	ctx, cancel := context.WithTimeout(ctx, timeouts.ClientHandshake)
	defer cancel()
	socket, err := new(net.Dialer).DialContext(ctx, "tcp", target)
	if err != nil {
		return nil, nil, err
	}
	stopClosing := context.AfterFunc(ctx, func() { socket.Close() })
	connection, helloResponse := socket, new(pb.ResponseBatch)
	if tlsConfig != nil {
		_, _ = socket.Write(request[:len(Magic)]) // The next write fails too.
		connection, request = tls.Client(socket, tlsConfig), request[len(Magic):]
	}
	if _, err = connection.Write(request); err == nil {
		err = ReadMagic(connection)
	}
	if err == nil {
		err = ReadMessage(connection, maxHelloResponseSize, helloResponse)
	}
	if !stopClosing() {
		err = ctx.Err()
	}
	if err == nil && helloResponse.Error == nil {
		return connection, helloResponse, nil
	}
	socket.Close()
	if err != nil {
		return nil, nil, fmt.Errorf("%w: %w", ErrHandshake, err)
	}
	return nil, nil, helloResponse.Error
}
