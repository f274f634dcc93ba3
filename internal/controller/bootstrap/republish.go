package bootstrap

import (
	"context"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// republishManifests returns when the bucket has the published manifest of every leader that can store it again. The
// logs have the only other copies of a lost one.
func (b *abandonment) republishManifests(ctx context.Context) error {
	for deadline := b.Runtime.Elapsed() + timeouts.FinalFlush; b.request.Force; {
		leader, err := b.findLeaderWithLostManifest(ctx)
		if err != nil || leader == nil {
			return err
		}
		if b.Runtime.Elapsed() > deadline {
			return fmt.Errorf("partition %016x did not publish its lost manifest within %s, and nothing was changed",
				leader.FirstHash, timeouts.FinalFlush)
		}
		// The flush that this step requests compares the log with the bucket.
		if _, err := b.suspendWrites(ctx, deadline); err != nil {
			return err
		}
		if err := sched.Sleep(ctx, b.Runtime, timeouts.AbandonmentStepInterval); err != nil {
			return err
		}
	}
	return nil
}

// findLeaderWithLostManifest returns nil if there is none.
func (b *abandonment) findLeaderWithLostManifest(ctx context.Context) (*controllerpb.GroupReport, error) {
	clusterMap, observed := b.Cluster.QueryAllNodes(ctx, timeouts.LossProbe)
	manifests, lostRanges, err := bucket.LoadReadableManifests(ctx, b.Guard)
	if err != nil {
		return nil, fmt.Errorf("read the manifests: %w", err)
	}
	for _, group := range clusterMap.GetPartitions() {
		leader := observed.GetLeaderReport(group)
		if leader == nil || leader.Divergence != "" || leader.BucketGap != "" {
			continue
		}
		isOlder := func(stored *format.Manifest) bool {
			hashRange := keyspace.GetRange(stored)
			isLost := lostRanges[hashRange] != nil || stored.LastVersion < leader.PublishedVersion
			return isLost && hashRange.OverlapsRange(keyspace.GetRange(leader))
		}
		if slices.ContainsFunc(manifests, isOlder) {
			return leader, nil
		}
	}
	return nil, nil
}
