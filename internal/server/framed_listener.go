package server

import (
	"cmp"
	"context"
	"crypto/tls"
	"net"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/backend"
	"github.com/qcommit/qcommit/internal/framing"
	"github.com/qcommit/qcommit/internal/poller"
	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// intake reads connections of the framed protocol on one goroutine. The requests of one pass over them
// reach the backend together, and so share one replication round.
type intake struct {
	poller  *poller.Poller
	backend backend.Backend
	// submissions holds those of the current pass.
	submissions []backend.Submission
}

func (s *Server) startIntakes(count int) (err error) {
	ctx, cancel := context.WithCancel(context.Background())
	s.stopIntakes = cancel
	for range count {
		i := &intake{backend: s.options.Backend}
		if i.poller, err = poller.New(poller.Options{FinishPass: i.finishPass}); err != nil {
			cancel()
			return err
		}
		s.intakes = append(s.intakes, i)
		go i.poller.Run(ctx)
	}
	return nil
}

func (i *intake) addSubmission(submission backend.Submission) {
	i.submissions = append(i.submissions, submission)
}

// finishPass leaves later requests in their sockets until the next round, where they wake no thread.
func (i *intake) finishPass() time.Duration {
	if len(i.submissions) == 0 {
		return 0
	}
	i.backend.Submit(slices.Clone(i.submissions)...)
	i.submissions = slices.Delete(i.submissions, 0, len(i.submissions))
	return i.backend.GetRoundInterval()
}

// acceptFramedConnection performs the handshake, and passes the connection to an intake.
func (s *Server) acceptFramedConnection(socket net.Conn) {
	connection, err := poller.NewConn(socket)
	if err != nil {
		s.options.Logger.Warn("cannot accept a client connection", "error", err)
		return
	}
	tracked := s.framedConnections.track(connection)
	if tracked == nil {
		return
	}
	credential, err := s.receiveHello(connection)
	if err != nil {
		tracked.Close()
		return
	}
	c := &framedConnection{connection: connection, tracked: tracked}
	c.intake = s.intakes[s.acceptedCount.Add(1)%uint64(len(s.intakes))]
	c.start(s, credential)
}

func (s *Server) receiveHello(connection *poller.Conn) (credential security.Credential, err error) {
	err = cmp.Or(connection.SetDeadline(time.Now().Add(s.options.StallTimeout/2)), framing.ReadMagic(connection))
	var state *tls.ConnectionState
	if err == nil && s.framedTLS != nil {
		state, err = connection.StartTLS(tls.Server, s.framedTLS)
	}
	var hello pb.Hello
	if err == nil {
		err = framing.ReadMessage(connection, framing.MaxHelloSize, &hello)
	}
	if err != nil {
		return credential, err
	}
	var authorization string
	if hello.Token != "" {
		authorization = "Bearer " + hello.Token
	}
	credential = security.ParseCredential(authorization, state)
	var welcome pb.ResponseBatch
	_, welcome.Error = s.options.Security.Authenticate(credential)
	if welcome.Error == nil && hello.RequestsRoutes {
		welcome.Routes = s.options.GetRoutes()
	}
	_, err = connection.Write(framing.AppendFrame([]byte(framing.Magic), &welcome))
	if welcome.Error != nil {
		s.metrics.countError(welcome.Error)
		return credential, welcome.Error
	}
	return credential, err
}
