package backup

import (
	"context"
	"errors"
	"fmt"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// addSettings gives r the newest settings of source. If source has lost or damaged the revision that previous has, r
// keeps that one, because an earlier revision can have a shorter retention.
func (r *record) addSettings(ctx context.Context, source objstore.Store, previous *record) error {
	key, data, damage := bucket.ReadSettings(ctx, source)
	if damage != nil && !errors.Is(damage, format.ErrCorrupt) {
		return fmt.Errorf("read the cluster settings: %w", damage)
	}
	if key != "" {
		r.Settings = map[string][]byte{key: data}
	}
	for previousKey := range previous.Settings {
		if previous.Cluster == r.Cluster && previousKey > key {
			r.Settings, damage = previous.Settings, fmt.Errorf("%s of backup %s is missing", previousKey, previous.ID)
		} else if previous.Cluster == r.Cluster && previousKey == key && damage != nil {
			r.Settings = previous.Settings
		}
	}
	if damage != nil {
		r.OtherProblems = append(r.OtherProblems, "source: "+damage.Error())
	}
	return nil
}
