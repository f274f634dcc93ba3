// Command nats sends the streams workload of qcommit bench to NATS JetStream, and prints the same JSON report.
// run.sh starts the three servers.
//
// A session is a subject in one of several streams with three replicas. Its watchers get the stream's RePublish
// messages, which is the cheapest delivery of NATS and cannot resume. There is no deduplication and no object store.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"hash/crc32"
	"log"
	"os"
	"runtime/debug"
	"strings"
	"sync"
	"time"

	"github.com/nats-io/nats.go"
	"github.com/nats-io/nats.go/jetstream"

	"github.com/qcommit/qcommit/internal/devtools/bench"
)

// service implements bench.StreamService with one connection per client.
type service struct {
	connections []*nats.Conn
	publishers  []jetstream.JetStream
	streamCount int
	// writers maps a subject to its *writer.
	writers sync.Map
}

// writer pipelines the deltas of one session. A stream answers the messages of one connection in order.
type writer struct {
	service   *service
	publisher jetstream.JetStream
	subject   string
	onCommit  func(uint64, error)
	pending   sync.WaitGroup
}

func (s *service) formatSubject(sessionID string) string {
	return fmt.Sprintf("turns.%d.%s", int(crc32.ChecksumIEEE([]byte(sessionID)))%s.streamCount, sessionID)
}

func (s *service) OpenTurn(
	_ context.Context, clientIndex int, sessionID string, onCommit func(uint64, error),
) (bench.TurnWriter, error) {
	opened := &writer{service: s, publisher: s.publishers[clientIndex], subject: s.formatSubject(sessionID),
		onCommit: onCommit}
	s.writers.Store(opened.subject, opened)
	return opened, nil
}

func (w *writer) AppendDelta(delta []byte) {
	w.pending.Add(1)
	if _, err := w.publisher.PublishAsync(w.subject, delta, jetstream.WithRetryAttempts(0)); err != nil {
		log.Fatalf("publish to %s: %v", w.subject, err)
	}
}

func (w *writer) CloseTurn(context.Context) error {
	w.pending.Wait()
	w.service.writers.Delete(w.subject)
	return nil
}

func (s *service) completeCommit(message *nats.Msg, sequence uint64, err error) {
	value, _ := s.writers.Load(message.Subject)
	value.(*writer).onCommit(sequence, err)
	value.(*writer).pending.Done()
}

// WatchTurn receives only later deltas. The workload opens a turn a second before its first one.
func (s *service) WatchTurn(ctx context.Context, clientIndex int, sessionID string, deliver bench.DeltaVisitor) error {
	var nextIndex uint64
	subscription, err := s.connections[clientIndex].Subscribe("live."+s.formatSubject(sessionID),
		func(message *nats.Msg) {
			deliver(nextIndex, [][]byte{message.Data})
			nextIndex++
		})
	if err != nil {
		return err
	}
	hasEnded := make(chan struct{})
	subscription.SetClosedHandler(func(string) { close(hasEnded) })
	<-ctx.Done()
	if err := subscription.Unsubscribe(); err != nil {
		return err
	}
	<-hasEnded
	return ctx.Err()
}

func (s *service) connectClient(url string) error {
	connection, err := nats.Connect(url)
	if err != nil {
		return err
	}
	publisher, err := jetstream.New(connection, jetstream.WithPublishAsyncMaxPending(1<<20),
		jetstream.WithPublishAsyncTimeout(30*time.Second),
		jetstream.WithPublishAsyncAckHandler(func(_ jetstream.JetStream, message *nats.Msg, ack *jetstream.PubAck) {
			s.completeCommit(message, ack.Sequence, nil)
		}),
		jetstream.WithPublishAsyncErrHandler(func(_ jetstream.JetStream, message *nats.Msg, err error) {
			s.completeCommit(message, 0, err)
		}))
	s.connections, s.publishers = append(s.connections, connection), append(s.publishers, publisher)
	return err
}

func (s *service) createStreams(ctx context.Context) error {
	for index := range s.streamCount {
		subjects := fmt.Sprintf("turns.%d.>", index)
		if _, err := s.publishers[0].CreateStream(ctx, jetstream.StreamConfig{
			Name: fmt.Sprint("turns", index), Subjects: []string{subjects}, Replicas: 3,
			RePublish: &jetstream.RePublish{Source: subjects, Destination: "live." + subjects},
		}); err != nil {
			return err
		}
	}
	return nil
}

func runLoad(ctx context.Context) error {
	target := &service{}
	options := bench.Options{Workload: "streams", Seed: 1, Warmup: 3 * time.Second, StreamService: target}
	urls := flag.String("urls", "", "the servers' URLs, separated by commas")
	flag.IntVar(&target.streamCount, "streams", 6, "the number of streams")
	flag.IntVar(&options.ClientCount, "clients", 152, "the number of connections")
	flag.Float64Var(&options.Rate, "rate", 20_000, "deltas per second")
	flag.DurationVar(&options.Duration, "duration", 30*time.Second, "timed duration")
	flag.Parse()
	servers := strings.Split(*urls, ",")
	for index := range options.ClientCount {
		if err := target.connectClient(servers[index%len(servers)]); err != nil {
			return err
		}
	}
	if err := target.createStreams(ctx); err != nil {
		return err
	}
	options.StartTime = time.Now().Add(3 * time.Second) // The first subscriptions reach all servers meanwhile.
	run, err := bench.New(ctx, options)
	if err != nil {
		return err
	}
	if err := run.Generate(ctx); err != nil {
		return err
	}
	report := run.GetReport()
	report.Measurements = nil
	return json.NewEncoder(os.Stdout).Encode(report)
}

func main() {
	debug.SetGCPercent(400)
	if err := runLoad(context.Background()); err != nil {
		log.Fatal(err)
	}
}
