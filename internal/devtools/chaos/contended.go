package chaos

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	contendedPrefix = "chaos/"
	workerCount     = 8 + turnWorkerCount
	// Each epoch has new sessions, which bounds the history that one search covers.
	epochDuration      = 10 * time.Second
	sessionsPerEpoch   = 4
	exporterCount      = 3
	meanExportInterval = time.Second
	// exportClient is the client number of exports in the history.
	exportClient = workerCount
)

// contendedLoad runs workers that share a few sessions, and exports the bucket meanwhile.
type contendedLoad struct {
	startTime time.Time
	seed      uint64
	store     objstore.Store
	workers   []*worker

	exportCount, exportErrorCount atomic.Int64

	mutex      sync.Mutex // guards operations while the load runs
	operations []history.Operation
}

func newContendedLoad(endpoints []string, store objstore.Store, seed uint64) (*contendedLoad, error) {
	load := &contendedLoad{startTime: time.Now(), seed: seed, store: store}
	for index := range workerCount {
		connection, err := client.New(client.Options{Endpoints: endpoints})
		if err != nil {
			load.closeClients()
			return nil, err
		}
		load.workers = append(load.workers, &worker{
			load: load, index: index, client: connection, random: rand.New(rand.NewPCG(seed, uint64(index)+1)),
		})
	}
	return load, nil
}

func (l *contendedLoad) closeClients() {
	for _, worker := range l.workers {
		worker.client.Close()
	}
}

// beginCall returns a function that returns the call, ending at that time.
func (l *contendedLoad) beginCall(clientIndex int) func() history.Call {
	getTime := func() int64 { return l.startTime.UnixNano() + int64(time.Since(l.startTime)) }
	callTime := getTime()
	return func() history.Call {
		return history.Call{Client: clientIndex, CallTime: callTime, ReturnTime: getTime()}
	}
}

func (l *contendedLoad) recordOperation(operation history.Operation) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.operations = append(l.operations, operation)
}

func (l *contendedLoad) getEpoch() int { return int(time.Since(l.startTime) / epochDuration) }

func formatEpochPrefix(epoch int) string { return fmt.Sprintf("%s%05d/", contendedPrefix, epoch) }

// drawPrefix mostly returns the current epoch's prefix. The sessions of older ones are flushed or compacted.
func (l *contendedLoad) drawPrefix(random *rand.Rand) string {
	epoch := l.getEpoch()
	if random.IntN(5) == 0 {
		epoch = random.IntN(epoch + 1)
	}
	return formatEpochPrefix(epoch)
}

func (l *contendedLoad) drawSessionID(random *rand.Rand) string {
	return fmt.Sprint(l.drawPrefix(random), random.IntN(sessionsPerEpoch))
}

// generateLoad runs until ctx ends, or until an export finds the bucket damaged.
func (l *contendedLoad) generateLoad(ctx context.Context) error {
	var group errgroup.Group
	for _, worker := range l.workers {
		group.Go(func() error {
			for sleepFor(ctx, time.Duration(worker.random.ExpFloat64()*float64(meanRequestInterval))) == nil {
				if worker.index < turnWorkerCount {
					worker.runTurn(ctx)
				} else {
					worker.runOperation(ctx)
				}
			}
			return nil
		})
	}
	for index := range exporterCount {
		group.Go(func() error { return l.runExports(ctx, rand.New(rand.NewPCG(l.seed, uint64(workerCount+index)+1))) })
	}
	return group.Wait()
}

func (l *contendedLoad) runExports(ctx context.Context, random *rand.Rand) error {
	for sleepFor(ctx, time.Duration(random.ExpFloat64()*float64(meanExportInterval))) == nil {
		err := l.recordExport(ctx, l.drawPrefix(random))
		if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
			return fmt.Errorf("export during the load: %w", err)
		}
	}
	return nil
}

func (l *contendedLoad) recordExport(ctx context.Context, prefix string) error {
	var commits []history.ExportedCommit
	endCall := l.beginCall(exportClient)
	err := bucket.Export(ctx, sched.NewSystemRuntime(), l.store, bucket.ExportOptions{Prefix: prefix},
		func(sessionID string, commit format.Commit) error {
			exported, err := history.NewExportedCommit(sessionID, commit)
			commits = append(commits, exported)
			return err
		})
	if err == nil {
		l.exportCount.Add(1)
		l.recordOperation(history.NewExport(endCall(), prefix, commits))
	} else if ctx.Err() == nil {
		l.exportErrorCount.Add(1)
	}
	return err
}

// recordFinalState flushes, exports and reads every session. Unlike during the load, each must succeed.
func (l *contendedLoad) recordFinalState(ctx context.Context) error {
	worker := l.workers[0]
	if err := worker.flushSession(ctx, ""); err != nil {
		return fmt.Errorf("final flush: %w", err)
	}
	if err := l.recordExport(ctx, contendedPrefix); err != nil {
		return fmt.Errorf("final export: %w", err)
	}
	for epoch := range l.getEpoch() + 1 {
		for index := range sessionsPerEpoch + turnsPerEpoch {
			request := &client.ReadRequest{SessionId: fmt.Sprint(formatEpochPrefix(epoch), index)}
			if err := worker.readSession(ctx, request); err != nil && !errors.Is(err, client.ErrNotFound) {
				return fmt.Errorf("final read of session %q: %w", request.SessionId, err)
			}
		}
	}
	return nil
}
