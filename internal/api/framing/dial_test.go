package framing

import (
	"context"
	"net"
	"testing"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestDialTriesEveryIPAddressAndDoesNotLimitTheLookup(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	defer listener.Close()
	go func() {
		refusal := pb.NewError(pb.ErrorCode_ERROR_CODE_UNAVAILABLE, "another node")
		for _, helloResponse := range []*pb.ResponseBatch{nil, {Error: refusal}, {}} {
			socket, err := listener.Accept()
			if err != nil {
				return
			}
			context.AfterFunc(t.Context(), func() { socket.Close() })
			if helloResponse != nil {
				_, _ = socket.Write(AppendFrame([]byte(Magic), helloResponse))
			}
		}
	}()
	defer func() { lookupHost = net.DefaultResolver.LookupHost }()
	lookupHost = func(ctx context.Context, _ string) ([]string, error) {
		if deadline, hasDeadline := ctx.Deadline(); hasDeadline {
			t.Errorf("the lookup has the deadline %v, expected none", deadline)
		}
		return []string{"127.0.0.1", "127.0.0.1", "127.0.0.1"}, nil
	}
	socket, _, err := Dial(t.Context(), listener.Addr().String(), nil, &pb.Hello{})
	if err != nil {
		t.Fatal(err)
	}
	socket.Close()
}
