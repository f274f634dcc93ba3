package bucket

import (
	"context"
	"slices"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
)

// HasPlainRoutingKeyID reports whether a manifest without routing keys can have an entry whose ID has a routing key.
// A damaged index file counts as such an entry.
func (c *IndexCheck) HasPlainRoutingKeyID(ctx context.Context, manifests []*format.Manifest) (bool, error) {
	isFound := make([]bool, len(manifests))
	err := sched.RunConcurrently(c.runtime, referenceTaskCount, len(manifests), func(index int) (err error) {
		if manifests[index].HasRoutingKeys {
			return nil
		}
		var runs []tree.RunReader
		for _, run := range manifests[index].Runs {
			runs = append(runs, openRemoteRun(ctx, c.runtime, c.store, run))
		}
		if isFound[index], err = tree.HasRoutingKeyID(runs); tree.IsDamage(err) {
			isFound[index], err = true, nil
		}
		return err
	})
	return slices.Contains(isFound, true), err
}
