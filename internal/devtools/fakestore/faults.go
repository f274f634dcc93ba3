package fakestore

import (
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"golang.org/x/time/rate"
)

// Faults describes how a Server deviates from a perfect store. Each rate is a probability per call,
// and 0 turns any fault or limit off.
type Faults struct {
	// LatencyMs delays each call by 0.75 to 1.25 times its value.
	LatencyMs float64 `json:"latency_ms"`
	// SlowRate of the calls get an exponentially distributed further delay with mean SlowLatencyMs.
	SlowRate      float64 `json:"slow_rate"`
	SlowLatencyMs float64 `json:"slow_latency_ms"`
	// Calls above WritesPerS or ReadsPerS, after a burst of a tenth of that, get 503 SlowDown.
	WritesPerS float64 `json:"writes_per_s"`
	ReadsPerS  float64 `json:"reads_per_s"`
	// ConnectionBytesPerS limits each transfer.
	ConnectionBytesPerS int64 `json:"connection_bytes_per_s"`
	// TotalBytesPerS limits the sum of all uploads, and separately the sum of all downloads.
	TotalBytesPerS int64 `json:"total_bytes_per_s"`
	// FailureRate of the calls get 500 InternalError and have no effect.
	FailureRate float64 `json:"failure_rate"`
	// HangRate of the calls get no response and have no effect.
	HangRate float64 `json:"hang_rate"`
	// LostResponseRate of the calls take effect, and then lose their connection.
	LostResponseRate float64 `json:"lost_response_rate"`
	// LatePutRate of the PUTs get 500 InternalError, and take effect LatePutDelayMs later.
	LatePutRate    float64 `json:"late_put_rate"`
	LatePutDelayMs float64 `json:"late_put_delay_ms"`
	// TruncatedGetRate of the GETs lose their connection in the middle of the body.
	TruncatedGetRate float64 `json:"truncated_get_rate"`
	// DeleteKeyFailureRate of the keys in a DeleteObjects call get an error in the 200 response.
	DeleteKeyFailureRate float64 `json:"delete_key_failure_rate"`
	// Down closes the connection of every S3 call, running transfers included.
	Down bool `json:"down"`
}

// DefaultFaults returns the behavior of a healthy S3 prefix with a high error rate.
func DefaultFaults() Faults {
	return Faults{
		LatencyMs: 30, SlowRate: 0.03, SlowLatencyMs: 100, WritesPerS: 3500, ReadsPerS: 5500,
		ConnectionBytesPerS: 90_000_000, FailureRate: 0.01, LatePutDelayMs: 5000,
	}
}

// ApplyJSON sets the fields that the JSON object data names. After an error f is unchanged.
func (f *Faults) ApplyJSON(data []byte) error {
	updated := *f
	decoder := json.NewDecoder(bytes.NewReader(data))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&updated); err != nil {
		return fmt.Errorf("faults: %w", err)
	}
	if rest := bytes.TrimSpace(data[decoder.InputOffset():]); len(rest) > 0 {
		return fmt.Errorf("faults: %d bytes follow the JSON object", len(rest))
	}
	if err := updated.validate(); err != nil {
		return err
	}
	*f = updated
	return nil
}

// getFields returns the fields by JSON name.
func (f Faults) getFields() (fields map[string]any, err error) {
	data, err := json.Marshal(f)
	if err != nil {
		return nil, fmt.Errorf("faults: %w", err)
	}
	err = json.Unmarshal(data, &fields)
	return fields, err
}

func (f Faults) validate() error {
	fields, err := f.getFields()
	for _, name := range slices.Sorted(maps.Keys(fields)) {
		maximum := 1e12
		if strings.HasSuffix(name, "_rate") {
			maximum = 1
		} else if strings.HasSuffix(name, "_ms") {
			maximum = float64(24 * time.Hour / time.Millisecond)
		}
		if value, isNumber := fields[name].(float64); isNumber && (value < 0 || value > maximum) {
			return fmt.Errorf("faults: %s is %v, expected 0 to %v", name, value, maximum)
		}
	}
	return err
}

func convertMilliseconds(milliseconds float64) time.Duration {
	return time.Duration(milliseconds * float64(time.Millisecond))
}

// policy is one immutable setting of Faults with the state of its limits.
type policy struct {
	Faults
	writes, reads      *rate.Limiter
	uploads, downloads *rate.Limiter
}

func newPolicy(faults Faults) *policy {
	return &policy{
		Faults:    faults,
		writes:    newLimiter(faults.WritesPerS, 1+int(faults.WritesPerS/10)),
		reads:     newLimiter(faults.ReadsPerS, 1+int(faults.ReadsPerS/10)),
		uploads:   newBandwidthLimiter(faults.TotalBytesPerS),
		downloads: newBandwidthLimiter(faults.TotalBytesPerS),
	}
}

func newLimiter(perSecond float64, burst int) *rate.Limiter {
	if perSecond == 0 {
		return rate.NewLimiter(rate.Inf, 0)
	}
	return rate.NewLimiter(rate.Limit(perSecond), burst)
}

// newBandwidthLimiter allows a burst of 3 ms, which makes up for timers that fire late.
func newBandwidthLimiter(bytesPerSecond int64) *rate.Limiter {
	return newLimiter(float64(bytesPerSecond), transferStepSize+int(bytesPerSecond*3/1000))
}

func (p *policy) drawLatency() time.Duration {
	milliseconds := p.LatencyMs * (0.75 + rand.Float64()/2)
	if rand.Float64() < p.SlowRate {
		milliseconds += p.SlowLatencyMs * rand.ExpFloat64()
	}
	return convertMilliseconds(milliseconds)
}
