package replication

import (
	"encoding/binary"
	"fmt"
	"testing"
	"time"

	"go.etcd.io/raft/v3"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

func (f *fixture) addBarrier(b *barriers, name string) {
	b.waiting = append(b.waiting, func(isConfirmed bool) {
		f.calls = append(f.calls, fmt.Sprint(name, " ", isConfirmed))
	})
}

func TestOnlyALaterProposalConfirmsABarrier(t *testing.T) {
	f, b := &fixture{}, &barriers{}
	f.addBarrier(b, "first")
	b.attach(11)
	f.addBarrier(b, "second")
	b.release(10)
	f.requireCalls(t)
	b.release(11)
	f.requireCalls(t, "first true")

	b.tick(time.Hour)
	b.tick(time.Hour + timeouts.Barrier - 1)
	f.requireCalls(t)
	b.tick(time.Hour + timeouts.Barrier)
	f.requireCalls(t, "second false")
}

func TestOnlyItsOwnReadIndexConfirmsABarrier(t *testing.T) {
	f, b := &fixture{}, &barriers{readID: 2}
	f.addBarrier(b, "read")
	b.reading, b.waiting = barrierBatch{10, b.waiting}, nil
	b.handleReadStates([]raft.ReadState{{RequestCtx: binary.LittleEndian.AppendUint64(nil, 1)}})
	b.release(10)
	f.requireCalls(t)
	b.handleReadStates([]raft.ReadState{{RequestCtx: binary.LittleEndian.AppendUint64(nil, 2)}})
	b.release(10)
	f.requireCalls(t, "read true")
}
