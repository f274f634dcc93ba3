package main

import (
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// replacementCheck precedes the first delete of restore-sessions --in-place. A refusal during the import would end it,
// and leave up to restoreParallelism sessions missing or short.
type replacementCheck struct {
	cluster *client.Client
	source  pastState
	// addedPrefix precedes the IDs of source in the cluster.
	addedPrefix string

	mutex sync.Mutex // guards quotas and sizes
	// quotas has the policies with max_bytes, by prefix.
	quotas map[string]*sizeQuota
	// sizes has the current size of each session that is under one of them, by its ID in source.
	sizes map[string]quotaSize
}

// quotaSize has the two sizes that max_bytes limits.
type quotaSize struct{ sizeBytes, overheadBytes uint64 }

// sizeQuota is a policy's max_bytes, and the replaced sessions that it counts.
type sizeQuota struct {
	maxBytes   uint64
	sessionIDs []string
}

// checkPolicies fails if a policy would refuse the delete or the import of one of sessionIDs, which are IDs in source.
func (c *replacementCheck) checkPolicies(ctx context.Context, sessionIDs []string) error {
	c.quotas, c.sizes = map[string]*sizeQuota{}, map[string]quotaSize{}
	runtime := sched.NewSystemRuntime()
	err := sched.RunConcurrently(runtime, restoreParallelism, len(sessionIDs), func(index int) error {
		return c.addSession(ctx, sessionIDs[index])
	})
	if errors.Is(err, client.ErrPermissionDenied) || errors.Is(err, client.ErrInvalidArgument) {
		return nil // Only an admin token may read policies, and release 0.4.0 has none.
	} else if err != nil || len(c.quotas) == 0 {
		return err
	}
	restoredSizes, err := c.measureSource(ctx)
	if err != nil {
		return fmt.Errorf("measure the restored sessions: %w", err)
	}
	for _, prefix := range slices.Sorted(maps.Keys(c.quotas)) {
		usage, err := c.cluster.GetUsage(ctx, &client.GetUsageRequest{Prefix: prefix})
		if err != nil {
			return fmt.Errorf("count prefix %q: %w", prefix, err)
		}
		// The sessions that grow can be replaced before those that shrink.
		quota, peak := c.quotas[prefix], quotaSize{usage.SizeBytes, usage.OverheadBytes}
		for _, sessionID := range quota.sessionIDs {
			current, restored := c.sizes[sessionID], restoredSizes[sessionID]
			peak.sizeBytes += max(restored.sizeBytes, current.sizeBytes) - current.sizeBytes
			peak.overheadBytes += max(restored.overheadBytes, current.overheadBytes) - current.overheadBytes
		}
		if peakSize := max(peak.sizeBytes, peak.overheadBytes); peakSize >= quota.maxBytes {
			return fmt.Errorf("prefix %q would have up to %d bytes, and its max_bytes is %d; raise the quota",
				prefix, peakSize, quota.maxBytes)
		}
	}
	return nil
}

func (c *replacementCheck) addSession(ctx context.Context, sessionID string) error {
	own, err := c.cluster.GetPolicy(ctx, &client.GetPolicyRequest{Prefix: c.addedPrefix + sessionID})
	if err != nil {
		return fmt.Errorf("read the policies of session %q: %w", c.addedPrefix+sessionID, err)
	}
	var quotas []*client.Policy
	for _, policy := range append(own.Inherited, own) {
		switch {
		case policy.ReadOnly:
			return fmt.Errorf("the policy of prefix %q is read-only", policy.Prefix)
		case policy.Hold:
			return fmt.Errorf("prefix %q has a hold", policy.Prefix)
		case policy.MaxBytes != 0:
			quotas = append(quotas, policy)
		}
	}
	if len(quotas) == 0 {
		return nil
	}
	head, err := c.cluster.Stat(ctx, &client.StatRequest{SessionId: c.addedPrefix + sessionID, MeasuresSize: true})
	if err != nil && !errors.Is(err, client.ErrNotFound) && !errors.Is(err, client.ErrDataLoss) {
		return fmt.Errorf("measure session %q: %w", c.addedPrefix+sessionID, err)
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.sizes[sessionID] = quotaSize{}
	if err == nil {
		overhead := uint64(len(c.addedPrefix+sessionID)+len(head.Metadata)) + head.NextIndex - head.FirstIndex
		c.sizes[sessionID] = quotaSize{head.GetSizeBytes(), overhead}
	}
	for _, policy := range quotas {
		if c.quotas[policy.Prefix] == nil {
			c.quotas[policy.Prefix] = &sizeQuota{maxBytes: policy.MaxBytes}
		}
		c.quotas[policy.Prefix].sessionIDs = append(c.quotas[policy.Prefix].sessionIDs, sessionID)
	}
	return nil
}

// measureSource returns the size in source of each session of sizes. It omits the damaged ones, as the import does.
func (c *replacementCheck) measureSource(ctx context.Context) (map[string]quotaSize, error) {
	sizes := map[string]quotaSize{}
	options := bucket.ExportOptions{SessionIDs: slices.Sorted(maps.Keys(c.sizes)), Cutoff: c.source.cutoff}
	addCommit := func(sessionID string, commit format.Commit) error {
		size, isKnown := sizes[sessionID]
		if !isKnown {
			size.overheadBytes = uint64(len(c.addedPrefix + sessionID))
		}
		size.overheadBytes += uint64(commit.MessageCount) + uint64(len(commit.Metadata))
		if commit.MessageCount > 0 {
			decodedSize, err := payload.GetDecodedSize(commit.Payload)
			if err != nil {
				return err
			}
			size.sizeBytes += uint64(decodedSize)
		}
		sizes[sessionID] = size
		return nil
	}
	err := bucket.Export(ctx, sched.NewSystemRuntime(), c.source.view, options, addCommit)
	if errors.Is(err, bucket.ErrDamageSkipped) {
		err = nil
	}
	return sizes, err
}
