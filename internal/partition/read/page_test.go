package read

import (
	"bytes"
	"errors"
	"runtime"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestPagePayloadsOmitRemovedAndUnrequestedMessages(t *testing.T) {
	newCommit := func(firstIndex uint64, validCount uint32, letters string) format.Commit {
		return format.Commit{
			FirstIndex: firstIndex, MessageCount: validCount,
			Payload: payload.Append(nil, bytes.Split([]byte(letters), nil)),
		}
	}
	// X is trimmed, Y is replaced and Z is beyond the limit.
	collected := page{
		commits: []format.Commit{
			newCommit(0, 3, "Xab"), newCommit(3, 1, "cY"), newCommit(4, 2, "de"), newCommit(6, 2, "fZ"),
		},
	}
	payloads, err := collected.getPayloads(1, 7)
	if err != nil {
		t.Fatal(err)
	}
	messages, err := payload.DecodeAll(payloads)
	if joined := string(bytes.Join(messages, nil)); err != nil || joined != "abcdef" {
		t.Fatalf("the payloads hold %q (error %v), expected abcdef", joined, err)
	}
}

// refusingReservation has no memory.
type refusingReservation struct{}

var errNoMemory = errors.New("no memory")

func (refusingReservation) Reserve(int, int) error { return errNoMemory }

// newUnflushedView returns a session with commitCount unflushed commits of one message, in two memtables.
func newUnflushedView(commitCount uint64) *sessionView {
	view, key := &sessionView{}, session.NewKey("a")
	tables := []*session.Memtable{session.NewMemtable(0, nil), session.NewMemtable(0, nil)}
	for index := range commitCount {
		r := &session.Record{SessionID: []byte("a")}
		r.Head, r.MessageCount = session.Head{Version: index + 1, NextIndex: index + 1}, 1
		tables[2*index/commitCount].AddRecord(index+1, r, key)
	}
	for _, table := range slices.Backward(tables) {
		records, _ := table.FindChain(key)
		view.chains = append(view.chains, records)
	}
	return view
}

func TestUnreservedReadOfUnflushedSessionAllocatesLittle(t *testing.T) {
	const commitCount = 200_000
	view := newUnflushedView(commitCount)
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := view.collectCommits(backend.WithReadReservation(t.Context(), refusingReservation{}), "a", 0, commitCount)
	runtime.ReadMemStats(&after)
	if size := after.TotalAlloc - before.TotalAlloc; !errors.Is(err, errNoMemory) || size > commitCount {
		t.Errorf("the read has allocated %d bytes, and returned %v", size, err)
	}
}

func TestListOfUnflushedCommitsHasTheOldestOnes(t *testing.T) {
	const low, commitCount = 5, 2 * listedSize / messageOverhead
	view := newUnflushedView(commitCount)
	unflushed, _ := view.measureBufferedCommits("a", low, commitCount)
	commits, err := view.appendBufferedCommits(nil, "a", unflushed)
	if err != nil || len(commits) != listedSize/messageOverhead {
		t.Fatalf("the list has %d commits, with error %v; expected %d", len(commits), err, listedSize/messageOverhead)
	}
	for offset, commit := range commits {
		if commit.FirstIndex != uint64(low+offset) {
			t.Fatalf("commit %d starts at index %d, expected %d", offset, commit.FirstIndex, low+offset)
		}
	}
}

// limitedReservation refuses more than its value.
type limitedReservation int

func (r limitedReservation) Reserve(size, _ int) error {
	if size > int(r) {
		return errNoMemory
	}
	return nil
}

func TestListOfTinyCommitsIsReserved(t *testing.T) {
	const commitCount = 2 * listedSize / messageOverhead
	view := newUnflushedView(commitCount)
	unflushed, _ := view.measureBufferedCommits("a", 0, commitCount)
	commits, _ := view.appendBufferedCommits(nil, "a", unflushed)
	if count := view.countListedCommits(unflushed); count != len(commits) {
		t.Errorf("count = %d; expected %d", count, len(commits))
	}
	ctx := backend.WithReadReservation(t.Context(), limitedReservation(2*pageSize))
	if _, err := view.collectCommits(ctx, "a", 0, commitCount); !errors.Is(err, errNoMemory) {
		t.Errorf("error = %v; expected the refusal of the records", err)
	}
}
