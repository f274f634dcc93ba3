// Package usage counts the sessions and bytes of ID prefixes, by asking the leaders of their partitions. It keeps no
// state. journal/usage.md explains why.
package usage

import (
	"cmp"
	"context"
	"errors"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/gen/tenancypb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// measureParallelism bounds the sessions of one partition whose messages a count reads at once.
const measureParallelism = 8

// NoMeasureLimit, as Limits.MeasureCount, makes a count read every session whose size is not known.
const NoMeasureLimit = math.MaxInt

// ErrMeasureLimit is the Result.Err of a prefix that needs more measurements than the caller permits.
var ErrMeasureLimit = errors.New("the prefix has too many sessions whose size is not known")

// ErrNoLeader is the Result.Err of a prefix that overlaps a partition that was left out by Limits.LeaderTimeout.
var ErrNoLeader = errors.New("a partition of the prefix has no leader")

// Cluster executes requests on any partition, and retries them. A router.Router implements it.
type Cluster interface {
	GetPrefixRange(prefix string) keyspace.Range
	VisitPartitions(
		ctx context.Context, hashes keyspace.Range,
		visit func(context.Context, keyspace.Range) (lastHash uint64, err error),
	) error
	QueryPartition(context.Context, uint64, *tenancypb.TenancyRequest) (*tenancypb.TenancyResponse, error)
	Stat(context.Context, *pb.StatRequest) (*pb.StatResponse, error)
}

// Result is the usage of one prefix. Each session counts with its state at some time during the count.
type Result struct {
	SessionCount, SizeBytes, OverheadBytes uint64
	// DamagedCount of the sessions have lost messages whose size is unknown, and are not in SizeBytes.
	DamagedCount uint64
	// MeasuredCount of them had to be read.
	MeasuredCount int
	// Err is set if a session could not be measured, or a partition was left out. The other fields are lower bounds.
	Err error
}

func (r *Result) addResult(other Result) {
	r.SessionCount += other.SessionCount
	r.SizeBytes += other.SizeBytes
	r.OverheadBytes += other.OverheadBytes
	r.DamagedCount += other.DamagedCount
	r.MeasuredCount += other.MeasuredCount
	r.Err = cmp.Or(r.Err, other.Err)
}

// Limits bound the time of a count.
type Limits struct {
	// MeasureCount is the number of sessions that are read for each prefix in each partition.
	MeasureCount int
	// LeaderTimeout, unless it is 0, leaves out a partition whose leader is not confirmed within that time.
	LeaderTimeout time.Duration
}

// CountPrefixes returns a Result for each of prefixes, which are sorted and distinct.
func CountPrefixes(
	ctx context.Context, runtime sched.Runtime, cluster Cluster, prefixes []string, limits Limits,
) ([]Result, error) {
	if len(prefixes) == 0 {
		return nil, nil
	}
	ranges, cover := make([]keyspace.Range, len(prefixes)), cluster.GetPrefixRange(prefixes[0])
	for index, prefix := range prefixes {
		ranges[index] = cluster.GetPrefixRange(prefix)
		cover = cover.CoverRange(ranges[index])
	}
	var mutex sync.Mutex // guards results
	results := make([]Result, len(prefixes))
	err := cluster.VisitPartitions(ctx, cover, func(ctx context.Context, hashes keyspace.Range) (uint64, error) {
		count := partitionCount{runtime: runtime, cluster: cluster, hashes: hashes, limits: limits}
		var indexes []int
		for index, prefix := range prefixes {
			if ranges[index].OverlapsRange(hashes) {
				indexes, count.prefixes = append(indexes, index), append(count.prefixes, prefix)
			}
		}
		if len(indexes) == 0 {
			return hashes.Last, nil
		}
		err := count.addPartition(ctx)
		mutex.Lock()
		defer mutex.Unlock()
		for offset, index := range indexes {
			results[index].addResult(count.results[offset])
		}
		return count.hashes.Last, err
	})
	if err != nil {
		return nil, err
	}
	return results, nil
}

// partitionCount is the part of a count that one leader answers.
type partitionCount struct {
	runtime  sched.Runtime
	cluster  Cluster
	prefixes []string
	limits   Limits
	// hashes shrinks to the range of the partition.
	hashes  keyspace.Range
	results []Result
	// measureError ends the measurements, because in a store outage each would wait for its timeout.
	measureError error
}

// addPartition confirms the leader separately, because no timeout suits a scan, which can need the object store.
func (c *partitionCount) addPartition(ctx context.Context) error {
	if c.limits.LeaderTimeout > 0 {
		leaderContext, cancel := sched.WithTimeout(ctx, c.runtime, c.limits.LeaderTimeout)
		_, err := c.cluster.QueryPartition(leaderContext, c.hashes.First, &tenancypb.TenancyRequest{AwaitsWrites: true})
		if cancel(); err != nil {
			c.results = slices.Repeat([]Result{{Err: ErrNoLeader}}, len(c.prefixes))
			return nil //nolint:nilerr // The results have the error.
		}
	}
	return c.addPages(ctx)
}

func (c *partitionCount) addPages(ctx context.Context) error {
	c.results = make([]Result, len(c.prefixes))
	for afterID := ""; ; {
		response, err := c.cluster.QueryPartition(ctx, c.hashes.First, &tenancypb.TenancyRequest{
			ScanUsage: &tenancypb.UsageScanRequest{
				Prefixes: c.prefixes, AfterSessionId: afterID, LastHash: c.hashes.Last,
			},
		})
		if err != nil {
			return err
		}
		hasSplit := afterID != "" && response.LastHash < c.hashes.Last
		if c.hashes.Last = response.LastHash; hasSplit {
			return c.addPages(ctx) // The earlier pages include the right half, which is counted by itself.
		}
		page := response.ScanUsage
		for index := range c.results {
			c.results[index].addResult(Result{
				SessionCount: page.SessionCounts[index], SizeBytes: page.Sizes[index],
				OverheadBytes: page.OverheadSizes[index],
			})
		}
		c.addUnmeasuredSessions(ctx, page.UnmeasuredSessionIds)
		if afterID = page.LastSessionId; afterID == "" {
			return nil
		}
	}
}

func (c *partitionCount) addUnmeasuredSessions(ctx context.Context, sessionIDs []string) {
	if len(sessionIDs) == 0 {
		return
	}
	prefixes := backend.NewPrefixList(c.prefixes)
	addResult := func(sessionID string, result Result) {
		for index := range prefixes.IterateMatches(sessionID) {
			c.results[index].addResult(result)
		}
	}
	var selectedIDs []string
	for _, sessionID := range sessionIDs {
		isPermitted := false
		for index := range prefixes.IterateMatches(sessionID) {
			isPermitted = isPermitted || c.results[index].MeasuredCount < c.limits.MeasureCount
		}
		if isPermitted {
			selectedIDs = append(selectedIDs, sessionID)
			addResult(sessionID, Result{MeasuredCount: 1})
		} else {
			addResult(sessionID, Result{Err: ErrMeasureLimit})
		}
	}
	measured := make([]*Result, len(selectedIDs))
	if c.measureError == nil {
		c.measureError = sched.RunConcurrently(c.runtime, measureParallelism, len(selectedIDs), func(index int) error {
			measured[index] = new(c.measureSession(ctx, selectedIDs[index]))
			return measured[index].Err
		})
	}
	for index, sessionID := range selectedIDs {
		addResult(sessionID, *cmp.Or(measured[index], &Result{Err: c.measureError}))
	}
}

func (c *partitionCount) measureSession(ctx context.Context, sessionID string) Result {
	stat, err := c.cluster.Stat(ctx, &pb.StatRequest{SessionId: sessionID, MeasuresSize: true})
	switch code := backend.ConvertError(err).GetCode(); {
	case code == pb.ErrorCode_ERROR_CODE_NOT_FOUND:
		return Result{}
	case code == pb.ErrorCode_ERROR_CODE_DATA_LOSS:
		return Result{SessionCount: 1, DamagedCount: 1}
	case err == nil && stat.SizeBytes == nil:
		return Result{Err: errors.New("the leader runs an earlier release; " + backend.FinalizationAdvice)}
	case err != nil:
		return Result{Err: err}
	}
	return Result{SessionCount: 1, SizeBytes: *stat.SizeBytes}
}
