package logstore

import (
	"errors"
	"flag"
	"fmt"
	"hash/crc32"
	"maps"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"go.etcd.io/raft/v3/raftpb"
)

var seedCount = flag.Uint64("seeds", 12, "number of seeds for the randomized tests")

// modelGroup is the expected state of a group.
type modelGroup struct {
	metadata   string
	term, vote uint64
	snapshot   *raftpb.Snapshot
	entries    []*raftpb.Entry
}

func (g modelGroup) getLastIndex() uint64 {
	return g.snapshot.GetMetadata().GetIndex() + uint64(len(g.entries))
}

// modelState is the expected state of a store. It shares only immutable data with its copies.
type modelState struct {
	sequence uint64
	metadata string
	groups   map[uint64]modelGroup
}

func (m modelState) describe() string {
	var text strings.Builder
	fmt.Fprintf(&text, "metadata %q\n", m.metadata)
	for _, id := range slices.Sorted(maps.Keys(m.groups)) {
		group := m.groups[id]
		metadata := group.snapshot.GetMetadata()
		fmt.Fprintf(&text, "group %d %q term %d vote %d snapshot %d/%d %v %q:",
			id, group.metadata, group.term, group.vote,
			metadata.GetIndex(), metadata.GetTerm(), metadata.GetConfState().GetVoters(), group.snapshot.GetData())
		for _, entry := range group.entries {
			fmt.Fprintf(&text, " %d/%d/%d/%08x", entry.GetIndex(), entry.GetTerm(), entry.GetType(),
				crc32.ChecksumIEEE(entry.Data))
		}
		text.WriteByte('\n')
	}
	return text.String()
}

func readState(store *Store) (modelState, error) {
	state := modelState{metadata: string(store.GetMetadata("key")), groups: map[uint64]modelGroup{}}
	for _, group := range store.Groups() {
		hardState, _, stateErr := group.InitialState()
		snapshot, snapshotErr := group.Snapshot()
		firstIndex, _ := group.FirstIndex()
		lastIndex, _ := group.LastIndex()
		entries, entriesErr := group.Entries(firstIndex, lastIndex+1, math.MaxUint64)
		if err := errors.Join(stateErr, snapshotErr, entriesErr); err != nil {
			return state, err
		}
		state.groups[group.ID()] = modelGroup{
			metadata: string(group.Metadata()), term: hardState.GetTerm(), vote: hardState.GetVote(),
			snapshot: snapshot, entries: entries,
		}
	}
	return state, nil
}

// workload applies random mutations to the store and to a history of model states.
type workload struct {
	*harness
	random   *rand.Rand
	history  []modelState // history[0] is known to be durable
	lastTerm uint64       // never reused, so index and term identify an entry
	bootID   uint64
	observed uint64 // the synced sequence of bootID
}

func newWorkload(h *harness, seed uint64) *workload {
	h.options.EraseInterval, h.options.CacheSize = time.Second, 16<<10
	return &workload{
		harness: h, random: rand.New(rand.NewPCG(seed, 1)), history: []modelState{{groups: map[uint64]modelGroup{}}},
	}
}

func (w *workload) runSteps(count int) {
	for ; count > 0 && w.failure == nil; count-- {
		state := w.history[len(w.history)-1]
		state.groups = maps.Clone(state.groups)
		w.mutateState(&state)
		state.sequence = w.store.lastSequence
		w.history = append(w.history, state)
		if w.random.IntN(3) > 0 {
			w.store.Submit()
			w.advanceTime(time.Duration(w.random.IntN(1500)) * time.Microsecond)
		}
		if w.random.IntN(8) == 0 {
			w.store.Maintain()
			w.advanceTime(time.Duration(w.random.IntN(2)) * maintainInterval)
		}
		if w.random.IntN(16) == 0 {
			actual, err := readState(w.store)
			if w.failure == nil && (err != nil || actual.describe() != state.describe()) {
				w.Fatalf("live state (error %v):\n%sexpected:\n%s", err, actual.describe(), state.describe())
			}
		}
	}
}

func (w *workload) mutateState(state *modelState) {
	id, choice := w.random.Uint64N(3), w.random.IntN(100)
	expected, exists := state.groups[id]
	group, text := w.store.groups[id], fmt.Sprint("value ", w.random.Uint32())
	switch snapshotIndex := expected.snapshot.GetMetadata().GetIndex(); {
	case !exists || choice < 2:
		w.lastTerm++
		expected = modelGroup{
			metadata: text, term: w.lastTerm, snapshot: newSnapshot(w.random.Uint64N(5), w.lastTerm, text),
		}
		expected.entries = w.generateEntries(id, expected)
		w.store.CreateGroup(id, GroupState{
			Metadata: []byte(text), Snapshot: expected.snapshot, HardState: &raftpb.HardState{Term: new(expected.term)},
			Entries: expected.entries,
		})
	case choice < 4:
		group.Delete()
		delete(state.groups, id)
		return
	case choice < 8:
		state.metadata = text
		w.store.SetMetadata("key", []byte(text))
	case choice < 12:
		expected.metadata = text
		group.SetMetadata([]byte(text))
	case choice < 14:
		w.lastTerm++
		expected.term = w.lastTerm
		expected.entries = nil
		expected.snapshot = newSnapshot(snapshotIndex+w.random.Uint64N(9), w.lastTerm, text)
		group.InstallSnapshot(expected.snapshot, &raftpb.HardState{Term: new(expected.term), Vote: new(expected.vote)})
	case choice < 24 && id > 0: // group 0 is stuck, so its entries are copied forward
		count := w.random.IntN(len(expected.entries) + 1)
		term, _ := group.Term(snapshotIndex + uint64(count))
		expected.snapshot, expected.entries = newSnapshot(snapshotIndex+uint64(count), term,
			text), expected.entries[count:]
		group.Checkpoint(expected.snapshot)
	default:
		if choice < 34 {
			w.lastTerm++
			expected.term, expected.vote = w.lastTerm, w.random.Uint64N(4)
			expected.entries = expected.entries[:max(0, len(expected.entries)-w.random.IntN(4))]
		}
		entries := w.generateEntries(id, expected)
		expected.entries = slices.Concat(expected.entries, entries)
		group.Append(&raftpb.HardState{Term: new(expected.term), Vote: new(expected.vote)}, entries)
		group.SetApplied(expected.getLastIndex(), choice%2 == 0)
	}
	state.groups[id] = expected
}

func (w *workload) generateEntries(id uint64, group modelGroup) (entries []*raftpb.Entry) {
	for offset := range 1 + w.random.Uint64N(3) {
		index := group.getLastIndex() + 1 + offset
		// The size depends only on index and term, because a crash can make the workload repeat them.
		size := []int{0, 40, 900, 4000, 4000, 9001, 200, 3*testSegmentSize/2 + 1}[(index*31+group.term)%23%8]
		entries = append(entries, newEntry(id, index, group.term, size))
	}
	return entries
}

// recoverStore opens the store and checks that it holds a prefix of the history that includes every
// synced mutation. It returns an error only from Open or from a read.
func (w *workload) recoverStore() error {
	if w.store != nil {
		w.bootID, w.observed = w.store.BootID(), w.store.SyncedSequence()
		for len(w.history) > 1 && w.history[1].sequence <= w.observed {
			w.history = w.history[1:]
		}
	}
	if err := w.tryOpen(); err != nil {
		return err
	}
	actual, err := readState(w.store)
	if err != nil {
		w.store = nil
		return err
	}
	if w.bootID != 0 && !w.store.ContainsPosition(w.bootID, w.observed) {
		w.Fatalf("the boot history lacks synced sequence %d", w.observed)
	}
	description := actual.describe()
	if !slices.ContainsFunc(w.history, func(state modelState) bool { return state.describe() == description }) {
		w.Fatalf("recovered state:\n%sexpected this or one of %d later states:\n%s",
			description, len(w.history)-1, w.history[0].describe())
	}
	w.history = []modelState{actual}
	return nil
}

func (w *workload) requireRecovery() {
	w.Helper()
	if err := w.recoverStore(); err != nil {
		w.Fatal(err)
	}
}

func TestFaultAtEveryOperation(t *testing.T) {
	for name, injectFault := range map[string]func(w *workload, n int){
		"crash": func(w *workload, n int) { w.device.CrashAtOperation(n) },
		"EIO":   func(w *workload, n int) { w.device.FailOperation(n, syscall.EIO) },
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			for n, isReached := 1, true; isReached; n++ {
				runSimulation(t, 1, func(h *harness) {
					w := newWorkload(h, 1)
					injectFault(w, n)
					for boot := 0; boot < 2 && w.recoverStore() == nil; boot++ {
						w.runSteps(40)
						if w.failure != nil {
							break
						}
					}
					isReached = w.device.GetOperationCount() >= n
					if !isReached {
						t.Logf("%d operations", n)
						return
					}
					w.device.Crash()
					w.requireRecovery()
					w.runSteps(5)
					w.device.Crash()
					w.requireRecovery()
				})
			}
		})
	}
}

func TestRepeatedCrashesKeepPrefix(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(h *harness) {
				w := newWorkload(h, seed)
				for range 12 {
					w.device.CrashAtOperation(w.random.IntN(2) * w.random.IntN(300))
					if err := w.recoverStore(); errors.Is(err, ErrCorrupt) {
						t.Fatal(err)
					} else if err == nil {
						w.runSteps(w.random.IntN(80))
					}
					if w.random.IntN(3) > 0 { // otherwise only the process is killed
						w.device.Crash()
					}
				}
				w.device.CrashAtOperation(0)
				w.requireRecovery()
			})
		})
	}
}

func TestCrashesOnFullDiskKeepPrefix(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			runSimulation(t, seed, func(h *harness) {
				w := newWorkload(h, seed)
				for range 6 {
					w.device.SetCapacity(0)
					w.requireRecovery()
					w.runSteps(w.random.IntN(30))
					w.device.SetCapacity(w.device.GetUsedBytes() + w.random.Int64N(64<<10))
					w.runSteps(w.random.IntN(60))
					w.device.Crash()
				}
			})
		})
	}
}

// TestBitFlipNeverGivesWrongState flips a bit in stored data after a clean shutdown.
func TestBitFlipNeverGivesWrongState(t *testing.T) {
	t.Parallel()
	corruptCount, intactCount := 0, 0
	for seed := range *seedCount / 6 {
		runSimulation(t, seed, func(h *harness) {
			w := newWorkload(h, seed)
			w.requireRecovery()
			w.runSteps(100)
			w.closeStore()
			original, expected := w.device, w.history[len(w.history)-1].describe()
			names := original.ListFiles()
			for range 60 {
				w.device = original.Clone()
				blockBits := uint64([]int{96 * 8, 4096 * 8}[w.random.IntN(2)]) // half of the flips aim at a header
				if err := w.device.FlipBit(names[w.random.IntN(len(names))],
					w.random.Uint64N(64)*4096*8+w.random.Uint64N(blockBits)); err != nil {
					t.Fatal(err)
				}
				if err := w.tryOpen(); errors.Is(err, ErrCorrupt) {
					corruptCount++
				} else if err != nil {
					t.Fatal(err)
				} else if actual, err := readState(w.store); err != nil || actual.describe() != expected {
					t.Fatalf("seed %d: state (error %v):\n%sexpected:\n%s", seed, err, actual.describe(), expected)
				} else {
					intactCount++
				}
			}
		})
	}
	if corruptCount == 0 || intactCount == 0 {
		t.Fatalf("%d flips were reported and %d were harmless, expected some of each", corruptCount, intactCount)
	}
}
