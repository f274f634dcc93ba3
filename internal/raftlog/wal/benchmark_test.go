package wal

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// The benchmarks write to TMPDIR, which must be on the disk under test. Run them with -benchtime 1x.
var (
	loadDuration  = flag.Duration("load-duration", 6*time.Second, "length of each BenchmarkOpenLoop run")
	retentionTime = flag.Duration("retention", time.Second, "age at which BenchmarkOpenLoop releases a segment")
)

func openOnDisk(b *testing.B, path string, syncDelay time.Duration, options Options) (*Log, *Recovery) {
	directory, err := disk.OpenDirectory(path)
	if err != nil {
		b.Fatal(err)
	}
	defer directory.Close()
	options.Runtime, options.EraseDelay = sched.NewSystemRuntime(), time.Hour
	options.FS = delaySyncs(directory, options.Runtime, syncDelay)
	log, recovery, err := Open(options)
	if err != nil {
		b.Fatal(err)
	}
	return log, recovery
}

func generateRandomBytes(size int) []byte {
	data := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data) // never fails
	return data
}

// BenchmarkOpenLoop appends at a fixed rate and reports the time from each scheduled append to its
// sync: for the first third of the run, while the pool grows, and for the last half.
func BenchmarkOpenLoop(b *testing.B) {
	for _, syncDelay := range []time.Duration{0, 2 * time.Millisecond} {
		for _, megabytesPerSecond := range []int{46, 400} {
			b.Run(fmt.Sprintf("delay=%v/rate=%dMBps", syncDelay, megabytesPerSecond), func(b *testing.B) {
				latencies := runOpenLoop(b, syncDelay, megabytesPerSecond)
				reportPercentiles(b, "growth", latencies[:len(latencies)/3])
				reportPercentiles(b, "steady", latencies[len(latencies)/2:])
			})
		}
	}
}

func runOpenLoop(b *testing.B, syncDelay time.Duration, megabytesPerSecond int) []time.Duration {
	const interval = 100 * time.Microsecond
	latencies := make([]time.Duration, *loadDuration/interval)
	var log *Log
	var startTime time.Time
	segmentEndTimes, releasedCount := []time.Duration{}, 0
	log, _ = openOnDisk(b, b.TempDir(), syncDelay, Options{OnWritten: func(records []Record) {
		now := time.Since(startTime)
		for _, record := range records {
			latencies[record.Sequence-1] = now - time.Duration(record.Sequence-1)*interval
		}
		for uint64(len(segmentEndTimes)) < records[0].Location.SegmentNumber-1 {
			segmentEndTimes = append(segmentEndTimes, now)
		}
		for ; releasedCount < len(segmentEndTimes) &&
			now-segmentEndTimes[releasedCount] > *retentionTime; releasedCount++ {
			log.ReleaseSegment(uint64(releasedCount + 1))
		}
	}})
	data := generateRandomBytes(megabytesPerSecond * int(interval/time.Microsecond))
	startTime = time.Now()
	startCPUTime := getCPUTime(b)
	for index := range latencies {
		sched.SleepPrecisely(log.options.Runtime, time.Duration(index)*interval-time.Since(startTime))
		log.Append(Record{Data: data})
		log.Submit()
	}
	if err := log.Close(); err != nil {
		b.Fatal(err)
	}
	b.ReportMetric(float64(sumSizes(log.pool.segments))/1e6, "file-MB")
	b.ReportMetric((getCPUTime(b)-startCPUTime).Seconds()/loadDuration.Seconds(), "cores")
	return latencies
}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		b.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

func reportPercentiles(b *testing.B, phase string, latencies []time.Duration) {
	sorted := slices.Sorted(slices.Values(latencies))
	for _, percentile := range []int{50, 99} {
		b.ReportMetric(sorted[len(sorted)*percentile/100].Seconds()*1000, fmt.Sprintf("%s-p%d-ms", phase, percentile))
	}
}

// BenchmarkReplay opens a log of 1 GiB.
func BenchmarkReplay(b *testing.B) {
	path, data := b.TempDir(), generateRandomBytes(1550)
	log, _ := openOnDisk(b, path, 0, Options{})
	recordCount := 1 << 30 / (len(data) + HeaderSize)
	for range recordCount {
		log.Append(Record{Data: data})
	}
	for b.Loop() {
		b.StopTimer()
		if err := log.Close(); err != nil {
			b.Fatal(err)
		}
		b.StartTimer()
		var recovery *Recovery
		log, recovery = openOnDisk(b, path, 0, Options{})
		if len(recovery.Headers) != recordCount {
			b.Fatalf("recovered %d records, expected %d", len(recovery.Headers), recordCount)
		}
	}
	log.Close()
}
