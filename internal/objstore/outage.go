package objstore

import (
	"context"
	"net/http"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// probeKey does not exist.
const probeKey = "probe"

// outageDetector finds the end of an outage in which calls hang. Their timeouts must allow for a slow
// store, so they would outlast the outage by far. It sends small probes, only while a call is stalled.
type outageDetector struct {
	stallTimeout time.Duration
	sendProbe    func(context.Context) (isAnswered bool)

	mutex sync.Mutex // guards the fields below
	// These are the start times of the newest probe, of the newest that failed, of the newest that was
	// answered, and of the first that was answered after a failed one.
	probeTime, failureTime, answerTime, returnTime time.Time
}

// hasReturnedSince reports whether an outage has ended after startTime. A stalled call polls it.
func (d *outageDetector) hasReturnedSince(startTime time.Time) bool {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if now := time.Now(); now.Sub(d.probeTime) >= d.stallTimeout/4 {
		d.probeTime = now
		go d.runProbe(now)
	}
	return d.returnTime.After(startTime)
}

func (d *outageDetector) runProbe(startTime time.Time) {
	ctx, cancel := context.WithTimeout(context.Background(), d.stallTimeout/2)
	defer cancel()
	isAnswered := d.sendProbe(ctx)
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if isAnswered {
		d.answerTime = startTime
	} else {
		d.failureTime = startTime
	}
	if d.failureTime.After(d.returnTime) && d.answerTime.After(d.failureTime) {
		d.returnTime = d.answerTime
	}
}

func (s *s3Store) sendProbe(ctx context.Context) (isAnswered bool) {
	s.metrics.calls.WithLabelValues("head").Inc()
	_, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: new(s.prefix + probeKey)})
	status := getStatusCode(err)
	return err == nil || status != 0 && status < http.StatusInternalServerError
}
