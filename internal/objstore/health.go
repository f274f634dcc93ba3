package objstore

import (
	"errors"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

// A failed request adds 1 to an operation's score and a success subtracts successWeight, so the score
// rises if more than two thirds of the requests fail.
const (
	successWeight   = 2
	minFailingScore = 3
	maxScore        = 8
	// minFailingDuration excludes a burst of throttled requests.
	minFailingDuration = 2 * time.Second
	// failureLifetime ends the failing state of an operation that is no longer attempted. It exceeds the
	// time between the timeouts of hanging requests.
	failureLifetime = 15 * time.Second
)

// Health tracks what the responses to a Store's GET and PUT requests reveal. The zero value is ready for
// concurrent use.
type Health struct {
	gets, puts    operationHealth
	hasVersioning atomic.Bool
}

type operationHealth struct {
	mutex sync.Mutex // guards the fields below
	score int
	// firstFailureTime is when the score last left 0.
	firstFailureTime, lastFailureTime time.Time
	lastError                         error
}

// GetReadError returns "" unless most of the recent GET requests have failed.
func (h *Health) GetReadError() string {
	if h == nil {
		return ""
	}
	if err := h.gets.getError(time.Now()); err != nil {
		return "GET: " + summarizeCause(err.Error())
	}
	return ""
}

// HasVersioning reports whether a response has named the version of an object. A delete of its key leaves
// such an object in the bucket, also after versioning was suspended.
func (h *Health) HasVersioning() bool { return h.hasVersioning.Load() }

// recordVersionID takes the x-amz-version-id header of a GET, which needs no permission to read the bucket's settings.
// That of a PUT proves nothing, because Cloudflare R2 is reported to send it without versioning.
func (h *Health) recordVersionID(versionID string) {
	if versionID != "" && versionID != "null" {
		h.hasVersioning.Store(true)
	}
}

func (h *Health) recordResult(operation string, err error, now time.Time) {
	if errors.Is(err, ErrNotFound) || errors.Is(err, ErrInvalidRange) {
		err = nil
	}
	switch operation {
	case "get":
		h.gets.recordResult(err, now)
	case "put":
		h.puts.recordResult(err, now)
	}
}

func (h *Health) registerMetrics(registerer prometheus.Registerer) {
	for operation, health := range map[string]*operationHealth{"get": &h.gets, "put": &h.puts} {
		promauto.With(registerer).NewGaugeFunc(prometheus.GaugeOpts{
			Name: "qcommit_store_is_failing", Help: "1 while more than two thirds of the recent requests fail.",
			ConstLabels: prometheus.Labels{"operation": operation},
		}, func() float64 {
			if health.getError(time.Now()) != nil {
				return 1
			}
			return 0
		})
	}
}

func (h *operationHealth) recordResult(err error, now time.Time) {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if err == nil {
		h.score = max(0, h.score-successWeight)
		if now.Sub(h.lastFailureTime) > failureLifetime {
			h.score = 0
		}
		return
	}
	if h.score == 0 {
		h.firstFailureTime = now
	}
	h.score = min(maxScore, h.score+1)
	h.lastFailureTime, h.lastError = now, err
}

func (h *operationHealth) getError(now time.Time) error {
	h.mutex.Lock()
	defer h.mutex.Unlock()
	isSustained := h.score >= minFailingScore && h.lastFailureTime.Sub(h.firstFailureTime) >= minFailingDuration
	if isSustained && now.Sub(h.lastFailureTime) <= failureLifetime {
		return h.lastError
	}
	return nil
}

var (
	callErrorPattern  = regexp.MustCompile(`\b(put|get|list|delete) s3://\S*: (?:attempt \d+: )?(.*)`)
	apiErrorPattern   = regexp.MustCompile(`api error (\w+)`)
	statusCodePattern = regexp.MustCompile(`StatusCode: ([3-5]\d\d)`)
)

// SummarizeError reduces a message with the error of a Store call to its operation and cause, without
// the key, the request ID and the port, which differ between calls. It changes no other message,
// nor one that names a missing object.
func SummarizeError(message string) string {
	if match := callErrorPattern.FindStringSubmatch(message); match != nil && match[2] != ErrNotFound.Error() {
		return strings.ToUpper(match[1]) + ": " + summarizeCause(match[2])
	}
	return message
}

func summarizeCause(message string) string {
	if _, lastError, wasRetried := strings.Cut(message, "; last error: "); wasRetried {
		message = lastError
	}
	// A cause from this package, such as a timeout, precedes the verbose error of the AWS SDK.
	if ownCause, _, isFromSDK := strings.Cut(message, "operation error "); ownCause != "" || !isFromSDK {
		return strings.TrimRight(ownCause, ": (")
	}
	cause := message[strings.LastIndex(message, ": ")+len(": "):]
	if match := apiErrorPattern.FindStringSubmatch(message); match != nil {
		cause = match[1]
	} else if cause == "EOF" {
		cause = "connection closed"
	}
	if match := statusCodePattern.FindStringSubmatch(message); match != nil {
		cause = match[1] + " " + cause
	}
	if strings.Contains(message, "get identity: ") {
		cause = "no credentials: " + cause
	}
	return cause
}
