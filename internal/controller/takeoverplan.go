package controller

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/placement"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const copyAdvice = "if it is a copy, repeat the copy while the source cluster is stopped"

func (t *takeover) checkPublishedState(ctx context.Context) (err error) {
	if t.request.Restore {
		_, err = t.loadCompleteManifests(ctx)
	}
	return err
}

// loadCompleteManifests returns the published state, if every object that it references exists.
func (t *takeover) loadCompleteManifests(ctx context.Context) ([]*format.Manifest, error) {
	manifests, err := bucket.LoadManifests(ctx, t.store, format.AllHashes)
	if errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) {
		return nil, newRefusal("the store is incomplete: %v; %s", err, copyAdvice)
	} else if err != nil {
		return nil, fmt.Errorf("read the manifests: %w", err)
	}
	var unchecked []*format.Manifest
	for _, manifest := range manifests {
		if id := format.GetManifestID(manifest); !t.isChecked[id] {
			unchecked = append(unchecked, manifest)
			t.isChecked[id] = true
		}
	}
	missing, err := bucket.FindMissingObjects(ctx, t.runtime, t.store, unchecked)
	examples := strings.Join(missing.Examples, "; ")
	switch {
	case err != nil:
		return nil, fmt.Errorf("check the referenced objects: %w", err)
	case missing.IndexPartCount > 0:
		return nil, newRefusal("the store is incomplete: index files are missing or damaged (%s); %s",
			examples, copyAdvice)
	case missing.DataObjectCount > 0 && !t.request.AllowMissingData:
		return nil, newRefusal("the store is incomplete: %d data objects are missing (%s); %s, or pass "+
			"--allow-missing-data to restore the other sessions", missing.DataObjectCount, examples, copyAdvice)
	}
	return manifests, nil
}

func (t *takeover) buildManifests(ctx context.Context) ([]*format.Manifest, error) {
	if !t.request.Restore {
		partitionCount := cmp.Or(int(t.request.PartitionCount), placement.GetPartitionCount(len(t.nodes)))
		return clustermap.NewEmptyManifests(t.cluster.Generation, partitionCount), nil
	}
	manifests, err := t.loadCompleteManifests(ctx)
	if err != nil {
		return nil, err
	}
	return bucket.BuildRestoredManifests(manifests, t.cluster.Generation, t.runtime.Uint64())
}

// listReplacedClusters returns the predecessors, and the clusters that those were still notifying.
func (t *takeover) listReplacedClusters(ctx context.Context) (replaced []*clusterRecord, err error) {
	now := t.runtime.Now()
	for _, cluster := range t.predecessors {
		cluster.ReplacementTime = now.UnixMicro()
		replaced = append(replaced, cluster)
		plan, err := loadOptionalPlan(ctx, t.store, cluster.ClusterId)
		if err == nil {
			replaced = append(replaced, plan.predecessors...)
		} else if !errors.Is(err, format.ErrCorrupt) {
			return nil, err
		}
	}
	return slices.DeleteFunc(replaced, func(cluster *clusterRecord) bool { return !needsNotices(cluster, now) }), nil
}

func (t *takeover) writePlan(ctx context.Context) (*bootstrapPlan, error) {
	manifests, err := t.buildManifests(ctx)
	if err != nil {
		return nil, err
	}
	plan := &bootstrapPlan{clusterMap: clustermap.NewInitialMap(t.listNodes(), manifests)}
	t.addBucketFormat(plan.clusterMap)
	if err := t.addSettings(ctx, plan.clusterMap); err != nil {
		return nil, err
	}
	for _, manifest := range manifests {
		plan.manifests = append(plan.manifests, format.EncodeManifest(manifest))
	}
	if plan.predecessors, err = t.listReplacedClusters(ctx); err != nil {
		return nil, err
	}
	data := plan.encode()
	if _, err := decodePlan(data); err != nil {
		return nil, newRefusal("the manifests in the bucket do not form a cluster: %v", err)
	}
	if err := t.store.Put(ctx, bucket.GetPlanKey(t.cluster.ClusterID), data); err != nil {
		return nil, fmt.Errorf("write the bootstrap plan: %w", err)
	}
	return plan, nil
}
