package compaction

import (
	"flag"
	"fmt"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

var (
	yearDayCount       = flag.Int("days", 0, "days that BenchmarkYear simulates, instead of the scenario's")
	yearReportInterval = flag.Int("report-days", 0, "days per row of BenchmarkYear")
)

const (
	// The list prices of S3 Standard in us-east-1, above 500 TB.
	dollarsPerPut         = 0.005 / 1000
	dollarsPerTerabyteDay = 0.021 * 1e12 / (1 << 30) / 30

	coldReadCount = 200
	// A session of 1 MB has megabyteCommitCount commits, and the mean one has 0.8 MB.
	megabyteCommitCount = meanFlushCount * 5 / 4
)

// yearRow holds the daily means of one report interval, or the state at its end, without the scaling.
type yearRow struct {
	dataTerabytes, indexTerabytes, localBytesPerSession float64
}

// yearMeter counts the work of one report interval.
type yearMeter struct {
	*yearWorkload
	intervalDays          int
	dataBytes, indexBytes int64
	maxErasureLag         time.Duration
	units                 yearUnits
}

func newYearMeter(workload *yearWorkload, intervalDays int) *yearMeter {
	m := &yearMeter{yearWorkload: workload, intervalDays: intervalDays}
	m.units.lastManifests = map[keyspace.Range]*format.Manifest{}
	m.Store.ObservePut = func(key string, data []byte) {
		if isDataKey(key) {
			m.dataBytes += int64(len(data)) * int64(m.dataScale)
		} else if strings.HasPrefix(key, format.ObjectPrefix) {
			m.indexBytes += int64(len(data))
		} else if strings.HasPrefix(key, format.ManifestPrefix) {
			manifest, err := format.DecodeManifest(data)
			m.Check(err)
			m.units.observeManifest(manifest, len(data))
		}
	}
	fmt.Printf("\n%s\n", m.name)
	fmt.Println("     Sessions Removals Data up Index up  PUTs  Live Bucket" +
		" Local      Cold Erasure Storage  PUTs      Manifest   Job Restart Rebuild  Lookup")
	fmt.Println(" Day (million)  (M/day) (TB/day)(TB/day)  (/s)  (TB)   (TB)" +
		" (B/session) GETs lag (h) (USD/day)  Runs   (KiB) (GiB)   (round trips) (pages)")
	return m
}

func isDataKey(key string) bool { return strings.HasSuffix(key, ".data") }

func toTerabytes(size int64) float64 { return float64(size) * sessionScale / 1e12 }

func (m *yearMeter) observeErasureLag() {
	for _, partition := range m.Partitions {
		if removalTime := format.GetOldestPendingErasure(partition.GetManifest()); removalTime != 0 {
			m.maxErasureLag = max(m.maxErasureLag, m.Runtime.Now().Sub(time.UnixMicro(removalTime)))
		}
	}
}

func (m *yearMeter) measureBucketBytes() (size int64) {
	for _, object := range m.ListObjects(format.ObjectPrefix) {
		if isDataKey(object.Key) {
			object.Size *= int64(m.dataScale)
		}
		size += object.Size
	}
	return size
}

// measureLocalBytes omits the files that await their removal.
func (m *yearMeter) measureLocalBytes() (size int) {
	m.AdvanceTime(m.Trees.GetUnopenedFileLifetime())
	m.Trees.RemoveUnused()
	for _, name := range m.Disk.ListFiles() {
		data, err := disk.ReadFile(m.Disk, name)
		m.Check(err)
		size += len(data)
	}
	return size
}

// measureColdGets returns the mean over sessions of all sizes, and the maximum over those of up to 1 MB.
func (m *yearMeter) measureColdGets() (mean float64, maxCount int) {
	for index := range coldReadCount {
		id := m.finishedIDs[index*len(m.finishedIDs)/coldReadCount]
		getCount := m.countColdGets(id)
		mean += float64(getCount) / coldReadCount
		if len(m.Sessions[id].Messages) <= megabyteCommitCount {
			maxCount = max(maxCount, getCount)
		}
	}
	return mean, maxCount
}

// printRow ends a report interval. Its PUTs are those of full objects and index parts. The three per
// flush depend on the number of partitions, which the scaling does not preserve.
func (m *yearMeter) printRow(day int) yearRow {
	days := float64(m.intervalDays)
	row := yearRow{dataTerabytes: toTerabytes(m.dataBytes) / days, indexTerabytes: toTerabytes(m.indexBytes) / days}
	sessionCount := float64(len(m.finishedIDs) + len(m.growing))
	var coldGetCount float64
	var maxColdGetCount, restartCount, rebuildCount, pageCount int
	m.runWithoutMaintainers(func() {
		coldGetCount, maxColdGetCount = m.measureColdGets()
		row.localBytesPerSession = float64(m.measureLocalBytes()) / sessionCount
		restartCount, rebuildCount, pageCount = m.measureStarts()
	})
	var liveBytes int64
	var runCount int
	for _, partition := range m.Partitions {
		liveBytes += format.GetStoredBytes(partition.GetManifest()) * int64(m.dataScale)
		runCount = max(runCount, len(partition.GetManifest().Runs))
	}
	putCount := row.dataTerabytes*1e12/float64(m.objectSize) + row.indexTerabytes*1e12/format.PartSize
	bucketTerabytes := toTerabytes(m.measureBucketBytes())
	fmt.Printf("%4d %8.0f %8.2f %7.2f %8.3f %5.1f %5.0f %6.0f %5.0f %7.1f,%d %7.1f %7.0f %5.1f %4d %8d",
		day, sessionCount*sessionScale/1e6, float64(m.removalCount)*sessionScale/1e6/days,
		row.dataTerabytes, row.indexTerabytes, putCount/(24*time.Hour).Seconds(),
		toTerabytes(liveBytes), bucketTerabytes, row.localBytesPerSession, coldGetCount, maxColdGetCount,
		24*m.maxErasureLag.Seconds()/m.getDayDuration().Seconds(),
		bucketTerabytes*dollarsPerTerabyteDay, putCount*dollarsPerPut, runCount, m.units.maxManifestSize>>10)
	jobRunCount := float64(m.units.maxJobIndexSize) / float64(m.Layout.FullRunWeight)
	jobGibibytes := jobRunCount * tree.DefaultFullRunWeight / (1 << 30)
	fmt.Printf(" %5.2f %7d %7d %7d\n", jobGibibytes, restartCount, rebuildCount, pageCount)
	if jobRunCount >= maxJobRunCount {
		m.Fatalf("a job has read %.2f full runs, expected less than %d", jobRunCount, maxJobRunCount)
	}
	m.units.maxJobIndexSize, m.units.maxManifestSize = 0, 0
	m.dataBytes, m.indexBytes, m.removalCount, m.maxErasureLag = 0, 0, 0, 0
	return row
}
