package main

import (
	"bytes"
	"context"
	"path/filepath"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func TestCursorFileIsSavedBeforeTheFirstMessage(t *testing.T) {
	cluster := fakecluster.Start(t, 1)
	cluster.IgnoreSubscriptions() // A long poll shows that the command has processed every page.
	t.Setenv("QCOMMIT_ENDPOINTS", strings.Join(cluster.Addresses, ","))
	// runUntilLongPoll interrupts a command once it waits for messages.
	runUntilLongPoll := func(arguments ...string) string {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		cluster.SetInterceptor(func(_ int, request *pb.Request, execute func() *pb.Response) *pb.Response {
			if request.Read.GetWaitMs() > 0 {
				cancel()
			}
			return execute()
		})
		var output bytes.Buffer
		root := newRootCommand()
		root.SetArgs(arguments)
		root.SetOut(&output)
		if err := root.ExecuteContext(ctx); err != nil {
			t.Fatal(err)
		}
		return output.String()
	}
	runUntilLongPoll("commit", "existing", "old")
	for _, id := range []string{"existing", "missing"} {
		arguments := []string{"watch", id, "--last-count", "0", "--cursor-file", filepath.Join(t.TempDir(), "cursor")}
		runUntilLongPoll(arguments...)
		runUntilLongPoll("commit", id, "new")
		if actual := runUntilLongPoll(arguments...); actual != "new\n" {
			t.Errorf("session %q: output = %q; expected the message between the two runs", id, actual)
		}
	}
}
