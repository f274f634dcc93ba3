package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (f *fixture) getErasureStatus() *pb.ClusterStatus {
	f.t.Helper()
	status, err := f.Nodes[0].GetStatus(f.ctx)
	requireNoError(f.t, err)
	return status
}

// requireErasure waits for a status without a pending erasure, and requires that it is true of markers.
func (f *fixture) requireErasure(markers ...string) {
	f.t.Helper()
	waitUntil(f.ctx, f.t, func() error {
		if ageMs := f.getErasureStatus().Total.OldestPendingErasureAgeMs; ageMs > 0 {
			return fmt.Errorf("an erasure has been pending for %d ms", ageMs)
		}
		return nil
	})
	if paths := f.findFiles(markers...); len(paths) > 0 {
		f.t.Fatalf("the status has no pending erasure, but removed bytes remain in %v", paths)
	}
}

func TestErasureCoversSessionIDAndIsPendingUntilComplete(t *testing.T) {
	f := startFixture(t, "--erase-deadline=10s")
	sessionID, message := fmt.Sprintf("%x", newRandomText(40)), newRandomText(500)
	f.commitMessages(sessionID, message)
	f.flushAll()
	if len(f.findFiles(sessionID)) == 0 {
		t.Fatal("the scan does not find the session ID before its removal")
	}
	f.deleteSession(sessionID)
	f.requireErasure(sessionID, message)
}

func TestDecommissionErasesDiskOrKeepsErasurePending(t *testing.T) {
	f := startFixture(t, "--erase-deadline=5s")
	sessionID, message := fmt.Sprintf("%x", newRandomText(40)), newRandomText(500)
	f.commitMessages(sessionID, message)
	f.flushAll()
	running, stopped := f.Nodes[1], f.Nodes[2]
	decommission := func(node *devcluster.Node, flags ...string) string {
		arguments := []string{"decommission", node.GRPCAddress, "--endpoints", f.Nodes[0].GRPCAddress}
		output, err := f.RunCommand(f.ctx, append(arguments, flags...)...)
		requireNoError(t, err)
		return string(output)
	}
	for range 2 {
		_, err := f.AddNode(f.ctx)
		requireNoError(t, err)
	}
	decommission(running)
	running.Kill()
	stopped.Kill()
	if output := decommission(stopped); !strings.Contains(output, "--disk-destroyed") {
		t.Fatalf("the output is %q, expected the next step for the unerased disk", output)
	}
	f.deleteSession(sessionID)
	waitUntil(f.ctx, t, func() error {
		problems := f.getErasureStatus().Problems
		for _, problem := range problems {
			if problem.Code == "disk_erasure_overdue" && strings.Contains(problem.Message, stopped.GRPCAddress) {
				return nil
			}
		}
		return fmt.Errorf("the problems are %v", problems)
	})
	requireNoError(t, stopped.RemoveData())
	decommission(stopped, "--disk-destroyed")
	f.requireErasure(sessionID, message)
}
