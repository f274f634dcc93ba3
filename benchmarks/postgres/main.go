// Command postgres sends the append workload to PostgreSQL, the fastest durable peer, and prints the
// commit latency. run.sh starts the three replicas.
//
// Arrivals are open-loop and each session has at most one commit in flight. All commits that wait in
// one client share a transaction, which is PostgreSQL's best case.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"runtime/debug"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/jackc/pgx/v5"
	"golang.org/x/sync/errgroup"
)

const (
	sessionCount   = 60_000
	commitSize     = 1550
	maxBatchLength = 512
	warmup         = 3 * time.Second
)

type commit struct {
	session, position int
	scheduledAt       time.Time
}

// client is one independent application process, whose connections share a queue.
type client struct {
	ready         chan commit
	batchInterval time.Duration
	batchMutex    sync.Mutex // guards nextBatchTime, and receiving from ready
	nextBatchTime time.Time
}

// scheduler releases each session's commits one at a time, to its client, and records their latency.
type scheduler struct {
	clients     []*client
	outstanding sync.WaitGroup
	measureFrom time.Time

	mutex     sync.Mutex // guards the fields below
	backlogs  [sessionCount][]commit
	positions [sessionCount]int
	latencies []time.Duration
}

func (s *scheduler) submit(session int, scheduledAt time.Time) {
	s.outstanding.Add(1)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.positions[session]++
	s.backlogs[session] = append(s.backlogs[session], commit{session, s.positions[session], scheduledAt})
	if len(s.backlogs[session]) == 1 {
		s.releaseCommit(session)
	}
}

func (s *scheduler) releaseCommit(session int) {
	s.clients[session%len(s.clients)].ready <- s.backlogs[session][0]
}

func (s *scheduler) complete(commits []commit) {
	now := time.Now()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, completed := range commits {
		if completed.scheduledAt.After(s.measureFrom) {
			s.latencies = append(s.latencies, now.Sub(completed.scheduledAt))
		}
		s.backlogs[completed.session] = s.backlogs[completed.session][1:]
		if len(s.backlogs[completed.session]) > 0 {
			s.releaseCommit(completed.session)
		}
		s.outstanding.Done()
	}
}

// sleepUntil does not use time.Sleep, which can round up to a millisecond and so count against PostgreSQL.
func sleepUntil(deadline time.Time) {
	for time.Until(deadline) > 0 {
		delay := syscall.NsecToTimespec(int64(max(time.Until(deadline), 50*time.Microsecond)))
		_ = syscall.Nanosleep(&delay, nil) // The loop repeats an interrupted sleep.
	}
}

// takeBatch returns the waiting commits, at least batchInterval after the previous batch, or nil at the end.
func (c *client) takeBatch() []commit {
	c.batchMutex.Lock()
	defer c.batchMutex.Unlock()
	sleepUntil(c.nextBatchTime)
	first, isOpen := <-c.ready
	if !isOpen {
		return nil
	}
	commits := []commit{first}
	for len(c.ready) > 0 && len(commits) < maxBatchLength {
		commits = append(commits, <-c.ready)
	}
	c.nextBatchTime = time.Now().Add(c.batchInterval)
	return commits
}

// runConnection inserts each batch with one statement.
func (s *scheduler) runConnection(ctx context.Context, owner *client, connection *pgx.Conn, text []byte) error {
	for commits := owner.takeBatch(); commits != nil; commits = owner.takeBatch() {
		var sessions, positions []int
		var payloads [][]byte
		for _, next := range commits {
			sessions, positions = append(sessions, next.session), append(positions, next.position)
			payloads = append(payloads, text[rand.IntN(len(text)-commitSize):][:commitSize])
		}
		const statement = "INSERT INTO commits SELECT * FROM unnest($1::int[], $2::int[], $3::bytea[])"
		if _, err := connection.Exec(ctx, statement, sessions, positions, payloads); err != nil {
			log.Fatalf("insert %d commits: %v", len(commits), err)
		}
		s.complete(commits)
	}
	return connection.Close(ctx)
}

func (s *scheduler) generateArrivals(rate float64, duration time.Duration) (count int) {
	for next := time.Now(); next.Before(s.measureFrom.Add(duration)); count++ {
		sleepUntil(next)
		s.submit(rand.IntN(sessionCount), next)
		next = next.Add(time.Duration(rand.ExpFloat64() / rate * float64(time.Second)))
	}
	return count
}

func runBenchmark(ctx context.Context, url string, rate float64, duration, batchInterval time.Duration,
	clientCount, connectionCount int) error {
	control, err := pgx.Connect(ctx, url)
	if err != nil {
		return err
	}
	defer control.Close(ctx)
	if _, err := control.Exec(ctx, "CREATE TABLE commits (session int, position int, messages bytea, "+
		"PRIMARY KEY (session, position))"); err != nil {
		return err
	}
	// PostgreSQL does not compress rows of this size, so their content does not matter.
	text := make([]byte, 1<<20)
	_, _ = rand.NewChaCha8([32]byte{}).Read(text) // It never fails.
	s := &scheduler{}
	for range clientCount {
		ready := make(chan commit, sessionCount/clientCount+1)
		s.clients = append(s.clients, &client{ready: ready, batchInterval: batchInterval})
	}
	var workers errgroup.Group
	for index := range clientCount * connectionCount {
		connection, err := pgx.Connect(ctx, url)
		if err != nil {
			return err
		}
		workers.Go(func() error { return s.runConnection(ctx, s.clients[index%clientCount], connection, text) })
	}
	s.measureFrom = time.Now().Add(warmup)
	sentCount := s.generateArrivals(rate, duration)
	s.outstanding.Wait()
	for _, finished := range s.clients {
		close(finished.ready)
	}
	if err := workers.Wait(); err != nil {
		return err
	}
	var storedCount int
	if err := control.QueryRow(ctx, "SELECT count(*) FROM commits").Scan(&storedCount); err != nil {
		return err
	}
	if storedCount != sentCount {
		return fmt.Errorf("the table has %d rows, expected %d", storedCount, sentCount)
	}
	slices.Sort(s.latencies)
	getMilliseconds := func(quantile float64) float64 {
		return s.latencies[int(quantile*float64(len(s.latencies)-1))].Seconds() * 1000
	}
	return json.NewEncoder(os.Stdout).Encode(map[string]float64{
		"commits_per_s": float64(len(s.latencies)) / duration.Seconds(),
		"commit_p50_ms": getMilliseconds(0.5), "commit_p99_ms": getMilliseconds(0.99),
		"commit_p999_ms": getMilliseconds(0.999),
	})
}

func main() {
	url := flag.String("url", "", "connection URL of the primary")
	rate := flag.Float64("rate", 30_000, "commits per second")
	duration := flag.Duration("duration", 20*time.Second, "measured time, after 3 s of warm-up")
	clientCount := flag.Int("clients", 1, "independent clients, which share no transaction")
	connectionCount := flag.Int("connections", 16, "concurrent transactions of each client")
	batchInterval := flag.Duration("batch-interval", 300*time.Microsecond,
		"minimum time between the starts of two transactions")
	flag.Parse()
	debug.SetGCPercent(400)
	if *rate < 1 || *duration < time.Second || *clientCount < 1 || *connectionCount < 1 {
		log.Fatalf("-rate %v, -duration %v, -clients %d and -connections %d must be at least 1, 1s, 1 and 1",
			*rate, *duration, *clientCount, *connectionCount)
	}
	err := runBenchmark(context.Background(), *url, *rate, *duration, *batchInterval, *clientCount, *connectionCount)
	if err != nil {
		log.Fatal(err)
	}
}
