package grpcwire

import (
	"context"
	"crypto/tls"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/experimental"

	"github.com/qcommit/qcommit/internal/api/backend"
)

const (
	// A fixed flow-control window turns off gRPC's bandwidth estimation, which sends a ping and a
	// window update for almost every batch.
	windowSize      = 16 << 20
	writeBufferSize = 256 << 10
)

// Dial returns a connection to the node at address (host:port), which is established on first use.
// tlsConfig is nil for a plain connection, and token may be empty.
func Dial(address string, tlsConfig *tls.Config, token string) (*grpc.ClientConn, error) {
	transportCredentials := insecure.NewCredentials()
	if tlsConfig != nil {
		transportCredentials = credentials.NewTLS(tlsConfig)
	}
	options := []grpc.DialOption{
		grpc.WithTransportCredentials(transportCredentials),
		grpc.WithStaticStreamWindowSize(windowSize),
		grpc.WithStaticConnWindowSize(windowSize),
		grpc.WithWriteBufferSize(writeBufferSize),
		grpc.WithDisableRetry(),
		grpc.WithNoProxy(),
		experimental.WithBufferPool(BufferPool),
		grpc.WithDefaultCallOptions(grpc.ForceCodecV2(Codec{}), grpc.MaxCallRecvMsgSize(backend.MaxResponseSize)),
	}
	if token != "" {
		options = append(options, grpc.WithPerRPCCredentials(bearerToken(token)))
	}
	return grpc.NewClient("passthrough:///"+address, options...)
}

type bearerToken string

func (t bearerToken) GetRequestMetadata(context.Context, ...string) (map[string]string, error) {
	return map[string]string{"authorization": "Bearer " + string(t)}, nil
}

// RequireTransportSecurity is false because a node on loopback may have tokens without TLS.
func (bearerToken) RequireTransportSecurity() bool { return false }
