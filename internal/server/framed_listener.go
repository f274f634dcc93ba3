package server

import (
	"context"
	"crypto/tls"
	"net"
	"time"

	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/network/poller"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// acceptFramedConnection is a portshare.DivertFunction that adds socket to the client connections.
func (s *Server) acceptFramedConnection(_ context.Context, socket net.Conn) {
	connection, err := poller.NewConn(socket)
	if err != nil {
		s.options.Logger.Warn("cannot accept a client connection", "error", err)
		return
	}
	if tracked := s.framedConnections.track(connection); tracked != nil {
		go s.openFramedConnection(connection, tracked)
	}
}

// openFramedConnection performs the handshake, and passes the connection to the request poller.
func (s *Server) openFramedConnection(connection *poller.Conn, tracked *trackedConnection) {
	var hello pb.Hello
	credential, isRelayRequest, err := s.receiveHello(connection, &hello)
	if err == nil && isRelayRequest {
		s.relayConnection(tracked, &hello, credential)
		return
	}
	handshakeTime := time.Now()
	var principal *security.Principal
	if err == nil {
		principal, err = s.answerHello(connection, &hello, credential)
	}
	if err != nil {
		tracked.Close()
		return
	}
	c := &framedConnection{connection: connection}
	c.openStream(s, s.newCaller(protocolStream, principal, tracked), credential)
	c.handshakeTime = handshakeTime
	c.applyHello(&hello, principal)
	if err := s.requestPoller.poller.Add(connection, c); err != nil {
		c.HandleClose(err)
	}
}

func (s *Server) receiveHello(
	connection *poller.Conn, hello *pb.Hello,
) (credential security.Credential, isRelayRequest bool, err error) {
	err = connection.SetDeadline(time.Now().Add(s.options.StallTimeout / 2))
	if err == nil {
		isRelayRequest, err = framing.ReadRequestMagic(connection)
	}
	var state *tls.ConnectionState
	if err == nil && s.framedTLS != nil {
		state, err = connection.StartTLS(tls.Server, s.framedTLS)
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

// answerHello checks the cluster before the token, because a client takes a refused token as final.
func (s *Server) answerHello(
	connection *poller.Conn, hello *pb.Hello, credential security.Credential,
) (principal *security.Principal, err error) {
	var helloResponse pb.ResponseBatch
	if clusterID := s.options.GetRoutes().GetClusterId(); hello.ClusterId != 0 && hello.ClusterId != clusterID {
		helloResponse.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the node belongs to cluster %016x, expected %016x", clusterID, hello.ClusterId)
	} else if address := s.options.Address; address != "" && address != hello.Address &&
		s.options.GetRoutes().HasAddress(hello.Address) {
		helloResponse.Error = pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE,
			"the connection for %s has reached another node; check the name resolution", hello.Address)
	} else {
		principal, helloResponse.Error = s.options.Security.Authenticate(credential)
	}
	if helloResponse.Error == nil && hello.RequestsRoutes {
		helloResponse.Routes = s.gateway.selectRoutes(hello.GatewaySeed)
	}
	_, err = connection.Write(framing.AppendFrame([]byte(framing.Magic), &helloResponse))
	if helloResponse.Error != nil {
		s.reportFailure(describeFramedConnection(connection), helloResponse.Error)
		return nil, helloResponse.Error
	}
	return principal, err
}
