package partition

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// manifestTimesKey is log metadata with one little-endian manifestTime per replica. Its suffix is the version.
	manifestTimesKey      = "manifest-times/2"
	manifestTimesInterval = time.Second
	// manifestTime.MinAge advances manifestAgeStepCount times per getRetentionRetryDelay.
	manifestAgeStepCount = 4
)

// manifestTime says when a replica first applied its newest manifest. It lets the retention count the time across a
// restart of the process, and the running time before a reboot, without trusting a wall clock.
type manifestTime struct {
	// Digest is the result of getManifestDigest, and KernelTime is on the clock with BootID.
	Digest, BootID uint64
	KernelTime     time.Duration
	// MinAge is a lower bound of the time that had passed since KernelTime when the record was saved.
	MinAge time.Duration
}

// getAppliedTime converts t to the monotonic time of a process with clock.
func (t manifestTime) getAppliedTime(clock bootclock.Clock, processStartTime time.Duration) time.Duration {
	if t.BootID == clock.ID {
		return t.KernelTime - clock.Offset
	}
	return processStartTime - t.MinAge
}

func (p *partition) getManifestDigest() uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%x/%s",
		p.group.Log().GetIncarnation(), format.GetManifestID(p.manifest).GetKey()))
}

func decodeManifestTimes(value []byte) []manifestTime {
	times := make([]manifestTime, len(value)/binary.Size(manifestTime{}))
	_, _ = binary.Decode(value, binary.LittleEndian, times) // value is long enough.
	return times
}

// recordManifestTime follows each change of p.manifest, which may be a replay.
func (p *partition) recordManifestTime() {
	m, digest := p.manager, p.getManifestDigest()
	p.manifestAppliedAt = m.options.Runtime.Elapsed()
	index := slices.IndexFunc(m.previousManifestTimes, func(saved manifestTime) bool { return saved.Digest == digest })
	if index < 0 {
		return
	}
	p.manifestAppliedAt = min(p.manifestAppliedAt,
		m.previousManifestTimes[index].getAppliedTime(m.options.BootClock, m.startedAt))
	state := *p.retention.Load()
	state.dueAt = min(state.dueAt, p.manifestAppliedAt+m.getRetentionRetryDelay())
	p.retention.Store(&state)
}

// saveManifestTimes writes to the log only if the cluster has a retention, and a manifest or its rounded age
// has changed.
func (m *Manager) saveManifestTimes() {
	options := &m.options
	if m.host.Now() < m.nextManifestTimesAt || options.BootClock.ID == 0 || m.budget.GetUsage().WritableBytes <= 0 ||
		options.Settings.Get().Retention == 0 {
		return
	}
	m.nextManifestTimesAt = m.host.Now() + manifestTimesInterval
	roundedTime := options.Runtime.Elapsed().Truncate(m.getRetentionRetryDelay() / manifestAgeStepCount)
	var times []manifestTime
	for _, p := range m.partitions {
		if p.manifest != nil {
			times = append(times, manifestTime{
				Digest: p.getManifestDigest(), BootID: options.BootClock.ID,
				KernelTime: p.manifestAppliedAt + options.BootClock.Offset,
				MinAge:     max(0, max(roundedTime, m.startedAt)-p.manifestAppliedAt),
			})
		}
	}
	value, _ := binary.Append(nil, binary.LittleEndian, times) // A manifestTime has a fixed size.
	if !slices.Equal(value, options.Log.GetMetadata(manifestTimesKey)) {
		options.Log.SetMetadata(manifestTimesKey, value)
		options.Log.Submit()
	}
}
