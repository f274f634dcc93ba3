// Package importer loads JSONL conversation files and the output of `qcommit export` into a cluster.
//
// It keeps no state of its own. A message's position in the input is its index in the session, so a
// repeated import compares the messages that exist and appends the rest.
package importer

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"runtime"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/backend"
)

const (
	// writerQueueLength is the number of chunks that can wait for each writer. With a short queue, the
	// reader would block on one writer while most others are idle.
	writerQueueLength = 32
	// maxQueuedSize bounds the memory of the chunks that are waiting or being written.
	maxQueuedSize = 128 << 20
)

// Cluster is the part of *client.Client that an import uses.
type Cluster interface {
	Commit(context.Context, *client.CommitRequest) (*client.CommitResponse, error)
	Read(context.Context, *client.ReadRequest) (*client.ReadResponse, error)
	Stat(context.Context, *client.StatRequest) (*client.StatResponse, error)
}

// Options configures Import. All fields but Prefix are required.
type Options struct {
	Format Format
	// Prefix is prepended to every session ID.
	Prefix string
	// Parallelism is the number of sessions that are written concurrently.
	Parallelism int
	// ReportError receives, one at a time, each error that ends only one source or session.
	ReportError func(error)
	Progress    *Progress
}

// Progress holds counters that may be read during an import.
type Progress struct {
	FileCount, ReadBytes atomic.Int64
	// Existing messages were stored before, and are equal to the input or trimmed.
	ImportedMessageCount, ExistingMessageCount atomic.Int64
	ErrorCount                                 atomic.Int64
}

type importer struct {
	cluster Cluster
	options Options
	queues  []chan *chunk
	memory  *semaphore.Weighted

	// mutex guards sourceNames and serializes ReportError.
	mutex sync.Mutex
	// sourceNames holds the conversation file of each session.
	sourceNames map[string]string
}

// Import loads sources. It returns an error if the cluster fails; errors in the input go to ReportError.
func Import(ctx context.Context, cluster Cluster, sources []Source, options Options) error {
	if options.Format != FormatAuto && options.Format != FormatMessages && options.Format != FormatExport {
		return fmt.Errorf("format is %q; expected auto, messages or export", options.Format)
	}
	if options.Parallelism < 1 || options.Parallelism > 4096 {
		return fmt.Errorf("parallelism is %d; expected 1 to 4096", options.Parallelism)
	}
	i := &importer{cluster: cluster, options: options, memory: semaphore.NewWeighted(maxQueuedSize), sourceNames: map[string]string{}}
	writers, writerContext := errgroup.WithContext(ctx)
	for range options.Parallelism {
		queue := make(chan *chunk, writerQueueLength)
		i.queues = append(i.queues, queue)
		writers.Go(func() error { return i.runWriter(writerContext, queue) })
	}
	var readers errgroup.Group
	readers.SetLimit(min(options.Parallelism, 2*runtime.GOMAXPROCS(0)))
	for _, source := range sources {
		if writerContext.Err() != nil {
			break
		}
		readers.Go(func() error {
			if err := i.readSource(writerContext, source); err != nil && writerContext.Err() == nil {
				i.reportError(err)
			}
			return nil
		})
	}
	_ = readers.Wait() // The readers report their errors.
	for _, queue := range i.queues {
		close(queue)
	}
	return cmp.Or(writers.Wait(), ctx.Err())
}

func (i *importer) readSource(ctx context.Context, source Source) error {
	input, err := source.Open()
	if err != nil {
		return err
	}
	defer input.Close()
	defer i.options.Progress.FileCount.Add(1)
	p := parser{source: source, format: i.options.Format, prefix: i.options.Prefix, claimSession: i.claimSession}
	p.emit = func(c *chunk) error {
		if err := i.memory.Acquire(ctx, c.getMemorySize()); err != nil {
			return err
		}
		select {
		case i.queues[backend.HashSessionID(c.sessionID)%uint64(len(i.queues))] <- c:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return p.parse(io.TeeReader(input, byteCounter{&i.options.Progress.ReadBytes}))
}

func (i *importer) claimSession(sessionID, sourceName string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if other, isClaimed := i.sourceNames[sessionID]; isClaimed {
		return fmt.Errorf("session %q is also the name of %s; import the two files with different --prefix values", sessionID, other)
	}
	i.sourceNames[sessionID] = sourceName
	return nil
}

func (i *importer) runWriter(ctx context.Context, queue <-chan *chunk) error {
	w := writer{cluster: i.cluster, progress: i.options.Progress}
	failedSessions := map[string]bool{}
	for c := range queue {
		var err error
		if !failedSessions[c.sessionID] {
			err = w.writeChunk(ctx, c)
		}
		i.memory.Release(c.getMemorySize())
		if err == nil {
			continue
		}
		err = fmt.Errorf("%s:%d: session %q: %w", c.sourceName, c.lineNumber, c.sessionID, err)
		if !errors.Is(err, errMismatch) {
			return err
		}
		failedSessions[c.sessionID] = true
		i.reportError(err)
	}
	return nil
}

func (i *importer) reportError(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.options.Progress.ErrorCount.Add(1)
	i.options.ReportError(err)
}

type byteCounter struct{ count *atomic.Int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	c.count.Add(int64(len(data)))
	return len(data), nil
}
