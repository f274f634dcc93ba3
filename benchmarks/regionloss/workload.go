package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

const (
	messageSize = 200
	// requestConcurrency is that of the steps that run as fast as they can.
	requestConcurrency = 2048
)

func formatOldID(index int) string  { return fmt.Sprintf("old/%023d", index) }
func formatLiveID(index int) string { return fmt.Sprintf("live/%022d", index) }

// newMessage returns incompressible bytes that depend only on the arguments.
func newMessage(sessionIndex, messageIndex int) (message []byte) {
	random := rand.NewPCG(uint64(sessionIndex), uint64(messageIndex))
	for len(message) < messageSize {
		message = binary.LittleEndian.AppendUint64(message, random.Uint64())
	}
	return message
}

func runConcurrently(count int, action func(index int) error) error {
	var tasks errgroup.Group
	for first := range requestConcurrency {
		tasks.Go(func() (err error) {
			for index := first; index < count && err == nil; index += requestConcurrency {
				err = action(index)
			}
			return err
		})
	}
	return tasks.Wait()
}

func createOldSessions(ctx context.Context, cluster *client.Client, count int) error {
	return runConcurrently(count, func(index int) error {
		request := &client.CommitRequest{SessionId: formatOldID(index), Messages: [][]byte{newMessage(index, 0)}}
		_, err := cluster.Commit(ctx, request)
		return err
	})
}

// liveSession has the time at which each of its messages was acknowledged.
type liveSession struct{ acknowledgments []time.Time }

// writeSessions appends to each session with exponential pauses, until ctx ends.
func writeSessions(ctx context.Context, cluster *client.Client, sessions []liveSession, rate float64) {
	var writers sync.WaitGroup
	for index := range sessions {
		writers.Go(func() {
			session, scheduledTime := &sessions[index], time.Now()
			for {
				pause := rand.ExpFloat64() * float64(len(sessions)) / rate
				scheduledTime = scheduledTime.Add(time.Duration(pause * float64(time.Second)))
				select {
				case <-ctx.Done():
					return
				case <-time.After(time.Until(scheduledTime)):
				}
				request := &client.CommitRequest{
					SessionId: formatLiveID(index), Messages: [][]byte{newMessage(index, len(session.acknowledgments))},
				}
				if _, err := cluster.Commit(ctx, request); err != nil {
					return
				}
				session.acknowledgments = append(session.acknowledgments, time.Now())
			}
		})
	}
	writers.Wait()
}

// readMessageCount fails unless the session has the first messages of newMessage, in order.
func readMessageCount(ctx context.Context, cluster *client.Client, sessionID string, sessionIndex int) (int, error) {
	page, err := cluster.Read(ctx, &client.ReadRequest{SessionId: sessionID})
	if err != nil && !errors.Is(err, client.ErrNotFound) {
		return 0, err
	}
	for index, message := range page.GetMessages() {
		if string(message) != string(newMessage(sessionIndex, index)) {
			return 0, fmt.Errorf("session %q has a wrong message at index %d", sessionID, index)
		}
	}
	return len(page.GetMessages()), nil
}

// loss describes the acknowledged commits that a restored cluster lacks.
type loss struct {
	commitCount, acknowledgedCount int
	oldestTime                     time.Time
}

func measureLoss(ctx context.Context, cluster *client.Client, sessions []liveSession) (result loss, err error) {
	var mutex sync.Mutex
	result.oldestTime = time.Now()
	err = runConcurrently(len(sessions), func(index int) error {
		count, err := readMessageCount(ctx, cluster, formatLiveID(index), index)
		acknowledgments := sessions[index].acknowledgments
		mutex.Lock()
		defer mutex.Unlock()
		result.acknowledgedCount += len(acknowledgments)
		if count < len(acknowledgments) {
			result.commitCount += len(acknowledgments) - count
			if acknowledgments[count].Before(result.oldestTime) {
				result.oldestTime = acknowledgments[count]
			}
		}
		return err
	})
	return result, err
}

// checkOldSessions reads sampleCount random ones among count, and appends to each.
func checkOldSessions(ctx context.Context, cluster *client.Client, count, sampleCount int) error {
	return runConcurrently(sampleCount, func(int) error {
		index := rand.N(count)
		messageCount, err := readMessageCount(ctx, cluster, formatOldID(index), index)
		if err != nil || messageCount == 0 {
			return fmt.Errorf("session %q has %d messages, expected 1: %w", formatOldID(index), messageCount, err)
		}
		_, err = cluster.Commit(ctx, &client.CommitRequest{SessionId: formatOldID(index), Metadata: []byte("{}")})
		return err
	})
}
