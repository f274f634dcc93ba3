// Package importer loads conversations in JSONL or JSON, and the output of `qcommit export`, into a cluster.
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
	"slices"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"
	"golang.org/x/sync/semaphore"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/keyspace"
)

const (
	// writerQueueLength is the number of chunks that can wait for each writer. With a short queue, the
	// reader would block on one writer while most others are idle.
	writerQueueLength = 32
	// maxQueuedSize bounds the memory of the chunks that are waiting or being written.
	maxQueuedSize = 128 << 20
	// maxReaderCount bounds the memory of the records that are being parsed.
	maxReaderCount = 16
)

// Cluster is the part of *client.Client that an import uses.
type Cluster interface {
	Commit(context.Context, *client.CommitRequest) (*client.CommitResponse, error)
	CommitAsync(context.Context, *client.CommitRequest, func(*client.CommitResponse, error))
	Delete(context.Context, *client.DeleteRequest) (*client.DeleteResponse, error)
	Read(context.Context, *client.ReadRequest) (*client.ReadResponse, error)
	Stat(context.Context, *client.StatRequest) (*client.StatResponse, error)
}

// Options configures Import. Format, Parallelism, Progress and the callbacks are required.
type Options struct {
	Format Format
	// Prefix is prepended to every session ID.
	Prefix string
	// SessionField and MessagesField name the fields of a conversation or a row. A dot separates nested names.
	SessionField, MessagesField string
	// KeepsFields stores the other fields of a conversation as a message before its messages.
	KeepsFields  bool
	SkipsDamaged bool
	// ContinuesSessions applies the lines of extract, which can also remove messages and sessions.
	ContinuesSessions bool
	// AllowsTrimmed accepts input below the first index of a session whose later messages match.
	AllowsTrimmed bool
	// MergesCommits gives up the times and boundaries of exported commits, which is faster.
	MergesCommits bool
	// Parallelism is the number of sessions that are written concurrently.
	Parallelism int
	// ReportError receives each error that ends only one source or session, and ReportWarning each part
	// of the input that is not stored. They are called one at a time.
	ReportError   func(error)
	ReportWarning func(string)
	Progress      *Progress
}

func (o *Options) validate() error {
	formats := []Format{FormatAuto, FormatMessages, FormatConversations, FormatRows, FormatExport}
	switch {
	case !slices.Contains(formats, o.Format):
		return fmt.Errorf("format is %q; expected auto, messages, conversations, rows or export", o.Format)
	case o.Parallelism < 1 || o.Parallelism > 4096:
		return fmt.Errorf("parallelism is %d; expected 1 to 4096", o.Parallelism)
	case o.Format == FormatRows && o.SessionField == "":
		return errors.New("--format rows requires --session-field")
	case (o.Format == FormatMessages || o.Format == FormatExport) && o.SessionField+o.MessagesField != "":
		return fmt.Errorf("--session-field and --messages-field do not apply to --format %s", o.Format)
	}
	return nil
}

func (o *Options) getMessagesFields() []string {
	if o.MessagesField == "" {
		return messagesFields
	}
	return []string{o.MessagesField}
}

// Progress holds counters that may be read during an import.
type Progress struct {
	FileCount, ReadBytes atomic.Int64
	// TrimmedMessageCount counts the messages below their session's first index, which are neither stored nor compared.
	TrimmedMessageCount atomic.Int64
	// Existing messages were stored before, and are equal to the input.
	ImportedMessageCount, ExistingMessageCount atomic.Int64
	CreatedSessionCount, DeletedSessionCount   atomic.Int64
	SkippedFileCount, SkippedRecordCount       atomic.Int64
	ErrorCount                                 atomic.Int64
}

type importer struct {
	cluster               Cluster
	options               Options
	queues                []chan *chunk
	memory, pipelineSlots *semaphore.Weighted
	rows                  rowBuffer
	// omitsTimes is set by Options.MergesCommits, or by a cluster that refuses original times.
	omitsTimes atomic.Bool

	// mutex guards the fields below and serializes the callbacks.
	mutex sync.Mutex
	// sourceNames holds the source of each session, except those of exports.
	sourceNames    map[string]string
	reportedFields map[string]bool
}

func newImporter(cluster Cluster, options Options) *importer {
	return &importer{
		cluster: cluster, options: options, memory: semaphore.NewWeighted(maxQueuedSize),
		pipelineSlots: semaphore.NewWeighted(maxPipelinedCount),
		rows:          rowBuffer{sessions: map[string]*rowSession{}},
		sourceNames:   map[string]string{}, reportedFields: map[string]bool{},
	}
}

// Import loads sources. It returns an error if the cluster fails; errors in the input go to ReportError.
func Import(ctx context.Context, cluster Cluster, sources []Source, options Options) error {
	if err := options.validate(); err != nil {
		return err
	}
	i := newImporter(cluster, options)
	i.omitsTimes.Store(options.MergesCommits)
	writers, writerContext := errgroup.WithContext(ctx)
	for range options.Parallelism {
		queue := make(chan *chunk, writerQueueLength)
		i.queues = append(i.queues, queue)
		writers.Go(func() error { return i.runWriter(writerContext, queue) })
	}
	if options.SessionField == "" {
		i.readConcurrently(writerContext, sources)
	} else if err := i.readInSequence(writerContext, sources); err != nil && writerContext.Err() == nil {
		i.reportError(err)
	}
	for _, queue := range i.queues {
		close(queue)
	}
	return cmp.Or(writers.Wait(), ctx.Err())
}

func (i *importer) readConcurrently(ctx context.Context, sources []Source) {
	var readers errgroup.Group
	readers.SetLimit(min(i.options.Parallelism, 2*runtime.GOMAXPROCS(0), maxReaderCount))
	var previous *sourceOrder
	for _, source := range sources {
		if ctx.Err() != nil {
			break
		}
		order := newSourceOrder(previous)
		previous = order
		readers.Go(func() error {
			defer close(order.finished)
			if err := i.readSource(ctx, source, order); err != nil && ctx.Err() == nil {
				i.reportError(err)
			}
			return nil
		})
	}
	_ = readers.Wait() // The readers report their errors.
}

// readInSequence stops at the first error, because later rows would take the indexes of the unread ones.
func (i *importer) readInSequence(ctx context.Context, sources []Source) error {
	if err := requireDistinctFiles(sources); err != nil {
		return err
	}
	for index, source := range sources {
		err := i.readSource(ctx, source, newSourceOrder(nil))
		if unreadCount := len(sources) - index - 1; err != nil && unreadCount > 0 {
			return fmt.Errorf("%w; the %d later files were not read", err, unreadCount)
		} else if err != nil {
			return err
		}
	}
	return i.rows.emitChunks(func(c *chunk) error { return i.enqueueChunk(ctx, c) })
}

func (i *importer) readSource(ctx context.Context, source Source, order *sourceOrder) error {
	input, err := source.Open()
	if err != nil {
		order.hasUnreadEnd = true
		return err
	}
	defer input.Close()
	defer i.options.Progress.FileCount.Add(1)
	p := i.newParser(source, func(c *chunk) error {
		if c.firstIndex > 0 && !c.isContinuation && order.waitForEarlierSources() {
			c.followsUnreadInput = true
		}
		return i.enqueueChunk(ctx, c)
	})
	err = p.parseSource(io.TeeReader(input, byteCounter{&i.options.Progress.ReadBytes}))
	order.hasUnreadEnd = (err != nil || p.followsDamage) && (p.format == FormatExport || p.format == FormatAuto)
	if source.isInDirectory && errors.Is(err, errNoConversation) {
		i.options.Progress.SkippedFileCount.Add(1)
		i.reportWarning("skipped %v", err)
		return nil
	}
	return err
}

func (i *importer) enqueueChunk(ctx context.Context, c *chunk) error {
	if err := i.memory.Acquire(ctx, c.getMemorySize()); err != nil {
		return err
	}
	select {
	case i.queues[uint64(keyspace.HashSessionID(c.sessionID))%uint64(len(i.queues))] <- c:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (i *importer) claimSession(sessionID, sourceName string) error {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if other, isClaimed := i.sourceNames[sessionID]; isClaimed {
		return fmt.Errorf("session %q is also in %s; import different files with different --prefix values, "+
			"number a file's conversations with --session, or concatenate them with --format rows", sessionID, other)
	}
	i.sourceNames[sessionID] = sourceName
	return nil
}

func (i *importer) runWriter(ctx context.Context, queue <-chan *chunk) error {
	w := writer{
		cluster: i.cluster, progress: i.options.Progress, unfinishedSteps: map[string]*stepProgress{},
		matchedVersions: map[keyspace.SessionHash]uint64{}, reportWarning: i.reportWarning,
		paddedIndexes: map[keyspace.SessionHash]uint64{}, writtenVersions: map[keyspace.SessionHash]uint64{},
		trimmedSessions: map[string]*trimmedInput{}, omitsTimes: &i.omitsTimes, pipelineSlots: i.pipelineSlots,
	}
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
		err = fmt.Errorf("%s: session %q: %w", c.location, c.sessionID, err)
		if errors.Is(err, client.ErrDataLoss) || errors.Is(err, client.ErrSessionClosed) {
			err = fmt.Errorf("%w; delete the session or use another prefix", err)
		} else if !errors.Is(err, errMismatch) {
			return err
		}
		failedSessions[c.sessionID] = true
		i.reportError(err)
	}
	for sessionID, progress := range w.unfinishedSteps {
		if !failedSessions[sessionID] && ctx.Err() == nil {
			i.reportError(fmt.Errorf("%s: session %q: the input lacks its lines from step %d on",
				progress.location, sessionID, progress.nextNumber))
		}
	}
	for sessionID, trimmed := range w.trimmedSessions {
		err := trimmed.checkIsAllowed(i.options.AllowsTrimmed)
		if err != nil && !failedSessions[sessionID] && ctx.Err() == nil {
			i.reportError(fmt.Errorf("%s: session %q: %w", trimmed.start, sessionID, err))
		}
	}
	return nil
}

func (i *importer) reportError(err error) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.options.Progress.ErrorCount.Add(1)
	i.options.ReportError(err)
}

func (i *importer) reportWarning(format string, arguments ...any) {
	i.mutex.Lock()
	defer i.mutex.Unlock()
	i.options.ReportWarning(fmt.Sprintf(format, arguments...))
}

func (i *importer) reportIgnoredField(name string, first location, format Format) {
	advice := "--keep-fields stores it"
	if format != FormatConversations {
		advice = fmt.Sprintf("--format %s without --messages-field stores whole records", format)
	}
	i.mutex.Lock()
	defer i.mutex.Unlock()
	if !i.reportedFields[name] && len(i.reportedFields) < maxIgnoredFieldCount {
		i.reportedFields[name] = true
		i.options.ReportWarning(fmt.Sprintf("%s: field %.80q is not stored, here or in other records "+
			"(%s)", first, name, advice))
	}
}

type byteCounter struct{ count *atomic.Int64 }

func (c byteCounter) Write(data []byte) (int, error) {
	c.count.Add(int64(len(data)))
	return len(data), nil
}
