package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"math"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/bootclock"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// Config is a node's environment and settings.
type Config struct {
	Runtime    sched.Runtime
	FS         disk.FS
	Store      objstore.Store
	Network    transport.Network
	Logger     *slog.Logger
	Registerer prometheus.Registerer
	// BootClock is optional.
	BootClock bootclock.Clock
	// HasPendingOverwrites, if set, reports whether FS has yet to overwrite a removed file.
	HasPendingOverwrites func() bool
	// LoopSignal, if set, is what the first event loop waits on instead of a signal of Runtime.
	LoopSignal sched.Signal

	// Address is the address at which clients and peers reach the node.
	Address, HTTPAddress, Zone string
	// Seeds are addresses through which a node without a cluster joins one.
	Seeds []string
	// StoreLocation is the result of objstore.GetLocation for Store.
	StoreLocation string
	// RefusesConnection reports whether the host of address is up and has no listener on its port.
	RefusesConnection func(ctx context.Context, address string) bool
	// Version and StoreHealth are reported in the status. Both are optional.
	Version     string
	StoreHealth *objstore.Health
	// DescribeProcess is optional, and returns a part of each report to the controller.
	DescribeProcess func() *controllerpb.ProcessReport
	// MeasureCPU is controller.AgentOptions.MeasureCPU.
	MeasureCPU func() float64
	// HandleBurst, if set, is called at the start of each burst of requests. It must not block.
	HandleBurst func(isInBurst func() bool)
	// GenerateKey is nil, except in the simulation.
	GenerateKey tree.KeyFunc

	Settings
}

// Settings are a node's sizes and intervals. Start from GetDefaultSettings.
type Settings struct {
	// Values is the node's proposal for the cluster's first settings. It has no effect once those exist.
	clustersettings.Values
	// ExplicitFlagNames lists the settings in Values that the operator gave.
	ExplicitFlagNames []string

	// ShardCount is the number of event loops. 0 selects 1, except in package daemon, which derives it from the cores.
	ShardCount int
	// BufferLimit, unless 0, bounds the unflushed bytes of all replicas on the node. So does the disk.
	BufferLimit int64
	// ResidentLimit bounds the unflushed bytes whose index is in memory.
	ResidentLimit int64
	// SpillDelay is the time after its seal at which the index of an unflushed memtable moves to the disk. Log
	// entries leave the WAL after twice that time.
	SpillDelay time.Duration
	// MemtableSize and FlushInterval are the size and the age at which a partition flushes.
	MemtableSize    int64
	FlushInterval   time.Duration
	DeadNodeTimeout time.Duration
	// SlowRequestThreshold is the duration from which a request is logged.
	SlowRequestThreshold time.Duration

	// MemoryCacheSize is divided among unflushed entries, flushed commits and index pages.
	MemoryCacheSize int64
	// SpareMemorySize is the memory that the node could use beyond all else that it needs. The indexes take a part.
	SpareMemorySize int64
	// DiskCacheSize is an upper bound. The cache takes at most a quarter of the space that nothing else uses.
	DiskCacheSize int64
	// SegmentSize is the size of WAL segments, or 0 for the log's default.
	SegmentSize int64
	// MaxProposalCount bounds a partition's entries in flight.
	MaxProposalCount int
	// FragmentSize is the size of the log entries into which a larger commit is divided.
	FragmentSize int
	// SupportedFormatVersion, unless 0, is the version of an older binary that a test emulates.
	SupportedFormatVersion clusterformat.Version
	// Layout divides the flushed data.
	Layout tree.Layout
}

const (
	minDiskCacheIndexSize = 64 << 20
	// maxExtraFilterCacheSize suffices for a node that leads 100 million sessions, or 100,000 commits/s with the
	// callers' own commit IDs.
	maxExtraFilterCacheSize = 320 << 20
	// minSpareSizeForLargeBatches leaves the batches of two merges beside the indexes.
	minSpareSizeForLargeBatches = 1 << 30
)

// GetDefaultSettings returns the settings for production.
func GetDefaultSettings() Settings {
	return Settings{
		ResidentLimit: 4 << 30, SpillDelay: 15 * time.Second, MemtableSize: 64 << 20, FlushInterval: 10 * time.Second,
		Values: clustersettings.GetDefaults(), DeadNodeTimeout: timeouts.DeadNode,
		SlowRequestThreshold: timeouts.SlowRequest,
		MemoryCacheSize:      448 << 20, DiskCacheSize: 64 << 30, MaxProposalCount: 16, FragmentSize: 128 << 10,
	}
}

// GetObjectCacheSize returns the part of MemoryCacheSize for flushed commits, which is outside the Go heap.
func (s Settings) GetObjectCacheSize() int64 { return s.MemoryCacheSize / 7 * 3 }

// GetDiskCacheIndexSize returns the bound of that index, which is outside the Go heap. A 64th of the cache is enough
// for records of 1 KB.
func (s Settings) GetDiskCacheIndexSize() int64 {
	return max(minDiskCacheIndexSize, min(s.SpareMemorySize/2, s.DiskCacheSize/64))
}

// getFilterCacheSize returns the bound of the Bloom filters in memory.
func (s Settings) getFilterCacheSize() int64 {
	return s.MemoryCacheSize/14 + min(s.SpareMemorySize/8, maxExtraFilterCacheSize)
}

// Validate checks the settings that the command line exposes, and names their flags.
func (s Settings) Validate() error {
	if s.ShardCount > shard.MaxCount {
		return fmt.Errorf("--shards is %d, but the maximum is %d", s.ShardCount, shard.MaxCount)
	}
	return cmp.Or(
		checkMinimum("--shards", s.ShardCount, 0),
		checkMinimum("--buffer-limit", cmp.Or(s.BufferLimit, math.MaxInt64), clustersettings.MinBufferLimit),
		checkMinimum("--memory-cache", s.MemoryCacheSize, 16<<20),
		checkMinimum("--disk-cache", s.DiskCacheSize, 0),
		checkMinimum("--flush-interval", s.FlushInterval, 10*time.Millisecond),
		checkMinimum("--dead-node-timeout", s.DeadNodeTimeout, time.Second),
		checkMinimum("--slow-request-threshold", s.SlowRequestThreshold, time.Millisecond),
		s.Values.Validate(),
	)
}

func checkMinimum[T cmp.Ordered](flag string, value, minimum T) error {
	if value < minimum {
		return fmt.Errorf("%s is %v, but the minimum is %v", flag, value, minimum)
	}
	return nil
}
