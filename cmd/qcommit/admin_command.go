package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/connectivity"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// adminConnectTimeout is how long a command waits for one endpoint before it tries the next.
const adminConnectTimeout = 3 * time.Second

// errUnreachable is wrapped by the error of callAdmin when the request reached no node.
var errUnreachable = errors.New("no endpoint is reachable")

// callAdmin sends request to the first of the endpoints that accepts a connection. method is a
// method expression of pb.AdminClient. A positive flags.requestTimeout bounds the call.
func callAdmin[Request, Response any](
	ctx context.Context, flags *connectionFlags,
	method func(pb.AdminClient, context.Context, Request, ...grpc.CallOption) (Response, error), request Request,
) (response Response, err error) {
	if flags.requestTimeout > 0 {
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(ctx, flags.requestTimeout)
		defer cancel()
	}
	failure := "--endpoints is empty"
	for _, address := range flags.endpoints {
		connection, err := flags.dial(address)
		if err != nil {
			return response, err
		}
		var trailer metadata.MD // Every error response of a node has at least the content type in it.
		state := waitForConnection(ctx, connection)
		if state == connectivity.Connecting {
			err = status.Errorf(codes.Unavailable, "no answer within %s", adminConnectTimeout)
		} else {
			// On a failed connection, the call returns the cause at once.
			response, err = method(pb.NewAdminClient(connection), ctx, request, grpc.Trailer(&trailer))
		}
		connection.Close()
		switch {
		case err == nil:
			return response, nil
		case state == connectivity.Ready && status.Code(err) == codes.DeadlineExceeded:
			return response, fmt.Errorf("%s did not answer within --request-timeout %v, and may have executed the "+
				"request: %s", address, flags.requestTimeout, status.Convert(err).Message())
		case state == connectivity.Ready && status.Code(err) == codes.Unavailable && len(trailer) == 0:
			return response, fmt.Errorf("the connection to %s has failed, and the node may have executed the "+
				"request: %s", address, status.Convert(err).Message())
		case status.Code(err) == codes.Unimplemented:
			return response, fmt.Errorf("node %s runs a release without this command; upgrade every node first",
				address)
		case state == connectivity.Ready || ctx.Err() != nil:
			return response, errors.New(status.Convert(err).Message())
		}
		failure = address + ": " + status.Convert(err).Message()
	}
	return response, flags.addTLSHint(fmt.Errorf("%w; %s", errUnreachable, failure))
}

// waitForConnection returns Ready, TransientFailure, or Connecting after adminConnectTimeout.
func waitForConnection(ctx context.Context, connection *grpc.ClientConn) connectivity.State {
	ctx, cancel := context.WithTimeout(ctx, adminConnectTimeout)
	defer cancel()
	connection.Connect()
	for {
		state := connection.GetState()
		if state == connectivity.Ready || state == connectivity.TransientFailure {
			return state
		}
		if !connection.WaitForStateChange(ctx, state) {
			return connectivity.Connecting
		}
	}
}

// printMessage prints message with --json, in the form of GET /v1/status, and otherwise calls printText.
func (f *clientFlags) printMessage(output io.Writer, message proto.Message, printText func()) error {
	if !f.isJSON {
		printText()
		return nil
	}
	return cli.PrintJSON(output, messagetext.ConvertProtobuf(message))
}
