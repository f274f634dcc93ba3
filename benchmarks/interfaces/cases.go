package main

import (
	"cmp"
	"context"
	"crypto/rand"
	"encoding/hex"
	"fmt"
	"slices"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

const (
	tailCount    = 10
	listedPrefix = "listed/"
)

type benchmarkCase struct {
	name, operation           string
	messageCount, messageSize int
	// workerCount 0 means 1.
	workerCount int
	// sessionID is the prepared session or prefix. Without it, each worker gets a new session.
	sessionID       string
	isSessionShared bool
	expectedCount   int
	prepare         func(context.Context, *benchmark) error
	// interfaces is nil for all.
	interfaces []string
}

func getCases() []benchmarkCase {
	concurrent := []string{"go", "http", "asyncio", "blocking", "typescript"} // A CLI process sends one request.
	small := func(name, operation string, workerCount int) benchmarkCase {
		c := benchmarkCase{
			name: name, operation: operation, messageCount: 5, messageSize: 310, expectedCount: 5,
			workerCount: workerCount,
		}
		if workerCount > 1 {
			c.interfaces = concurrent
		}
		return c
	}
	hot := small("commit, 256 writers of one session", "commit", 256)
	hot.isSessionShared = true
	many := small("commit, 4,096 writers", "commit", 4096)
	many.interfaces = []string{"go", "http", "asyncio", "typescript"}
	prepareTiny, prepareLarge := prepareSession("tiny", 100_000, 20), prepareSession("large", 1024, 64<<10)
	prepareShort := prepareSession("short", 100, 1<<10)
	return []benchmarkCase{
		small("commit", "commit", 1),
		small("commit, 256 writers", "commit", 256),
		hot,
		many,
		small("connect and commit", "connect", 1),
		{
			name: "commit 10,000 x 20 B", operation: "commit", messageCount: 10_000, messageSize: 20,
			expectedCount: 10_000,
		},
		{name: "commit 16 x 1 MiB", operation: "commit", messageCount: 16, messageSize: 1 << 20, expectedCount: 16},
		small("commit and delete", "delete", 1),
		small("commit and flush", "flush", 1),
		{name: "stat", operation: "stat", sessionID: "short", expectedCount: 100, prepare: prepareShort},
		{
			name: "read last 10 x 1 KiB", operation: "tail", sessionID: "short", expectedCount: tailCount,
			prepare: prepareShort,
		},
		{
			name: "read last 10 x 1 KiB, 256 readers", operation: "tail", sessionID: "short", expectedCount: tailCount,
			prepare:     prepareShort,
			workerCount: 256, interfaces: concurrent,
		},
		{
			name: "read last 10 of 100,000 x 20 B", operation: "tail", sessionID: "tiny", expectedCount: tailCount,
			prepare: prepareTiny,
		},
		{
			name: "read 100,000 x 20 B", operation: "read", sessionID: "tiny", expectedCount: 100_000,
			prepare: prepareTiny,
		},
		{
			name: "read 100,000 x 20 B, not flushed", operation: "read", sessionID: "buffered", expectedCount: 100_000,
			prepare: prepareBuffered,
		},
		{
			name: "read 1,024 x 64 KiB", operation: "read", sessionID: "large", expectedCount: 1024,
			prepare: prepareLarge,
		},
		{
			name: "list 10", operation: "list", sessionID: listedPrefix + "0000001", expectedCount: 10,
			prepare: prepareListed,
		},
		{
			name: "list all", operation: "list", sessionID: listedPrefix, expectedCount: *listedCount,
			prepare: prepareListed,
		},
	}
}

// generateMessage returns a JSON string of hexadecimal digits, which compresses to half its size.
func generateMessage(size int) []byte {
	data := make([]byte, size/2-1)
	_, _ = rand.Read(data) // It never fails.
	return append(hex.AppendEncode([]byte{'"'}, data), '"')
}

func (c benchmarkCase) newJob(endpoints []string) job {
	j := job{
		Endpoints: endpoints, Operation: c.operation, ExpectedCount: c.expectedCount, Messages: []string{},
		Seconds: caseDuration.Seconds(), WarmupSeconds: caseDuration.Seconds() / 4,
	}
	for range c.messageCount {
		j.Messages = append(j.Messages, string(generateMessage(c.messageSize)))
	}
	sharedID := c.sessionID
	if c.isSessionShared {
		sharedID = "written/" + rand.Text()
	}
	for range max(1, c.workerCount) {
		j.SessionIDs = append(j.SessionIDs, cmp.Or(sharedID, "written/"+rand.Text()))
	}
	return j
}

// runConcurrently calls run for each index below count.
func runConcurrently(ctx context.Context, count int, run func(ctx context.Context, index int) error) error {
	group, ctx := errgroup.WithContext(ctx)
	var nextIndex atomic.Int64
	for range min(count, 512) {
		group.Go(func() error {
			for index := int(nextIndex.Add(1)) - 1; index < count; index = int(nextIndex.Add(1)) - 1 {
				if err := run(ctx, index); err != nil {
					return err
				}
			}
			return nil
		})
	}
	return group.Wait()
}

// prepareCommits makes commitCount commits of one message and flushes them, unless the last session exists.
func (b *benchmark) prepareCommits(
	ctx context.Context, commitCount, messageSize int, getSessionID func(index int) string,
) error {
	if _, err := b.client.Stat(ctx, &client.StatRequest{SessionId: getSessionID(commitCount - 1)}); err == nil {
		return nil
	}
	err := runConcurrently(ctx, commitCount, func(ctx context.Context, index int) error {
		_, err := b.client.Commit(ctx, &client.CommitRequest{
			SessionId: getSessionID(index), Messages: [][]byte{generateMessage(messageSize)},
		})
		return err
	})
	if err == nil {
		_, err = b.client.Flush(ctx, &client.FlushRequest{})
	}
	return err
}

func prepareSession(sessionID string, commitCount, messageSize int) func(context.Context, *benchmark) error {
	return func(ctx context.Context, b *benchmark) error {
		return b.prepareCommits(ctx, commitCount, messageSize, func(int) string { return sessionID })
	}
}

// prepareBuffered writes the session again, so that a short case reads it before the next flush.
func prepareBuffered(ctx context.Context, b *benchmark) error {
	if err := b.deleteSessions(ctx, []string{"buffered"}); err != nil {
		return err
	}
	return runConcurrently(ctx, 100_000, func(ctx context.Context, _ int) error {
		_, err := b.client.Commit(ctx, &client.CommitRequest{
			SessionId: "buffered", Messages: [][]byte{generateMessage(20)},
		})
		return err
	})
}

func prepareListed(ctx context.Context, b *benchmark) error {
	return b.prepareCommits(ctx, *listedCount, 310, func(index int) string {
		return fmt.Sprintf("%s%08d", listedPrefix, index)
	})
}

// deleteSessions also waits for the flush, so that the next case starts without a backlog.
func (b *benchmark) deleteSessions(ctx context.Context, sessionIDs []string) error {
	sessionIDs = slices.Compact(sessionIDs)
	err := runConcurrently(ctx, len(sessionIDs), func(ctx context.Context, index int) error {
		_, err := b.client.Delete(ctx, &client.DeleteRequest{SessionId: sessionIDs[index]})
		return err
	})
	if err == nil {
		_, err = b.client.Flush(ctx, &client.FlushRequest{})
	}
	return err
}
