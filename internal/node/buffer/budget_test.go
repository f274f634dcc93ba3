package buffer

import (
	"sync"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
)

func newTestBudget(writableBytes int64) *Budget {
	return NewBudget(Options{ResidentLimit: 1 << 30, Settings: &clustersettings.Current{}}, writableBytes)
}

// A tree that opens quickly updates the budget before the first SetDiskUsage.
func TestNewBudgetReportsNoFullDisk(t *testing.T) {
	b := newTestBudget(1 << 20)
	b.Update(0, 1)
	if isFull := b.TakeFullDiskFlag(); isFull || b.GetUsage().Level != (Level{}) {
		t.Errorf("TakeFullDiskFlag returned %t at %+v, expected false and an empty buffer", isFull, b.GetUsage())
	}
}

func TestIndexIsFullAtFourFifthsOfTheUsableDisk(t *testing.T) {
	const indexBytes = 4000
	for writableBytes, isFull := range map[int64]bool{indexBytes/4 - 1: true, indexBytes/4 + 1: false} {
		b := newTestBudget(0)
		b.SetDiskUsage(writableBytes, indexBytes)
		if b.GetUsage().IsIndexFull() != isFull {
			t.Errorf("IsIndexFull = %t for %d writable bytes, expected %t", !isFull, writableBytes, isFull)
		}
	}
}

func TestFullBufferAdmitsDeletesButFullDiskDoesNot(t *testing.T) {
	full := newTestBudget(0)
	full.Update(0, 1)
	if _, isAdmitted := full.Admit(0, Request{IsDelete: true}); isAdmitted {
		t.Error("a leader with a full disk admitted a delete")
	}
	for level, expected := range map[Level]bool{{Fill: FullFill}: true, full.GetUsage().Level: false} {
		request := Request{IsDelete: true, Quorum: DecodeLevel(EncodeLevel(level))}
		if _, isAdmitted := newTestBudget(1<<20).Admit(0, request); isAdmitted != expected {
			t.Errorf("Admit = %t beside a follower with %+v, expected %t", isAdmitted, level, expected)
		}
	}
}

func TestSeveralEventLoopsShareOneBudget(t *testing.T) {
	const loopCount, writeCount, size = 4, 1000, 100
	b := newTestBudget(1 << 30)
	var loops sync.WaitGroup
	for range loopCount {
		loops.Go(func() {
			for now := range time.Duration(writeCount) {
				if _, isAdmitted := b.Admit(now, Request{Size: size, ClientKey: uint64(now)}); isAdmitted {
					b.AddBytes(size, 0, true)
				}
				b.Update(now, 1)
			}
		})
	}
	loops.Wait()
	if actual := b.GetUsage().BufferedBytes; actual != loopCount*writeCount*size {
		t.Errorf("%d bytes are buffered, expected %d", actual, loopCount*writeCount*size)
	}
}
