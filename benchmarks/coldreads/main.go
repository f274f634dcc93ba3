// Command coldreads measures a storm of reads that need the object store. It writes and flushes sessions, and then
// reads each once in an open loop, while the same client commits. Start the nodes with --disk-cache 0 and a small
// --memory-cache. journal/cold-read-storms.md has the results.
package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

var (
	endpoints  = flag.String("endpoints", "127.0.0.1:7400", "comma-separated addresses of the nodes")
	readRate   = flag.Float64("read-rate", 8000, "cold reads per second")
	commitRate = flag.Float64("commit-rate", 1000, "commits per second beside them")
	duration   = flag.Duration("duration", 20*time.Second, "duration of the load")
	timeout    = flag.Duration("timeout", 5*time.Second, "timeout of each request")
)

const messageSize, preloadConcurrency = 4000, 256

func main() {
	flag.Parse()
	connection, err := client.New(client.Options{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		log.Fatal(err)
	}
	prefix, sessionCount := rand.Text(), int(*readRate*duration.Seconds())
	getSessionID := func(index int) string { return fmt.Sprintf("%s/%d", prefix, index) }
	commit := func(ctx context.Context, index int) error {
		request := &client.CommitRequest{SessionId: getSessionID(index), Messages: [][]byte{generateMessage(index)}}
		_, err := connection.Commit(ctx, request)
		return err
	}
	var preload errgroup.Group
	preload.SetLimit(preloadConcurrency)
	for index := range sessionCount {
		preload.Go(func() error { return commit(context.Background(), index) })
	}
	err = preload.Wait()
	_, flushError := connection.Flush(context.Background(), &client.FlushRequest{})
	if err := errors.Join(err, flushError); err != nil {
		log.Fatal(err)
	}
	order := mathrand.Perm(sessionCount)
	var loads sync.WaitGroup
	loads.Go(func() {
		runLoad("commits", *commitRate, func(ctx context.Context, index int) error {
			return commit(ctx, sessionCount+index)
		})
	})
	runLoad("reads", *readRate, func(ctx context.Context, index int) error {
		page, err := connection.Read(ctx, &client.ReadRequest{SessionId: getSessionID(order[index])})
		if err == nil && !slices.EqualFunc(page.Messages, [][]byte{generateMessage(order[index])}, bytes.Equal) {
			log.Fatalf("session %s has wrong messages", getSessionID(order[index]))
		}
		return err
	})
	loads.Wait()
}

func generateMessage(index int) []byte {
	message, seed := make([]byte, messageSize), [32]byte{byte(index), byte(index >> 8), byte(index >> 16)}
	_, _ = mathrand.NewChaCha8(seed).Read(message) // It cannot fail.
	return message
}

// runLoad prints the outcomes of the requests, and the latencies of the successful ones from their scheduled times.
func runLoad(name string, rate float64, send func(ctx context.Context, index int) error) {
	var requests sync.WaitGroup
	var mutex sync.Mutex
	var latencies []time.Duration
	errorCounts, startTime := map[string]int{}, time.Now()
	for index := range int(rate * duration.Seconds()) {
		dueTime := startTime.Add(time.Duration(float64(index) / rate * float64(time.Second)))
		time.Sleep(time.Until(dueTime))
		requests.Go(func() {
			ctx, cancel := context.WithDeadline(context.Background(), dueTime.Add(*timeout))
			defer cancel()
			err := send(ctx, index)
			mutex.Lock()
			defer mutex.Unlock()
			switch {
			case err == nil:
				latencies = append(latencies, time.Since(dueTime))
			case ctx.Err() != nil:
				errorCounts["timeout"]++
			case errors.Is(err, client.ErrStoreUnavailable):
				errorCounts["store_unavailable"]++
			default:
				errorCounts[fmt.Sprintf("%.40s", err)]++
			}
		})
	}
	requests.Wait()
	fmt.Printf("%s: %.0f/s succeeded, errors %v", name, float64(len(latencies))/time.Since(startTime).Seconds(),
		errorCounts)
	if slices.Sort(latencies); len(latencies) > 0 {
		fmt.Printf(", p50 %v, p99 %v", latencies[len(latencies)/2], latencies[len(latencies)*99/100])
	}
	fmt.Println()
}
