// Package fakestore is an S3 server with the latency, throttling and faults of a real object store.
// gofakes3 implements the protocol; this package adds storage, faults and counters.
package fakestore

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"net"
	"net/http"
	"sync"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/johannesboyne/gofakes3"
)

// DefaultBucket is the bucket that a Server creates unless Options.Bucket is set.
const DefaultBucket = "qcommit"

const (
	statsPath          = "/_fakestore/stats"
	faultsPath         = "/_fakestore/faults"
	maxControlBodySize = 64 << 10
	headerTimeout      = 30 * time.Second
)

// Credentials are static credentials for a client of a Server, which accepts any.
var Credentials = credentials.NewStaticCredentialsProvider("fake", "fake", "")

// Options configures a Server. The zero value gives an in-memory store without latency or faults.
type Options struct {
	// Listen is the TCP address. The default is a free loopback port.
	Listen string
	// Directory holds the objects. Without it they are in memory.
	Directory string
	// Bucket is created if it does not exist.
	Bucket string
	Faults Faults
}

// Stats is the response of GET /_fakestore/stats.
type Stats struct {
	// Calls counts requests by S3 operation name, failed ones included.
	Calls map[string]int64 `json:"calls"`
	// InjectedFaults counts faults by kind.
	InjectedFaults  map[string]int64 `json:"injected_faults"`
	StoredBytes     int64            `json:"stored_bytes"`
	ObjectCount     int64            `json:"object_count"`
	UploadedBytes   int64            `json:"uploaded_bytes"`
	DownloadedBytes int64            `json:"downloaded_bytes"`
}

// Server is a running fake store.
type Server struct {
	endpoint, bucket string
	backend          *backend
	protocol         http.Handler
	httpServer       *http.Server
	ctx              context.Context
	cancel           context.CancelFunc
	tasks            sync.WaitGroup

	policy                         atomic.Pointer[policy]
	uploadedBytes, downloadedBytes atomic.Int64

	mutex                 sync.Mutex // guards the fields below, and serializes changes of policy
	calls, injectedFaults map[string]int64
}

// Start listens and serves until Close.
func Start(options Options) (*Server, error) {
	s := &Server{
		bucket: cmp.Or(options.Bucket, DefaultBucket), calls: map[string]int64{}, injectedFaults: map[string]int64{},
	}
	if err := gofakes3.ValidateBucketName(s.bucket); err != nil {
		return nil, fmt.Errorf("bucket %q: %w", s.bucket, err)
	}
	if err := options.Faults.validate(); err != nil {
		return nil, err
	}
	s.policy.Store(newPolicy(options.Faults))
	listener, err := net.Listen("tcp", cmp.Or(options.Listen, "127.0.0.1:0"))
	if err != nil {
		return nil, err
	}
	s.backend, err = openBackend(options.Directory, s.bucket, s.drawDeleteKeyFailure)
	if err != nil {
		listener.Close()
		return nil, err
	}
	s.endpoint = "http://" + listener.Addr().String()
	s.protocol = gofakes3.New(s.backend, gofakes3.WithTimeSkewLimit(0)).Server()
	s.ctx, s.cancel = context.WithCancel(context.Background())
	s.httpServer = &http.Server{
		Handler: http.HandlerFunc(s.routeRequest), ReadHeaderTimeout: headerTimeout,
		BaseContext: func(net.Listener) context.Context { return s.ctx },
	}
	s.tasks.Go(func() {
		if err := s.httpServer.Serve(listener); s.ctx.Err() == nil {
			slog.Error("the fake store stopped serving", "error", err)
		}
	})
	return s, nil
}

// Endpoint returns the HTTP address, such as http://127.0.0.1:9000.
func (s *Server) Endpoint() string { return s.endpoint }

// URL returns the store URL of the bucket.
func (s *Server) URL() string { return "s3://" + s.bucket + "?endpoint=" + s.endpoint }

// Close aborts all requests and discards the pending late PUTs.
func (s *Server) Close() {
	s.mutex.Lock()
	s.cancel()
	s.mutex.Unlock()
	_ = s.httpServer.Close() // The only failure is a closed listener.
	s.tasks.Wait()
	s.backend.storage.close()
}

// GetStats returns the counters since Start, and the current size of the content.
func (s *Server) GetStats() Stats {
	stats := Stats{UploadedBytes: s.uploadedBytes.Load(), DownloadedBytes: s.downloadedBytes.Load()}
	stats.ObjectCount, stats.StoredBytes = s.backend.getSize()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	stats.Calls, stats.InjectedFaults = maps.Clone(s.calls), maps.Clone(s.injectedFaults)
	return stats
}

// GetFaults returns the current faults.
func (s *Server) GetFaults() Faults { return s.policy.Load().Faults }

// UpdateFaults changes the faults, unless update makes them invalid.
func (s *Server) UpdateFaults(update func(*Faults)) error {
	return s.changeFaults(func(faults *Faults) error {
		update(faults)
		return faults.validate()
	})
}

func (s *Server) changeFaults(change func(*Faults) error) error {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	faults := s.GetFaults()
	if err := change(&faults); err != nil {
		return err
	}
	s.policy.Store(newPolicy(faults))
	return nil
}

// routeRequest does not use http.ServeMux, which would redirect keys that contain "//" or "..".
func (s *Server) routeRequest(writer http.ResponseWriter, request *http.Request) {
	var response any
	switch request.Method + " " + request.URL.Path {
	case "GET " + statsPath:
		response = s.GetStats()
	case "GET " + faultsPath:
		response = s.GetFaults()
	case "PUT " + faultsPath:
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxControlBodySize))
		if err == nil {
			err = s.changeFaults(func(faults *Faults) error { return faults.ApplyJSON(body) })
		}
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		response = s.GetFaults()
	default:
		s.serveWithFaults(writer, request)
		return
	}
	writer.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(writer).Encode(response) // The only failure is a closed connection.
}
