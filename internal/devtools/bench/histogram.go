package bench

import (
	"bytes"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"math"
	"math/bits"
	"sync/atomic"
	"time"
)

const (
	// precisionBits gives each power of two 128 buckets, so a quantile is less than 0.8% too high.
	precisionBits = 7
	// bucketCount covers 2^32 microseconds. The bucket after those counts failures.
	bucketCount   = (33 - precisionBits) << precisionBits
	failureBucket = bucketCount

	// InfiniteMilliseconds is the latency of a failed request. JSON has no infinity.
	InfiniteMilliseconds = 1e9
)

// Histogram counts latencies. Recording is safe for concurrent use.
type Histogram struct {
	counts [bucketCount + 1]atomic.Int64
}

func getBucketIndex(microseconds uint64) int {
	shift := max(0, bits.Len64(microseconds)-precisionBits-1)
	return min(bucketCount-1, shift<<precisionBits+int(microseconds>>shift))
}

// getBucketLimit returns the exclusive upper bound of a bucket in milliseconds.
func getBucketLimit(index int) float64 {
	if index == failureBucket {
		return InfiniteMilliseconds
	}
	shift := max(0, index>>precisionBits-1)
	return float64((index-shift<<precisionBits+1)<<shift) / 1000
}

func (h *Histogram) recordLatency(latency time.Duration, hasFailed bool) {
	if hasFailed {
		h.counts[failureBucket].Add(1)
	} else {
		h.counts[getBucketIndex(uint64(max(0, latency.Microseconds())))].Add(1)
	}
}

func (h *Histogram) addHistogram(other *Histogram) {
	for index := range other.counts {
		if count := other.counts[index].Load(); count != 0 {
			h.counts[index].Add(count)
		}
	}
}

// Latency summarizes a Histogram. Count includes the errors.
type Latency struct {
	Count      int64   `json:"count"`
	ErrorCount int64   `json:"error_count"`
	P50        float64 `json:"p50_ms"`
	P99        float64 `json:"p99_ms"`
	P999       float64 `json:"p999_ms"`
	Max        float64 `json:"max_ms"`
	// AcknowledgedP99 leaves out the errors.
	AcknowledgedP99 float64 `json:"acknowledged_p99_ms"`
}

// findRank returns the latency that the fastest rank requests do not exceed.
func (h *Histogram) findRank(rank float64) float64 {
	for index, remaining := 0, int64(math.Ceil(rank)); remaining > 0; index++ {
		remaining -= h.counts[index].Load()
		if remaining <= 0 || index == failureBucket {
			return getBucketLimit(index)
		}
	}
	return 0
}

func (h *Histogram) summarizeLatency() Latency {
	latency := Latency{ErrorCount: h.counts[failureBucket].Load()}
	for index := range h.counts {
		latency.Count += h.counts[index].Load()
	}
	findQuantile := func(quantile float64) float64 { return h.findRank(quantile * float64(latency.Count)) }
	latency.AcknowledgedP99 = h.findRank(0.99 * float64(latency.Count-latency.ErrorCount))
	latency.P50 = findQuantile(0.5)
	latency.P99 = findQuantile(0.99)
	latency.P999 = findQuantile(0.999)
	latency.Max = findQuantile(1)
	return latency
}

// inlineCountLimit is the largest count that shares a varint with its bucket's index.
const inlineCountLimit = 7

// MarshalJSON returns base64 of about one byte per used bucket, because a report has a histogram for
// each second. A bucket is a uvarint of 8 times its distance from the previous used bucket plus its
// count. A count above inlineCountLimit is 0 there, and follows as another uvarint.
func (h *Histogram) MarshalJSON() ([]byte, error) {
	encoded, previousIndex := []byte{}, 0
	for index := range h.counts {
		count := uint64(h.counts[index].Load())
		if count == 0 {
			continue
		}
		header := uint64(index-previousIndex) * (inlineCountLimit + 1)
		if count <= inlineCountLimit {
			encoded = binary.AppendUvarint(encoded, header+count)
		} else {
			encoded = binary.AppendUvarint(binary.AppendUvarint(encoded, header), count)
		}
		previousIndex = index
	}
	return json.Marshal(encoded)
}

// UnmarshalJSON reverses MarshalJSON.
func (h *Histogram) UnmarshalJSON(data []byte) error {
	var encoded []byte
	if err := json.Unmarshal(data, &encoded); err != nil {
		return err
	}
	reader, index := bytes.NewReader(encoded), uint64(0)
	for reader.Len() > 0 {
		header, err := binary.ReadUvarint(reader)
		count := header % (inlineCountLimit + 1)
		if err == nil && count == 0 {
			count, err = binary.ReadUvarint(reader)
		}
		if err != nil {
			return fmt.Errorf("decode the histogram after bucket %d: %w", index, err)
		}
		index += header / (inlineCountLimit + 1)
		if index > failureBucket || count > math.MaxInt64 {
			return fmt.Errorf("histogram bucket %d has count %d; expected an index up to %d and a count below 2^63",
				index, count, failureBucket)
		}
		h.counts[index].Store(int64(count))
	}
	return nil
}
