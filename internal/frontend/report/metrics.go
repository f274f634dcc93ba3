package report

import (
	"strings"
	"sync"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
	"golang.org/x/time/rate"

	"github.com/qcommit/qcommit/internal/security"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// The values of the protocol label. A forwarded request is counted again, as ProtocolStream, by the leader.
const (
	ProtocolStream = "stream"
	ProtocolGRPC   = "grpc"
	ProtocolHTTP   = "http"
)

// The values of the operation label.
const (
	OperationWrite    = "write" // A commit or a delete.
	OperationRead     = "read"
	OperationLongPoll = "long_poll"
	OperationStat     = "stat"
	OperationList     = "list"
	OperationFlush    = "flush"

	OperationDeletePrefix = "delete_prefix"
	OperationWatchTicket  = "watch_ticket"
	// OperationForward is a request, other than a long poll or a flush, that a gateway forwards.
	OperationForward = "forward"
)

// RequestDurationMetric names the histogram of the request latencies.
const RequestDurationMetric = "qcommit_request_duration_seconds"

var durationBuckets = []float64{
	.00025, .0005, .001, .0015, .002, .003, .005, .0075, .01, .015, .025, .05, .1, .25, .5, 1, 2.5, 10,
}

type metrics struct {
	durations *prometheus.HistogramVec
	// streamWriteDurations is a child of durations, resolved once for the hot path.
	streamWriteDurations prometheus.Observer
	errors               map[pb.ErrorCode]prometheus.Counter
	forwardedRequests    prometheus.Counter
	connections          *prometheus.GaugeVec
	omittedRecords       *prometheus.CounterVec
	droppedConnections   *prometheus.CounterVec

	tokenRequests, tokenBytes, tokenErrors, tokenQueueTime, tokenRefusals *prometheus.CounterVec
	tokenWithheldCredits                                                  *prometheus.CounterVec
	// tokens maps a name to its *Token.
	tokens sync.Map
}

// Token holds the counters and the log limits of one token.
type Token struct {
	Name                                         string
	requests, bytes, errors, queueTime, refusals prometheus.Counter
	withheldCredits                              prometheus.Counter
	slowLogLimit, denialLogLimit                 *rate.Limiter
}

// CountWithheldCredit counts a response with withholds_credit.
func (t *Token) CountWithheldCredit() { t.withheldCredits.Inc() }

func newMetrics(registerer prometheus.Registerer, credentials *security.Config) *metrics {
	factory := promauto.With(registerer)
	m := &metrics{
		durations: factory.NewHistogramVec(prometheus.HistogramOpts{
			Name: RequestDurationMetric, Buckets: durationBuckets,
			Help: "Time from the receipt of a request to its result. Refused and failed requests are excluded.",
		}, []string{"protocol", "operation"}),
		errors: map[pb.ErrorCode]prometheus.Counter{},
		forwardedRequests: factory.NewCounter(prometheus.CounterOpts{
			Name: "qcommit_forwarded_requests_total", Help: "Requests sent on to a partition leader.",
		}),
		omittedRecords: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "qcommit_log_records_omitted_total", Help: "Records omitted by a rate limit or for a slow output.",
		}, []string{"log"}),
		connections: factory.NewGaugeVec(prometheus.GaugeOpts{
			Name: "qcommit_client_connections", Help: "Open client connections.",
		}, []string{"protocol"}),
		droppedConnections: factory.NewCounterVec(prometheus.CounterOpts{
			Name: "qcommit_client_connections_dropped_total",
			Help: "Client connections closed at the connection limit or after a stall.",
		}, []string{"protocol", "reason"}),
	}
	newTokenCounter := func(name, help string) *prometheus.CounterVec {
		return factory.NewCounterVec(prometheus.CounterOpts{Name: name, Help: help}, []string{"token"})
	}
	m.tokenRequests = newTokenCounter("qcommit_token_requests_total", "Answered requests to sessions.")
	m.tokenBytes = newTokenCounter("qcommit_token_request_bytes_total", "Encoded size of those requests.")
	m.tokenErrors = newTokenCounter("qcommit_token_errors_total", "Errors other than version_conflict and not_found.")
	m.tokenQueueTime = newTokenCounter("qcommit_token_queue_seconds_total", "Time that requests waited for capacity.")
	m.tokenRefusals = newTokenCounter("qcommit_overload_refusals_total", "Attempts refused for lack of capacity.")
	m.tokenWithheldCredits = newTokenCounter("qcommit_overload_withheld_credits_total",
		"Responses that asked an SDK to keep further writes waiting.")
	m.streamWriteDurations = m.durations.WithLabelValues(ProtocolStream, OperationWrite)
	errorCounts := factory.NewCounterVec(prometheus.CounterOpts{
		Name: "qcommit_request_errors_total", Help: "Failed requests by error code.",
	}, []string{"code"})
	for number := range pb.ErrorCode_name {
		// OUT_OF_ORDER is a step of the protocol that orders an SDK's writes, and never the result of a call.
		if code := pb.ErrorCode(number); number != 0 && code != pb.ErrorCode_ERROR_CODE_OUT_OF_ORDER {
			m.errors[code] = errorCounts.WithLabelValues(code.Name())
		}
	}
	if credentials != nil {
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "qcommit_certificate_expiry_timestamp_seconds", Help: "End of the node certificate's validity.",
		}, func() float64 { return float64(credentials.GetCertificateExpiry().Unix()) })
		factory.NewGaugeFunc(prometheus.GaugeOpts{
			Name: "qcommit_token_expiry_timestamp_seconds", Help: "The next expiry of a token, or +Inf.",
		}, credentials.GetNextTokenExpirySeconds)
	}
	return m
}

func (m *metrics) getToken(name string) *Token {
	token, isFound := m.tokens.Load(name)
	if !isFound {
		label := strings.ToValidUTF8(name, "?") // A name from a Hello is not validated, and a label must be UTF-8.
		token, _ = m.tokens.LoadOrStore(name, &Token{
			Name:      name,
			requests:  m.tokenRequests.WithLabelValues(label),
			bytes:     m.tokenBytes.WithLabelValues(label),
			errors:    m.tokenErrors.WithLabelValues(label),
			queueTime: m.tokenQueueTime.WithLabelValues(label),
			refusals:  m.tokenRefusals.WithLabelValues(label),

			withheldCredits: m.tokenWithheldCredits.WithLabelValues(label),
			slowLogLimit:    newLogLimit(SlowLogRate),
			denialLogLimit:  newLogLimit(denialLogRate),
		})
	}
	return token.(*Token)
}

func (m *metrics) observeRequest(origin *Origin, report *Request) {
	origin.Token.requests.Inc()
	origin.Token.bytes.Add(float64(report.Size))
	if waitTime := report.QueueTime + report.MemoryTime; waitTime > 0 {
		origin.Token.queueTime.Add(waitTime.Seconds())
	}
	m.countError(report.Err)
	if IsOverload(report.Err) {
		origin.Token.refusals.Inc()
	}
	switch {
	case report.Err.GetRequiredSize() > 0: // The leader only announces the size of a page.
	case !isCompleted(report.Err):
		origin.Token.errors.Inc()
	case origin.Protocol == ProtocolStream && report.Operation == OperationWrite:
		m.streamWriteDurations.Observe(report.Duration.Seconds())
	default:
		m.durations.WithLabelValues(origin.Protocol, report.Operation).Observe(report.Duration.Seconds())
	}
}

// IsOverload reports whether err is the refusal of a limiter.
func IsOverload(err *pb.Error) bool {
	return err.GetCode() == pb.ErrorCode_ERROR_CODE_UNAVAILABLE && err.RetryAfterMs > 0
}

// isCompleted reports whether a request with the result err was evaluated against its session.
func isCompleted(err *pb.Error) bool {
	return err == nil ||
		err.Code == pb.ErrorCode_ERROR_CODE_VERSION_CONFLICT || err.Code == pb.ErrorCode_ERROR_CODE_NOT_FOUND
}

// countError ignores nil, and the refusal with which a leader announces the size of a page.
func (m *metrics) countError(err *pb.Error) {
	if err == nil || err.RequiredSize > 0 {
		return
	}
	if counter := m.errors[err.Code]; counter != nil {
		counter.Inc()
	}
}

// IsLongCall reports whether an operation waits for an event, however idle the node is.
func IsLongCall(operation string) bool {
	return operation == OperationLongPoll || operation == OperationFlush
}
