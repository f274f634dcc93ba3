package ownership

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// selectRestorePoint makes the checks read the states that the request selects, in place of the newest ones. Each call
// selects them again, because the old cluster runs until it is fenced.
func (t *takeover) selectRestorePoint(ctx context.Context) (err error) {
	point := t.Request.RestorePoint
	if point == nil {
		return nil
	}
	advice := "choose a later time"
	if point.GetLastComplete() {
		advice = "wait for the replication, or pass --allow-missing-data to restore everything else"
		if t.Request.AllowMissingData {
			advice = "wait for the replication, or omit --last-complete to start that partition empty"
		}
		t.states, err = bucket.LoadLastCompleteStates(ctx, t.runtime, t.store, t.Request.AllowMissingData)
	} else {
		t.states, err = bucket.LoadStatesAsOf(ctx, t.runtime, t.store, time.UnixMicro(point.GetAsOfTime()))
	}
	if errors.Is(err, bucket.ErrNoState) || errors.Is(err, format.ErrCorrupt) {
		return channel.NewRefusal("%v; %s", err, advice)
	} else if err != nil {
		return fmt.Errorf("select the manifests: %w", err)
	}
	for _, state := range t.states {
		if state.IsExpiring {
			return channel.NewRefusal("the state of partition %v at that time has left the history window, and a "+
				"DELETE of its objects can still take effect; %s, or use backup restore-sessions",
				keyspace.GetRange(state.Manifest), advice)
		}
	}
	view, err := bucket.OpenStates(ctx, t.store, t.states)
	t.indexCheck.SetStore(view)
	// The old cluster may have deleted objects of an earlier state since their last check.
	clear(t.isChecked)
	for _, state := range t.states {
		t.isChecked[format.GetManifestID(state.Manifest)] = point.GetLastComplete()
	}
	return err
}

// buildRewoundManifests takes the selected manifests, or their successors by adopted flushes.
func (t *takeover) buildRewoundManifests(manifests []*format.Manifest) ([]*format.Manifest, error) {
	for index, manifest := range manifests {
		t.states[index].Manifest = manifest
		t.restored = append(t.restored, t.states[index].Describe())
	}
	return bucket.BuildRewoundManifests(t.states, t.cluster.Generation, t.runtime.Uint64(), t.runtime.Now())
}
