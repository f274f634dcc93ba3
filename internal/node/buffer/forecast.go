package buffer

import (
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// The forecast uses the growth of the buffer over the last forecastSampleCount samples.
const forecastSampleCount = 16

type bufferSample struct {
	time                         time.Duration
	bufferedBytes, writableBytes int64
}

// bufferForecast estimates when a backlog fills the buffer or has drained.
type bufferForecast struct {
	// samples is oldest first, and empty without a backlog.
	samples []bufferSample
	// lowest is the sample of the smallest buffer since the backlog began or last shrank.
	lowest bufferSample
}

func (f *bufferForecast) addSample(sample bufferSample, hasBacklog bool) {
	switch {
	case !hasBacklog:
		f.samples = f.samples[:0]
	case len(f.samples) == 0 || sample.time-f.samples[len(f.samples)-1].time >= timeouts.ForecastInterval:
		f.samples = append(slices.Delete(f.samples, 0, len(f.samples)/forecastSampleCount), sample)
		if sample.bufferedBytes <= f.samples[0].bufferedBytes {
			f.lowest = sample
		}
	}
}

// predictSeconds returns the time until commits are refused or the time until the buffer is empty, or neither.
func (f *bufferForecast) predictSeconds(limit int64) (untilFull, untilDrained *int64) {
	if len(f.samples) < 2 {
		return nil, nil
	}
	first, last := f.samples[0], f.samples[len(f.samples)-1]
	buffered := float64(last.bufferedBytes)
	growthRate := (buffered - float64(first.bufferedBytes)) / (last.time - first.time).Seconds()
	if growthRate < 0 {
		return nil, new(int64(math.Ceil(buffered / -growthRate)))
	}
	if growthRate == 0 {
		return nil, nil
	}
	// A buffered byte takes less than a byte of the disk, because the charge for its index is that of memory.
	// The use of the disk changes in large steps, so the ratio needs a longer period than the rate.
	const minDiskRatio = 0.25
	usedBytes, addedBytes := f.lowest.writableBytes-last.writableBytes, last.bufferedBytes-f.lowest.bufferedBytes
	diskRatio := min(max(float64(usedBytes)/float64(max(1, addedBytes)), minDiskRatio), 1)
	// The fill reaches stalledFill when the writable bytes have fallen to reserveRatio of the buffered ones.
	const reserveRatio = 1/stalledFill - 1
	diskRoom := (float64(last.writableBytes) - reserveRatio*buffered) / (diskRatio + reserveRatio)
	room := min(diskRoom, stalledFill*float64(limit)-buffered)
	return new(int64(min(max(0, room)/growthRate, math.MaxInt32))), nil
}
