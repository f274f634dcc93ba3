// Package server connects a node's request pipeline and its three client protocols to the listeners.
package server

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/frontend/framed"
	"github.com/qcommit/qcommit/internal/frontend/grpc"
	"github.com/qcommit/qcommit/internal/frontend/http"
	"github.com/qcommit/qcommit/internal/network/portshare"
	"github.com/qcommit/qcommit/internal/router/tcp"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// DefaultMaxConnections is the default of Options.MaxConnections.
	DefaultMaxConnections = 8192
	// framedConnectionFactor multiplies the limit for the framed protocol, whose connections are small.
	framedConnectionFactor = 8
)

// Options configures a Server. New sets Pipeline.Transport and Pipeline.MaxEventStreamCount.
type Options struct {
	Pipeline frontend.Options
	HTTP     http.Options
	Admin    pb.AdminServer
	// MaxConnections bounds the client connections of each listener, without the event streams.
	MaxConnections int
	// CreateSpoolFile is passed to sockets.NewPool.
	CreateSpoolFile func() (*os.File, error)
}

// Server is the client-facing side of a node.
type Server struct {
	Pipeline *frontend.Pipeline

	framed *framed.Server
	grpc   *grpc.Server
	http   *http.Server

	grpcConnections, httpConnections, framedConnections *sockets.Set
}

// New returns a Server that is not yet serving. The caller must call Shutdown.
func New(options Options) (_ *Server, err error) {
	limit, totalLimit := cmp.Or(options.MaxConnections, DefaultMaxConnections), portshare.GetClientConnectionLimit()
	// A token gets half of a pool, and so three quarters of the connections.
	options.Pipeline.MaxEventStreamCount = cmp.Or(options.MaxConnections, totalLimit+totalLimit/2)
	options.Pipeline.Transport = tcp.NewTransport(options.Pipeline.Security.NewPeerClientTLS())
	pipeline := frontend.New(options.Pipeline)
	pool := sockets.NewPool(pipeline, totalLimit, options.CreateSpoolFile)
	s := &Server{
		Pipeline:          pipeline,
		grpcConnections:   pool.AddSet(report.ProtocolGRPC, limit),
		httpConnections:   pool.AddSet(report.ProtocolHTTP, limit),
		framedConnections: pool.AddSet(report.ProtocolStream, framedConnectionFactor*limit),
	}
	if s.framed, err = framed.NewServer(pipeline, s.framedConnections); err != nil {
		pipeline.Close(context.Background())
		return nil, err
	}
	s.grpc = grpc.NewServer(pipeline, s.grpcConnections, options.Admin)
	s.http = http.NewServer(pipeline, s.httpConnections, options.HTTP)
	return s, nil
}

// Serve serves both listeners and closes them. It returns nil after Shutdown, or the first error of a
// listener.
func (s *Server) Serve(grpcListener, httpListener net.Listener) error {
	options, draining := s.Pipeline.Options, s.Pipeline.GetDrainContext()
	group, ctx := errgroup.WithContext(draining)
	group.Go(func() error {
		options.Security.Watch(ctx, options.Logger)
		return nil
	})
	sharedListener := portshare.NewListener(grpcListener)
	group.Go(func() error {
		sharedListener.Run(ctx, framing.Magic[0], s.framed.AcceptConnection, options.Logger)
		return nil
	})
	group.Go(func() error {
		if err := s.grpc.Serve(sharedListener); err != nil && draining.Err() == nil {
			return errors.Join(fmt.Errorf("serve gRPC on %s: %w", grpcListener.Addr(), err), s.http.Close())
		}
		return nil
	})
	group.Go(func() error {
		if err := s.http.Serve(httpListener); err != nil && draining.Err() == nil {
			s.grpc.Close()
			return fmt.Errorf("serve HTTP on %s: %w", httpListener.Addr(), err)
		}
		return nil
	})
	return group.Wait()
}

// Shutdown stops accepting requests, ends long polls, and waits for the responses to the writes in
// flight, so the backend must still be running. When ctx ends it closes the remaining connections.
func (s *Server) Shutdown(ctx context.Context) error {
	defer s.Pipeline.Close(ctx)
	defer s.framed.Close()
	s.Pipeline.Drain()
	defer context.AfterFunc(ctx, func() {
		s.grpcConnections.CloseAll()
		s.httpConnections.CloseAll()
		s.framedConnections.CloseAll()
		s.Pipeline.Close(ctx) // gRPC waits for its handlers, which may wait for a backend that has failed.
	})()
	var group errgroup.Group
	group.Go(func() error { return s.http.Shutdown(ctx) })
	group.Go(func() error {
		s.grpc.Shutdown()
		s.framedConnections.WaitUntilEmpty()
		return nil
	})
	return group.Wait()
}
