package main

import (
	"context"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
)

// runWithUnresponsiveNode returns the error of a command whose requests only call onRequest.
func runWithUnresponsiveNode(t *testing.T, onRequest func(*grpc.Server), arguments ...string) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	ctx, cancel := context.WithCancel(t.Context())
	timer := time.AfterFunc(25*time.Second, cancel)
	defer timer.Stop()
	var server *grpc.Server
	server = grpc.NewServer(grpc.UnknownServiceHandler(func(any, grpc.ServerStream) error {
		onRequest(server)
		<-ctx.Done()
		return nil
	}))
	defer server.Stop()
	defer cancel()
	go func() { _ = server.Serve(listener) }()
	root, address := newRootCommand(), listener.Addr().String()
	root.SetArgs(append(arguments, "--endpoints", strings.Join([]string{address, address, address}, ",")))
	root.SetOut(io.Discard)
	root.SetErr(io.Discard)
	err = root.ExecuteContext(ctx)
	if err == nil || ctx.Err() != nil {
		t.Fatalf("%v returned %v, expected an error before its cancellation", arguments, err)
	}
	return err
}

func TestAdminCommandsReportTimeoutAndLostConnection(t *testing.T) {
	for _, command := range []string{"split 0", "decommission node", "init", "recover node", "recover --from-bucket"} {
		t.Run(command, func(t *testing.T) {
			arguments := strings.Fields(command + " --request-timeout=200ms")
			err := runWithUnresponsiveNode(t, func(*grpc.Server) {}, arguments...)
			if !strings.Contains(err.Error(), "answer within") {
				t.Errorf("the error is %q, expected a timeout", err)
			}
			err = runWithUnresponsiveNode(t, func(server *grpc.Server) { go server.Stop() }, strings.Fields(command)...)
			if !strings.Contains(err.Error(), "may have executed the request") {
				t.Errorf("the error is %q, expected an unknown outcome", err)
			}
		})
	}
}

func TestAdminCommandPrintsOnlyTheMessageOfARefusal(t *testing.T) {
	err := runWithAdminServer(t, failingSettingsAdmin{code: codes.Unavailable}, "settings", "set", "--dedup-window=2m")
	if err == nil || !strings.HasPrefix(err.Error(), "injected failure") {
		t.Errorf("the error is %v, expected the node's message", err)
	}
}
