package fakestore

import (
	"context"
	"io"
	"net/http"
	"slices"
	"time"

	"golang.org/x/time/rate"
)

const (
	// transferStepSize is the unit in which concurrent transfers share the total bandwidth.
	transferStepSize = 128 << 10
	// minTransferDelay avoids a sleep per step. The limiters carry a shorter delay over to the next one.
	minTransferDelay = 2 * time.Millisecond
)

// transfer applies the bandwidth limits to the bodies of one call.
type transfer struct {
	server     *Server
	ctx        context.Context
	connection *rate.Limiter
}

// waitForBandwidth blocks until size bytes may pass, or aborts the connection.
func (t transfer) waitForBandwidth(total *rate.Limiter, size int) {
	now := time.Now()
	delay := max(t.connection.ReserveN(now, size).DelayFrom(now), total.ReserveN(now, size).DelayFrom(now))
	if (delay >= minTransferDelay && !sleepFor(t.ctx, delay)) || t.server.policy.Load().Down {
		abortConnection()
	}
}

type limitedBody struct {
	io.ReadCloser
	transfer
}

func (b limitedBody) Read(buffer []byte) (int, error) {
	size, err := b.ReadCloser.Read(buffer[:min(len(buffer), transferStepSize)])
	b.waitForBandwidth(b.server.policy.Load().uploads, size)
	b.server.uploadedBytes.Add(int64(size))
	return size, err
}

type limitedResponse struct {
	http.ResponseWriter
	transfer
	isTruncated bool
}

func (r *limitedResponse) Write(data []byte) (writtenSize int, err error) {
	if r.isTruncated {
		data = data[:len(data)/2]
	}
	for step := range slices.Chunk(data, transferStepSize) {
		r.waitForBandwidth(r.server.policy.Load().downloads, len(step))
		r.server.downloadedBytes.Add(int64(len(step)))
		size, err := r.ResponseWriter.Write(step)
		writtenSize += size
		if err != nil {
			return writtenSize, err
		}
	}
	if r.isTruncated {
		_ = http.NewResponseController(r.ResponseWriter).Flush() // The connection closes in either case.
		abortConnection()
	}
	return writtenSize, nil
}

type discardedResponse struct{ header http.Header }

func (r discardedResponse) Header() http.Header          { return r.header }
func (discardedResponse) WriteHeader(int)                {}
func (discardedResponse) Write(data []byte) (int, error) { return len(data), nil }
