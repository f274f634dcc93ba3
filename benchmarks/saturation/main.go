// Command saturation measures the highest commit rate of a few batching clients. Its load is closed-loop, and it checks
// the message index of every response.
//
// It sends what the Go SDK sends, but uses the framed protocol itself. The SDK takes half as much CPU time per small
// commit as the three nodes together, so one machine could not saturate large nodes through it.
//
//	LOAD="bin/saturation -size 1000" benchmarks/local.sh
package main

import (
	"bufio"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	mathrand "math/rand/v2"
	"net"
	"strings"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// maxBatchSize bounds a frame, whose requests have requestOverhead bytes beside their messages. Several frames
	// of a connection are then in different stages at once.
	maxBatchSize, requestOverhead = 24 << 10, 80
	requestTimeout                = 30 * time.Second
)

var (
	endpoints    = flag.String("endpoints", "127.0.0.1:7400", "addresses of all nodes, separated by commas")
	clientCount  = flag.Int("clients", 6, "clients, each with one connection per node")
	sessionCount = flag.Int("sessions", 60_000, "sessions of all clients")
	windowSize   = flag.Int("window", 400, "commits in flight per connection")
	messageSize  = flag.Int("size", 40, "incompressible bytes per commit")
	warmup       = flag.Duration("warmup", 25*time.Second, "untimed load, during which the partitions split")
	duration     = flag.Duration("duration", 15*time.Second, "timed load")

	completedCount, retryCount atomic.Int64
)

// session has at most one commit in flight. Its request ID is its index in client.sessions.
type session struct {
	request   pb.Request
	nextIndex uint64
}

type client struct {
	content  []byte
	sessions []session
	// idleSessions has, by the address of their leader, the sessions without a commit in flight.
	idleSessions map[string]chan *session
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func startClient(content []byte) {
	c := &client{
		content: content, sessions: make([]session, *sessionCount / *clientCount),
		idleSessions: map[string]chan *session{},
	}
	var routes *pb.Routes
	connections := map[string]net.Conn{}
	for address := range strings.SplitSeq(*endpoints, ",") {
		connection, answer, err := framing.Dial(context.Background(), address, nil, &pb.Hello{RequestsRoutes: true})
		exitOnError(err)
		connections[address], routes = connection, answer.GetRoutes()
		c.idleSessions[address] = make(chan *session, len(c.sessions))
	}
	prefix := rand.Text()[:8]
	for index := range c.sessions {
		s, id := &c.sessions[index], fmt.Sprintf("%s/%d", prefix, index)
		s.request.Id, s.request.TimeoutMs = uint64(index), uint32(requestTimeout.Milliseconds())
		s.request.Commit = &pb.CommitRequest{SessionId: id}
		hash := uint64(keyspace.HashSessionID(id))
		c.assignSession(s, routes.FindRoute(hash))
	}
	for address, connection := range connections {
		go c.runConnection(connection, c.idleSessions[address])
	}
}

func (c *client) assignSession(s *session, route *pb.Route) {
	if idle := c.idleSessions[route.GetLeaderAddress()]; idle != nil {
		idle <- s
	} else {
		c.idleSessions[route.Addresses[mathrand.IntN(len(route.Addresses))]] <- s
	}
}

// runConnection replaces each answered commit by one to the session that has been idle the longest.
func (c *client) runConnection(connection net.Conn, idle chan *session) {
	runtime, reader := sched.NewSystemRuntime(), bufio.NewReaderSize(connection, 64<<10)
	var batch pb.RequestBatch
	var frame []byte
	for inFlightCount := 0; ; {
		batch.Requests = batch.Requests[:0]
		for inFlightCount < *windowSize && (len(idle) > 0 || inFlightCount == 0) &&
			len(batch.Requests)*(*messageSize+requestOverhead) < maxBatchSize {
			s := <-idle
			if commit := s.request.Commit; commit.CommitId == "" { // A retry repeats the commit.
				message := c.content[mathrand.IntN(len(c.content)-*messageSize):][:*messageSize]
				commit.CommitId = router.NewCommitID(runtime)
				commit.Payload = payload.AppendUncompressed(commit.Payload[:0], [][]byte{message})
			}
			batch.Requests, inFlightCount = append(batch.Requests, &s.request), inFlightCount+1
		}
		if len(batch.Requests) == 0 {
			inFlightCount -= c.receiveResponses(reader, idle)
			continue
		}
		frame = framing.AppendFrame(frame[:0], &batch)
		_, err := connection.Write(frame)
		exitOnError(err)
	}
}

func (c *client) receiveResponses(reader *bufio.Reader, idle chan *session) (count int) {
	var batch pb.ResponseBatch
	if exitOnError(framing.ReadMessage(reader, 32<<20, &batch)); batch.Error != nil {
		log.Fatal(batch.Error)
	}
	errorCount := 0
	for _, response := range batch.Responses {
		s := &c.sessions[response.Id]
		if response.Error != nil {
			errorCount++
		} else if s.nextIndex++; response.Commit.NextIndex == s.nextIndex {
			s.request.Commit.CommitId = ""
		} else {
			log.Fatalf("session %s: next_index is %d, expected %d",
				s.request.Commit.SessionId, response.Commit.NextIndex, s.nextIndex)
		}
		if route := response.Error.GetRoute(); route != nil {
			c.assignSession(s, route)
		} else {
			idle <- s
		}
	}
	completedCount.Add(int64(len(batch.Responses) - errorCount))
	retryCount.Add(int64(errorCount))
	return len(batch.Responses)
}

func main() {
	flag.Parse()
	content := make([]byte, 64<<20+*messageSize)
	_, _ = rand.Read(content) // It never fails.
	for range *clientCount {
		startClient(content)
	}
	time.Sleep(*warmup)
	completedCount.Store(0)
	retryCount.Store(0)
	time.Sleep(*duration)
	rate := float64(completedCount.Load()) / duration.Seconds()
	inFlightCount := *clientCount * *windowSize * len(strings.Split(*endpoints, ","))
	fmt.Printf("%.0f commits/s of %d bytes; mean latency %.1f ms; %d retries\n",
		rate, *messageSize, 1e3*float64(inFlightCount)/rate, retryCount.Load())
}
