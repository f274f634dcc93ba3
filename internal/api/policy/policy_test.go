package policy

import (
	"fmt"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/tenanttable"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func applyChanges(t testing.TB, table *tenanttable.Table, requests ...*pb.SetPolicyRequest) *tenanttable.Table {
	var changes []tenanttable.Change
	for _, request := range requests {
		_, added, err := PrepareChange(table, request)
		if err != nil {
			t.Fatal(err)
		}
		changes = append(changes, added...)
	}
	table, err := table.ApplyBatches(tenanttable.NewBatch(table.GetVersion(), table.GetVersion()+1, changes))
	if err != nil {
		t.Fatal(err)
	}
	return table
}

func TestChangeKeepsAbsentFields(t *testing.T) {
	table := applyChanges(t, tenanttable.GetEmptyTable(), &pb.SetPolicyRequest{
		Prefix: "a/", Hold: new(true), RetentionMs: new(uint64(1500)), MaxCommitsPerS: new(uint64(7)),
	})
	table = applyChanges(t, table, &pb.SetPolicyRequest{Prefix: "a/", MaxBytes: new(uint64(5)), ReadOnly: new(true)})
	expected := Policy{"a/", 1500 * time.Millisecond, true, true, 5, 7}
	if stored := FindPolicy(table, "a/"); stored != expected {
		t.Fatalf("the policy is %+v, expected %+v", stored, expected)
	}
	zero := new(uint64)
	table = applyChanges(t, table, &pb.SetPolicyRequest{
		Prefix: "a/", Hold: new(false), ReadOnly: new(false), RetentionMs: zero, MaxBytes: zero, MaxCommitsPerS: zero,
	})
	if value := table.GetValue(tenanttable.KindPolicy, "a/"); value != "" {
		t.Fatalf("a policy without restrictions is stored as %q, expected no key", value)
	}
}

func TestDelayedChangeConflictsAfterRemovalOfPolicy(t *testing.T) {
	table := tenanttable.GetEmptyTable()
	delayed := &pb.SetPolicyRequest{
		Prefix: "a/", RetentionMs: new(uint64(1000)),
		ExpectedRevision: new(DescribePolicy(table, FindPolicy(table, "a/")).Revision),
	}
	table = applyChanges(t, table, delayed)
	table = applyChanges(t, table, &pb.SetPolicyRequest{Prefix: "a/", RetentionMs: new(uint64)})
	_, _, err := PrepareChange(table, delayed)
	if backend.ConvertError(err).GetCode() != pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT {
		t.Fatalf("the delayed change returned %v, expected version_conflict", err)
	}
}

func TestOverlappingHoldIsFoundInBothDirections(t *testing.T) {
	table := applyChanges(t, tenanttable.GetEmptyTable(), &pb.SetPolicyRequest{Prefix: "a/b/", Hold: new(true)},
		&pb.SetPolicyRequest{Prefix: "a/", ReadOnly: new(true)},
		&pb.SetPolicyRequest{Prefix: "a/b/c", Hold: new(false)})
	for prefix, expected := range map[string]bool{"a": true, "a/b/": true, "a/b/c/d": true, "a/a": false, "b": false} {
		if _, isFound := FindOverlappingHold(table, prefix); isFound != expected {
			t.Errorf("a hold overlaps %q: %t, expected %t", prefix, isFound, expected)
		}
	}
}

func TestScanIntervalIsAtMostQuarterOfRetention(t *testing.T) {
	for retention := time.Second; retention < 1000*time.Hour; retention += retention / 7 {
		expected := min(retention/4, time.Hour)
		if interval := GetScanInterval(GetScanClass(retention)); interval > expected || interval <= expected/2 {
			t.Errorf("the scan interval for %s is %s, expected half of %s up to that", retention, interval, expected)
		}
	}
}

func BenchmarkAppendMatches(b *testing.B) {
	requests := make([]*pb.SetPolicyRequest, 100_000)
	sessionIDs := make([]string, len(requests))
	for index := range requests {
		requests[index] = &pb.SetPolicyRequest{Prefix: fmt.Sprintf("tenant-%d/", index), MaxBytes: new(uint64(1))}
		sessionIDs[index] = requests[index].Prefix + "chat-1"
	}
	table, matches := applyChanges(b, tenanttable.GetEmptyTable(), requests...), make([]Policy, 0, 8)
	for index := 0; b.Loop(); index++ {
		AppendMatches(matches, table, sessionIDs[index*7919%len(sessionIDs)])
	}
}
