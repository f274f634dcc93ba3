package partition

import (
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// manifestTimesKey is log metadata with one little-endian manifestTime per replica. Its suffix is the version.
	manifestTimesKey      = "manifest-times/1"
	manifestTimesInterval = time.Second
)

// manifestTime says when a replica first applied its newest manifest. It lets the retention count the time across a
// restart of the process without trusting a wall clock.
type manifestTime struct {
	// Digest is the result of getManifestDigest, and KernelTime is on the clock that it covers.
	Digest     uint64
	KernelTime time.Duration
}

func (p *partition) getManifestDigest() uint64 {
	return xxhash.Sum64String(fmt.Sprintf("%x/%x/%s", p.manager.options.BootClock.ID,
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
	p.manifestAppliedAt = min(p.manifestAppliedAt, m.previousManifestTimes[index].KernelTime-m.options.BootClock.Offset)
	state := *p.retention.Load()
	state.dueAt = min(state.dueAt, p.manifestAppliedAt+m.getRetentionRetryDelay())
	p.retention.Store(&state)
}

// saveManifestTimes writes to the log only if the cluster has a retention, and a manifest has changed.
func (m *Manager) saveManifestTimes() {
	options := &m.options
	if m.host.Now() < m.nextManifestTimesAt || options.BootClock.ID == 0 || m.writableBytes <= 0 ||
		options.Settings.Get().Retention == 0 {
		return
	}
	m.nextManifestTimesAt = m.host.Now() + manifestTimesInterval
	var times []manifestTime
	for _, p := range m.partitions {
		if p.manifest != nil {
			times = append(times, manifestTime{p.getManifestDigest(), p.manifestAppliedAt + options.BootClock.Offset})
		}
	}
	value, _ := binary.Append(nil, binary.LittleEndian, times) // A manifestTime has a fixed size.
	if !slices.Equal(value, options.Log.GetMetadata(manifestTimesKey)) {
		options.Log.SetMetadata(manifestTimesKey, value)
		options.Log.Submit()
	}
}
