package server

import (
	"context"
	"net"

	"github.com/qcommit/qcommit/internal/security"
	"github.com/qcommit/qcommit/internal/server/httpapi"
)

func (s *Server) newHTTPServer() *httpapi.Server {
	return httpapi.New(httpExecutor{s}, httpapi.Options{
		Limits: httpapi.Limits{
			TransferChunkSize: transferChunkSize, StallTimeout: s.options.StallTimeout, IdleTimeout: idleTimeout,
			MaxHeaderSize: maxHeaderSize, HeadSize: headSize, SmallBodySize: smallSizeLimit,
		},
		HasOldReleasePeer: s.options.HasOldReleasePeer,
		GetReadiness:      s.getReadiness, GetStatus: s.options.GetStatus, Gatherer: s.options.Gatherer,
		FaultHandler: s.options.FaultHandler, Security: s.options.Security, Logger: s.options.Logger,
	})
}

// httpExecutor implements httpapi.Executor for the members of Server.httpConnections.
type httpExecutor struct{ server *Server }

func (e httpExecutor) CountRequests(connection net.Conn, delta int32) {
	connection.(*trackedConnection).requestCount.Add(delta)
}

func (e httpExecutor) StartCall(connection net.Conn, principal *security.Principal) httpapi.Call {
	origin := e.server.newCaller(protocolHTTP, principal, connection.(*trackedConnection))
	return &httpCall{server: e.server, principal: principal, response: reservation{caller: origin}}
}

func (e httpExecutor) ReportFailure(principal *security.Principal, address, path string, err error) {
	e.server.reportFailure(callReport{principal, address, protocolHTTP, path}, err)
}

// httpCall implements httpapi.Call.
type httpCall struct {
	server    *Server
	principal *security.Principal
	request   requestBuffer
	response  reservation
}

func (c *httpCall) ReceiveBody(ctx context.Context, body httpapi.Body) ([]byte, error) {
	buffer, err := c.response.caller.receiveBody(ctx, bodySource{
		head: body.Head, rest: body.Rest, size: body.MaxSize, bufferedSize: len(body.Head),
		setReadDeadline: body.SetReadDeadline,
	})
	if err != nil {
		return nil, err
	}
	c.request = buffer
	c.response.caller.requestMemory = &c.request.memory
	return *buffer.data, nil
}

func (c *httpCall) ReleaseRequestBuffer() { c.request.release() }

func (c *httpCall) Execute(ctx context.Context, request message) (message, error) {
	return c.server.execute(ctx, c.principal, request, &c.response)
}

func (c *httpCall) ReleaseResponse() { c.response.release() }

func (c *httpCall) GetOutput() httpapi.TransferTracker { return &c.response.caller.tracked.output }
