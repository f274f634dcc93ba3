package partition

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// manifestTimesKey is log metadata with one little-endian manifestTime per replica. Its suffix is the version.
	manifestTimesKey = "manifest-times/2"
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
		p.state.Group.Log().GetIncarnation(), format.GetManifestID(p.state.Manifest).GetKey()))
}

func decodeManifestTimes(value []byte) []manifestTime {
	times := make([]manifestTime, len(value)/binary.Size(manifestTime{}))
	_, _ = binary.Decode(value, binary.LittleEndian, times) // value is long enough.
	return times
}

// recordManifestTime follows each change of p.manifest, which may be a replay.
func (p *partition) recordManifestTime() {
	digest := p.getManifestDigest()
	p.state.ManifestAppliedAt = p.shard.node.Runtime.Elapsed()
	previous := p.shard.manager.previousManifestTimes
	index := slices.IndexFunc(previous, func(saved manifestTime) bool { return saved.Digest == digest })
	if index < 0 {
		return
	}
	p.state.ManifestAppliedAt = min(p.state.ManifestAppliedAt,
		previous[index].getAppliedTime(p.shard.node.BootClock, p.shard.node.StartedAt))
	p.flushes.AdvanceRetentionScan()
}

// saveManifestTimes writes to the log only if the cluster has a retention or a flushed session has a TTL, and a
// manifest or its rounded age has changed.
func (s *Shard) saveManifestTimes() {
	options := s.node
	if s.host.Now() < s.nextManifestTimesAt || options.BootClock.ID == 0 ||
		s.node.Budget.GetUsage().WritableBytes <= 0 {
		return
	}
	s.nextManifestTimesAt = s.host.Now() + timeouts.ManifestTimesInterval
	hasTTL := func(p *partition) bool { return format.GetEarliestTTLDeadline(p.state.Manifest) != 0 }
	if options.Settings.Get().Retention == 0 && !slices.ContainsFunc(s.partitions, hasTTL) {
		return
	}
	stepDuration := cmp.Or(s.node.GetRetentionRetryDelay(), timeouts.MaxRetentionRetryDelay) / manifestAgeStepCount
	roundedTime := options.Runtime.Elapsed().Truncate(stepDuration)
	var times []manifestTime
	for _, p := range s.partitions {
		if p.state.Manifest != nil {
			times = append(times, manifestTime{
				Digest: p.getManifestDigest(), BootID: options.BootClock.ID,
				KernelTime: p.state.ManifestAppliedAt + options.BootClock.Offset,
				MinAge:     max(0, max(roundedTime, s.node.StartedAt)-p.state.ManifestAppliedAt),
			})
		}
	}
	s.manager.storeManifestTimes(s.index, times)
}

// storeManifestTimes takes those of one shard.
func (m *Manager) storeManifestTimes(shardIndex int, times []manifestTime) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.manifestTimes[shardIndex] = times
	value, _ := binary.Append(nil, binary.LittleEndian, slices.Concat(m.manifestTimes...)) // The size is fixed.
	if !slices.Equal(value, m.node.Log.GetMetadata(manifestTimesKey)) {
		m.node.Log.SetMetadata(manifestTimesKey, value)
		m.node.Log.Submit()
	}
}
