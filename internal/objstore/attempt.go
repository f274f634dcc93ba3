package objstore

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"math"
	"net"
	"net/http/httptrace"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/pacing"
)

const (
	defaultStallTimeout = 2 * time.Second
	// An attempt gets one more stall timeout in total for each bytesPerTimeout that it transfers.
	bytesPerTimeout = 128 << 10
	// The receiver's buffers hide the progress of up to socketBufferSize uploaded bytes, so an
	// upload's stall timeout grows by its initial value for each bufferedBytesPerTimeout of them.
	socketBufferSize        = 8 << 20
	bufferedBytesPerTimeout = 2 << 20
	// transferChunkSize bounds each read of a body, and so each socket write of an upload.
	transferChunkSize = 64 << 10
	// checksPerTimeout is the number of progress checks in the initial stall timeout.
	checksPerTimeout = 8
	// An attempt that is stalled for minHangTime is hung if it predates the end of an outage.
	minHangTime = 0.5
)

var errAttemptTimeout = errors.New("timeout")

// errAttemptHung ends an attempt before its timeout, and does not lengthen the next one's.
var errAttemptHung = errors.New("no response")

// attempt is one request. It is canceled when it stalls, or when its average rate is too low.
//
// Times are in units of the store's initial stall timeout. They are counted in checks, so a pause of
// the process does not count.
type attempt struct {
	ctx          context.Context
	cancel       context.CancelCauseFunc
	link         *link
	stallLimit   float64
	timeoutCount int
	uploadSize   int
	startTime    time.Time
	wasLinkFast  bool
	// pausedTime is the time.Duration of pacing, which says nothing about the link.
	pausedTime atomic.Int64

	// bodyMutex is held while a body is read, which can block. It is taken before mutex.
	bodyMutex sync.Mutex

	mutex      sync.Mutex // guards the fields below; isEnded is written under both mutexes
	timer      *time.Timer
	connection net.Conn
	isEnded    bool
	// bodySize counts the bytes read from the bodies, and transferredSize those that had also left
	// the socket's send queue at the last check.
	bodySize, transferredSize int
	elapsed, stalledTime      float64
}

func (a *attempt) setConnection(info httptrace.GotConnInfo) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.connection = info.Conn
	if secured, isTLS := info.Conn.(*tls.Conn); isTLS {
		a.connection = secured.NetConn()
	}
}

func (a *attempt) checkProgress() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.isEnded {
		return
	}
	scale := min(math.Ldexp(a.link.getTimeoutScale(), a.timeoutCount), maxTimeoutScale)
	a.elapsed += 1.0 / checksPerTimeout
	a.stalledTime += 1.0 / checksPerTimeout
	queuedSize := getSendQueueSize(a.connection)
	if size := a.bodySize - queuedSize; size > a.transferredSize {
		a.reportUploadProgress(size-a.transferredSize, queuedSize)
		a.transferredSize, a.stalledTime = size, 0
		a.link.recordProgress(size, a.elapsed)
	}
	totalLimit := 2*a.stallLimit + float64(a.transferredSize)/bytesPerTimeout
	if a.stalledTime >= scale*a.stallLimit || a.elapsed >= scale*totalLimit || a.shouldChangeConnectionLocked() {
		a.cancel(errAttemptTimeout)
	} else if a.isHungLocked() {
		a.link.isFast.Store(false)
		a.cancel(errAttemptHung)
	} else {
		a.timer.Reset(a.link.stallTimeout / checksPerTimeout)
	}
}

// isHungLocked reports whether congestion does not explain a stall. Each early restart needs new
// evidence, an ended outage or a fast upload, so restarts cannot take a slow link's bandwidth.
func (a *attempt) isHungLocked() bool {
	if a.stalledTime < minHangTime || a.link.getTimeoutScale() >= slowScale {
		return false
	}
	return a.link.outages.hasReturnedSince(a.startTime) || a.wasLinkFast && a.stalledTime >= 1
}

// shouldChangeConnectionLocked reports whether an upload would end sooner if it started again. That
// happens once, and loses less than half of it.
func (a *attempt) shouldChangeConnectionLocked() bool {
	return a.timeoutCount == 0 && a.uploadSize >= minLargeSize && a.bodySize > 0 && a.elapsed >= a.stallLimit &&
		2*a.transferredSize < a.uploadSize && a.link.isStraggler(a.startTime, float64(a.transferredSize)/a.elapsed)
}

// progressReader reports the progress of a request or response body to its attempt. After the
// attempt it fails, because net/http can read a request body after it has returned the response.
type progressReader struct {
	attempt *attempt
	source  io.Reader
	pacer   *pacing.Pacer
}

// newBodyReader returns a reader of source that follows the pacing.Schedule of the call's context.
func (a *attempt) newBodyReader(source io.Reader) progressReader {
	return progressReader{a, source, pacing.NewPacer(a.ctx)}
}

func (r progressReader) Read(buffer []byte) (int, error) {
	size, err := r.readChunk(buffer)
	r.attempt.pausedTime.Add(int64(r.pacer.CountBytes(size)))
	return size, err
}

func (r progressReader) readChunk(buffer []byte) (int, error) {
	r.attempt.bodyMutex.Lock()
	defer r.attempt.bodyMutex.Unlock()
	if r.attempt.isEnded {
		return 0, io.ErrClosedPipe
	}
	size, err := r.source.Read(buffer[:min(len(buffer), transferChunkSize)])
	r.attempt.mutex.Lock()
	defer r.attempt.mutex.Unlock()
	r.attempt.bodySize += size
	return size, err
}

func (l *link) runAttempt(ctx context.Context, timeoutCount, uploadSize int, request func(*attempt) error) error {
	release, err := l.acquireSlot(ctx, uploadSize)
	if err != nil {
		return err
	}
	defer release()
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	startTime := time.Now()
	current := &attempt{
		cancel: cancel, link: l, timeoutCount: timeoutCount, uploadSize: uploadSize, startTime: startTime,
		stallLimit:  1 + float64(min(uploadSize, socketBufferSize))/bufferedBytesPerTimeout,
		wasLinkFast: l.isFast.Load(),
	}
	current.ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{GotConn: current.setConnection})
	current.mutex.Lock()
	current.timer = time.AfterFunc(l.stallTimeout/checksPerTimeout, current.checkProgress)
	current.mutex.Unlock()
	err = request(current)
	current.bodyMutex.Lock()
	defer current.bodyMutex.Unlock()
	current.mutex.Lock()
	defer current.mutex.Unlock()
	current.isEnded = true
	current.timer.Stop()
	if err == nil {
		l.recordProgress(current.bodySize, current.elapsed)
		transferTime := time.Since(startTime) - time.Duration(current.pausedTime.Load())
		l.recordSuccess(current.bodySize, float64(transferTime)/float64(l.stallTimeout))
	}
	cause := context.Cause(ctx)
	if err != nil && (errors.Is(cause, errAttemptTimeout) || errors.Is(cause, errAttemptHung)) {
		return fmt.Errorf("%w after %v: %s", cause, time.Since(startTime).Round(time.Millisecond), err.Error())
	}
	return err
}
