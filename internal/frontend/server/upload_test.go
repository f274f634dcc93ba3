package server

import (
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/api/framing"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
	"github.com/qcommit/qcommit/internal/frontend/report"
	"github.com/qcommit/qcommit/internal/frontend/sockets"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	uploadMarker = "0123456789abcdefg"
	uploadSize   = 20_000 * len(uploadMarker)
)

var uploadMessage = `"` + strings.Repeat(uploadMarker, uploadSize/len(uploadMarker)) + `"`

// pausingWriter calls pause once, after half of uploadSize.
type pausingWriter struct {
	net.Conn
	pause func()
	size  int
}

func (w *pausingWriter) Write(data []byte) (int, error) {
	firstSize := uploadSize/2 - w.size
	w.size += len(data)
	if firstSize < 0 || firstSize >= len(data) {
		return w.Conn.Write(data)
	}
	if size, err := w.Conn.Write(data[:firstSize]); err != nil {
		return size, err
	}
	w.pause()
	size, err := w.Conn.Write(data[firstSize:])
	return firstSize + size, err
}

func dialPausing(address string, pause func()) (net.Conn, error) {
	socket, err := net.Dial("tcp", address)
	return &pausingWriter{Conn: socket, pause: pause}, err
}

// pausedCommits has a function for each protocol that commits uploadMessage to session "a", and reports its success.
var pausedCommits = map[string]func(f *fixture, pause func()) bool{
	report.ProtocolHTTP: func(f *fixture, pause func()) bool {
		f.httpClient.Transport = &http.Transport{
			DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
				return dialPausing(address, pause)
			},
		}
		response, err := f.httpClient.Post(f.httpURL+"/v1/commit", "application/json",
			strings.NewReader(`{"session_id":"a","messages":[`+uploadMessage+`]}`))
		return err == nil && response.Body.Close() == nil && response.StatusCode == http.StatusOK
	},
	report.ProtocolGRPC: func(f *fixture, pause func()) bool {
		dial := func(_ context.Context, address string) (net.Conn, error) { return dialPausing(address, pause) }
		connection, err := grpc.NewClient("passthrough:///"+f.grpcAddress,
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithContextDialer(dial))
		if err == nil {
			defer connection.Close()
			_, err = pb.NewSessionsClient(connection).Commit(f.t.Context(),
				newCommit(0, "a", []byte(uploadMessage)).Commit)
		}
		return err == nil
	},
	report.ProtocolStream: func(f *fixture, pause func()) bool {
		stream := f.openFramedStream("")
		batch := &pb.RequestBatch{Requests: []*pb.Request{newCommit(0, "a", []byte(uploadMessage))}}
		writer := &pausingWriter{Conn: stream.socket, pause: pause}
		_, _ = writer.Write(framing.AppendFrame(nil, batch)) // Recv reports a failure.
		for {
			if received, err := stream.Recv(); err != nil || len(received.Responses) > 0 {
				return err == nil && received.Responses[0].Error == nil
			}
		}
	},
}

// exhaustCapacity takes all free capacity of l, and makes a request wait for it until release.
func exhaustCapacity(t *testing.T, l *capacity.Pool) (release func()) {
	key := admission.Key{Token: "other"}
	held, isAcquired := l.TryAcquire(key, 1<<30)
	if !isAcquired {
		t.Fatal("the limiter has no free capacity")
	}
	ctx, cancel := context.WithCancel(t.Context())
	var waiter sync.WaitGroup
	waiter.Go(func() { _, _ = l.Acquire(ctx, admission.Request{Key: key, Cost: 1, Size: 1}) })
	return func() {
		cancel()
		waiter.Wait()
		held.Release()
	}
}

// runPausedCommit calls inspectFile after the node has reclaimed the memory of a paused commit, which then continues.
func runPausedCommit(t *testing.T, protocol string, inspectFile func(*os.File)) (f *fixture, isCommitted bool) {
	file, err := os.CreateTemp(t.TempDir(), "")
	requireNoError(t, err)
	f = startFixture(t, fixtureOptions{
		StallTimeout: time.Hour, CreateSpoolFile: func() (*os.File, error) { return file, nil },
	})
	memory := f.limiter.Entry.Requests.GetClass(uploadSize)
	if protocol == report.ProtocolStream {
		memory = f.limiter.Leader.Requests.GetClass(uploadSize)
	}
	paused, resume := context.WithCancel(t.Context())
	defer resume()
	result := make(chan bool, 1)
	go func() { result <- pausedCommits[protocol](f, func() { <-paused.Done() }) }()
	waitUntil(t, "the upload holds memory", func() bool { return memory.GetHeldCost() > 0 })
	release := exhaustCapacity(t, memory)
	waitUntil(t, "the upload holds no memory", func() bool { return memory.GetHeldCost() == 1<<30 })
	release()
	inspectFile(file)
	resume()
	isCommitted = <-result
	f.waitUntilReleased(t)
	return f, isCommitted
}

func TestPausedUploadReleasesItsMemoryAndSucceeds(t *testing.T) {
	t.Parallel()
	for protocol := range pausedCommits {
		t.Run(protocol, func(t *testing.T) {
			t.Parallel()
			f, isCommitted := runPausedCommit(t, protocol, func(file *os.File) {
				content, err := io.ReadAll(io.NewSectionReader(file, 0, int64(uploadSize)))
				if err != nil || len(content) < sockets.HeadSize || bytes.Contains(content, []byte(uploadMarker)) {
					t.Errorf("the spool file has %.80q (error: %v); expected an encrypted body", content, err)
				}
			})
			if !isCommitted {
				t.Fatal("the commit failed")
			}
			f.post("read", `{"session_id":"a"}`).expect(t, http.StatusOK, uploadMessage)
		})
	}
}

func TestDamagedSpoolFileIsNotCommitted(t *testing.T) {
	t.Parallel()
	f, isCommitted := runPausedCommit(t, report.ProtocolGRPC, func(file *os.File) {
		_, err := file.WriteAt(make([]byte, 100), sockets.HeadSize/2)
		requireNoError(t, err)
	})
	if isCommitted {
		t.Error("the commit succeeded")
	}
	f.post("stat", `{"session_id":"a"}`).expect(t, http.StatusNotFound, "not_found")
}

func TestHTTPRequestThatWaitsForMemoryIsRefusedWithinItsTimeout(t *testing.T) {
	f := startFixture(t, fixtureOptions{})
	defer exhaustCapacity(t, f.limiter.Entry.Requests.GetClass(uploadSize))()
	f.httpClient.Timeout = time.Minute
	f.post("commit", `{"session_id":"a","messages":[`+uploadMessage+`]}`, "Qcommit-Timeout-Ms", "400").
		expect(t, http.StatusServiceUnavailable, "unavailable")
}

func TestHTTPTimeoutExcludesTheUpload(t *testing.T) {
	t.Parallel()
	f := startFixture(t, fixtureOptions{StallTimeout: time.Hour})
	held, _ := f.limiter.Entry.Execution.TryAcquire(admission.Key{}, admission.ExecutionCapacity)
	pause := func() {
		time.Sleep(5500 * time.Millisecond)
		time.AfterFunc(300*time.Millisecond, held.Release) // The commit needs a part of its timeout for the queue.
	}
	f.httpClient.Transport = &http.Transport{
		DialContext: func(_ context.Context, _, address string) (net.Conn, error) {
			return dialPausing(address, pause)
		},
	}
	f.post("commit", `{"session_id":"a","messages":[`+uploadMessage+`]}`, "Qcommit-Timeout-Ms", "5000").
		expect(t, http.StatusOK, "")
}
