package server

import "github.com/qcommit/qcommit/internal/security"

// serveStream serves one call of Sessions.Stream. A new goroutine receives, and the call's handler sends.
func (s *Server) serveStream(call *grpcCall, principal *security.Principal) error {
	wakeSender := make(chan struct{}, 1)
	origin := s.newCaller(protocolStream, principal, call.connection)
	st := s.newStream(call.Context(), origin, call.credential, func(bool) { signal(wakeSender) })
	defer st.finishAtShutdown()()
	defer st.outbox.close()
	go func() { st.endInput(receiveBatches(call, st)) }()
	for {
		for st.outbox.takeBatch() {
			err := call.send(&st.outbox.batch)
			st.outbox.releaseBatch()
			if err != nil {
				return err
			}
		}
		if isFinished, err := st.outbox.getFinalError(); isFinished {
			return err
		}
		select {
		case <-wakeSender:
		case <-call.Context().Done():
			return call.Context().Err()
		}
	}
}

func receiveBatches(call *grpcCall, st *stream) error {
	for {
		size, head, err := call.receiveHead()
		if err == nil {
			err = st.receiveBatch(func() (requestBuffer, error) {
				return call.receiveRest(st.caller, size, head)
			})
		}
		if err != nil {
			return err
		}
	}
}
