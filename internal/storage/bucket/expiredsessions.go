package bucket

import (
	"context"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/policy"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// LoadExpiryCheck returns a function that reports whether a session with head would have expired by now, by its TTL or
// by the store's current retention or policies. An import of it would start that time again. Any task may call it.
func LoadExpiryCheck(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
) (func(sessionID string, head format.Head) bool, error) {
	settings, err := readSettingValues(ctx, runtime, store)
	if err != nil {
		return nil, err
	}
	table, err := ReadTenantTable(ctx, store)
	now := runtime.Now()
	return func(sessionID string, head format.Head) bool {
		hasEnded := func(lifetime time.Duration) bool {
			return lifetime != 0 && now.Sub(time.UnixMicro(head.UpdateTime)) >= lifetime
		}
		policies := policy.AppendMatches(nil, table, sessionID)
		return !slices.ContainsFunc(policies, func(p policy.Policy) bool { return p.IsHeld }) &&
			(hasEnded(head.Extensions.GetTTL()) || hasEnded(settings.Retention) ||
				slices.ContainsFunc(policies, func(p policy.Policy) bool { return hasEnded(p.Retention) }))
	}, err
}
