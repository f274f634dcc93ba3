package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// addSettings gives r the newest settings of source. If source has lost or damaged the revision that previous has, r
// keeps that one, because an earlier revision can have a shorter retention.
func (r *record) addSettings(ctx context.Context, source objstore.Store, previous *record) error {
	stored, err := bucket.ReadSettings(ctx, sched.NewSystemRuntime(), source)
	if err != nil && !errors.Is(err, format.ErrCorrupt) {
		return fmt.Errorf("read the cluster settings: %w", err)
	}
	if stored.Key != "" {
		r.Settings = map[string][]byte{stored.Key: stored.Data}
	}
	damage := cmp.Or(err, stored.Damage)
	for previousKey := range previous.Settings {
		if previous.Cluster == r.Cluster && previousKey > stored.Key {
			r.Settings, damage = previous.Settings, fmt.Errorf("%s of backup %s is missing", previousKey, previous.ID)
		} else if previous.Cluster == r.Cluster && previousKey == stored.Key && err != nil {
			r.Settings = previous.Settings
		}
	}
	if damage != nil {
		r.OtherProblems = append(r.OtherProblems, "source: "+damage.Error())
	}
	return nil
}
