package grpc

import (
	"context"

	"github.com/qcommit/qcommit/internal/frontend"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/security"
)

// serveStream serves one call of Sessions.Stream. A new goroutine receives, and the call's handler sends.
func (s *Server) serveStream(call *serverCall, _ *security.Principal) error {
	handshake := s.pipeline.AnswerHello(call.connection.Connection, call.credential, nil)
	if err := handshake.Response.Error; err != nil {
		return err
	}
	wakeSender := s.pipeline.Options.Runtime.NewSignal()
	stream := handshake.OpenStream(frontend.StreamOptions{
		WakeSender: wakeSender.Notify, UnreadInputSize: streamWindowSize,
	})
	defer stream.Close()
	go func() {
		stream.EndInput(receiveBatches(call, stream))
		discardInput(call)
	}()
	for {
		for batch := stream.TakeBatch(); batch != nil; batch = stream.TakeBatch() {
			err := call.send(batch)
			stream.ReleaseBatch()
			if err != nil {
				return err
			}
		}
		if isFinished, err := stream.GetFinalError(); isFinished {
			return err
		}
		if !wakeSender.Wait(call.Context(), sched.NoTimeout) {
			return call.Context().Err()
		}
	}
}

// discardInput returns at the end of call. gRPC would otherwise buffer input while the last responses are pending.
func discardInput(call *serverCall) {
	for {
		data, err := call.reader.Read(sockets.HeadSize)
		if err != nil {
			return
		}
		data.Free()
	}
}

func receiveBatches(call *serverCall, stream *frontend.Stream) error {
	for {
		size, head, err := call.receiveHead()
		if err == nil {
			err = stream.ReceiveBatch(0, func(context.Context) (frontend.Buffer, error) {
				return call.receiveRest(&stream.Caller, size, head)
			})
		}
		if err != nil {
			return err
		}
	}
}
