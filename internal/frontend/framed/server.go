// Package framed connects the sockets of the framed protocol to the request pipeline. docs/framed-protocol.md
// describes the protocol.
package framed

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/network/poller"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Server has the request poller: one goroutine that reads all connections in passes. The requests of one pass reach
// the backend together.
type Server struct {
	pipeline    *frontend.Pipeline
	connections *sockets.Set
	// tlsConfig is nil to serve without TLS.
	tlsConfig  *tls.Config
	poller     *poller.Poller
	stopPoller context.CancelFunc
}

// NewServer starts the request poller. The caller must call Close.
func NewServer(pipeline *frontend.Pipeline, connections *sockets.Set) (*Server, error) {
	requestPoller, err := poller.New(poller.Options{
		MaxHelperCount: max(0, pipeline.Options.CoreCount/2-1),
		StartPass:      func(time.Time) { pipeline.StartPass() }, FinishPass: pipeline.FinishPass,
	})
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithCancel(context.Background())
	go requestPoller.Run(ctx)
	return &Server{pipeline, connections, pipeline.Options.Security.NewGRPCServerTLS(), requestPoller, cancel}, nil
}

// Close stops the request poller, which closes its connections.
func (s *Server) Close() { s.stopPoller() }

// AcceptConnection is a portshare.DivertFunction that adds socket to the client connections.
func (s *Server) AcceptConnection(_ context.Context, socket net.Conn) {
	connection, err := poller.NewConn(socket)
	if err != nil {
		s.pipeline.Options.Logger.Warn("cannot accept a client connection", "error", err)
		return
	}
	if tracked := s.connections.Track(connection); tracked != nil {
		go s.openConnection(connection, tracked)
	}
}

// openConnection performs the handshake, and passes the connection to the request poller.
func (s *Server) openConnection(connection *poller.Conn, tracked *sockets.Connection) {
	var hello pb.Hello
	credential, isRelayRequest, err := s.receiveHello(connection, &hello)
	if err == nil && isRelayRequest {
		s.relayConnection(tracked, &hello, credential)
		return
	}
	var handshake *frontend.Handshake
	if err == nil {
		handshake = s.pipeline.AnswerHello(tracked, credential, &hello)
		err = s.sendHelloResponse(connection, handshake.Response)
	}
	if err != nil {
		tracked.Close()
		return
	}
	c := &streamHandler{server: s, connection: connection, tracked: tracked}
	c.openStream(handshake)
	if err := s.poller.Add(connection, c); err != nil {
		c.HandleClose(err)
	}
}

func (s *Server) receiveHello(
	connection *poller.Conn, hello *pb.Hello,
) (credential security.Credential, isRelayRequest bool, err error) {
	err = connection.SetDeadline(time.Now().Add(s.pipeline.Options.StallTimeout / 2))
	if err == nil {
		isRelayRequest, err = framing.ReadRequestMagic(connection)
	}
	var state *tls.ConnectionState
	if err == nil && s.tlsConfig != nil {
		state, err = connection.StartTLS(tls.Server, s.tlsConfig)
	}
	if err == nil {
		err = framing.ReadMessage(connection, framing.MaxHelloSize, hello)
	}
	if err != nil {
		return credential, false, err
	}
	var authorization string
	if hello.Token != "" {
		authorization = "Bearer " + hello.Token
	}
	return security.ParseCredential(authorization, state), isRelayRequest, nil
}

func (s *Server) sendHelloResponse(connection *poller.Conn, response *pb.ResponseBatch) error {
	_, err := connection.Write(framing.AppendFrame([]byte(framing.Magic), response))
	if response.Error != nil {
		s.pipeline.Reporter.RecordFailure(describeConnection(connection), response.Error)
		return response.Error
	}
	return err
}
