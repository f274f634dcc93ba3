package server

import "github.com/qcommit/qcommit/internal/security"

// unreadInputCapacity bounds what gRPC can buffer for the calls of Sessions.Stream whose receivers wait.
const unreadInputCapacity = 1024 * streamWindowSize

// serveStream serves one call of Sessions.Stream. A new goroutine receives, and the call's handler sends.
func (s *Server) serveStream(call *grpcCall, principal *security.Principal) error {
	wakeSender := make(chan struct{}, 1)
	origin := s.newCaller(protocolStream, principal, call.connection.trackedConnection)
	st := s.newStream(call.Context(), origin, call.credential, func(bool) { signal(wakeSender) })
	defer st.finishAtShutdown()()
	defer st.outbox.close()
	st.outbox.reserveInput = func() (grant, error) {
		window, isAdmitted := s.unreadInput.tryAcquire(origin.getConnectionKey(), streamWindowSize)
		if !isAdmitted {
			return grant{}, s.unreadInput.refusal
		}
		return window, nil
	}
	go func() {
		st.endInput(receiveBatches(call, st))
		discardInput(call)
	}()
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

// discardInput returns at the end of call. gRPC would otherwise buffer input while the last responses are pending.
func discardInput(call *grpcCall) {
	for {
		data, err := call.reader.Read(headSize)
		if err != nil {
			return
		}
		data.Free()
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
