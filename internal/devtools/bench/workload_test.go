package bench

import (
	"encoding/json"
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"
	"pgregory.net/rapid"
)

func TestMessagesVerifyOnlyUnchanged(t *testing.T) {
	for name, getCodec := range codecGetters {
		codec := getCodec()
		t.Run(name, rapid.MakeCheck(func(t *rapid.T) {
			tag := messageTag{commitKey: rapid.Uint64().Draw(t, "key"), position: 2, count: 3}
			message := codec.appendMessage(nil, 7, tag, rapid.IntRange(minMessageSize, 2000).Draw(t, "size"))
			if actual, isValid := codec.verifyMessage(7, message); !isValid || actual != tag ||
				(codec.isText && !json.Valid(message)) {
				t.Fatalf("message %q has tag %+v and validity %t; expected valid with tag %+v",
					message, actual, isValid, tag)
			}
			_, isValidInOtherSession := codec.verifyMessage(8, message)
			_, isValidShortened := codec.verifyMessage(7, message[:len(message)-1])
			message[rapid.IntRange(0, len(message)-1).Draw(t, "position")] ^= rapid.ByteMin(1).Draw(t, "mask")
			if _, isValid := codec.verifyMessage(7, message); isValid || isValidInOtherSession || isValidShortened {
				t.Fatalf("accepted: changed %t, other session %t, shortened %t",
					isValid, isValidInOtherSession, isValidShortened)
			}
		}))
	}
}

func TestPayloadsCompressNoBetterThanSpecified(t *testing.T) {
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBetterCompression))
	if err != nil {
		t.Fatal(err)
	}
	for name, limit := range map[string]float64{PayloadText: 3, PayloadRandom: 1.05} {
		var builder commitBuilder
		var all []byte
		compressedSize := 0
		for key := range uint64(300) {
			builder.buildMessages(codecGetters[name](), 1, key, []int{310, 310, 310, 310, 310})
			all, compressedSize = append(all, builder.buffer...), compressedSize+
				len(encoder.EncodeAll(builder.buffer, nil))
		}
		commitRatio := float64(len(all)) / float64(compressedSize)
		bulkRatio := float64(len(all)) / float64(len(encoder.EncodeAll(all, nil)))
		t.Logf("%s: %.2f per commit, %.2f in bulk", name, commitRatio, bulkRatio)
		if max(commitRatio, bulkRatio) > limit {
			t.Errorf("%s compresses better than %v:1", name, limit)
		}
	}
}

func requireNear(t *testing.T, name string, actual, expected, tolerance float64) {
	t.Helper()
	if math.Abs(actual/expected-1) > tolerance {
		t.Errorf("%s = %v; expected %v within %v", name, actual, expected, tolerance)
	}
}

func TestRemnantHasSpecifiedMeans(t *testing.T) {
	options := Options{Workload: "remnant", Rate: 30_000, Duration: time.Minute}
	options.applyDefaults()
	run := newRun(options)
	var countSum, sizeSum float64
	for index := range run.messageCounts {
		countSum, sizeSum = countSum+float64(run.messageCounts[index]), sizeSum+float64(run.messageSizes[index])
	}
	requireNear(t, "messages per commit", countSum/float64(len(run.messageCounts)), 5, 0.01)
	requireNear(t, "message size", sizeSum/float64(len(run.messageSizes)), 310, 0.01)
	generator, requestCount := newGenerator(run, 0, 1), 0.0
	for offset := time.Duration(0); offset < 2*burstPeriod; offset = generator.drawNextTime(offset) {
		requestCount++
	}
	requireNear(t, "commit rate", requestCount/generator.requestsPerCommit/(2*burstPeriod.Seconds()), 30_000, 0.01)
}

func TestAppendLimitsSessionRates(t *testing.T) {
	w := workloads["append"]
	rates := w.buildSlotDistribution(60_000, 300_000, 1)
	requireNear(t, "hottest session's rate", rates[0], 100, 1e-6)
	requireNear(t, "total rate", rates[len(rates)-1], 300_000, 1e-6)
}

func TestHistogramQuantiles(t *testing.T) {
	var histogram Histogram
	for _, index := range rand.Perm(10_000) {
		histogram.recordLatency(time.Duration(index)*time.Millisecond, index >= 9950)
	}
	latency := histogram.summarizeLatency()
	requireNear(t, "p50", latency.P50, 5000, 0.008)
	requireNear(t, "p99", latency.P99, 9900, 0.008)
	if latency.P50 < 4999 || latency.P999 != InfiniteMilliseconds || latency.ErrorCount != 50 {
		t.Errorf("latency = %+v; expected no underestimate, an infinite p99.9 and 50 errors", latency)
	}
}

func FuzzMergeReports(f *testing.F) {
	f.Add([]byte(`{"measurements":{"duration_ns":5,"latencies":{"list":null},"seconds":[{"commits":{"7":3}},{}]}}`))
	f.Fuzz(func(_ *testing.T, content []byte) {
		if report := new(Report); json.Unmarshal(content, report) == nil {
			_, _ = MergeReports([]*Report{report, report})
		}
	})
}
