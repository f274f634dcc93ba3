package bucket

import (
	"context"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// VisitRunObjects passes each row of the object table of run to visit.
func VisitRunObjects(
	ctx context.Context, runtime sched.Runtime, store objstore.Store, run *formatpb.Run, visit func(format.Object),
) error {
	return openRemoteRun(ctx, runtime, store, run).VisitObjects(func(_ int64, object format.Object) { visit(object) })
}

// VerifyRun checks the index of run, and its extents in hashRange whose objects isTrusted does not select.
// It returns the first defect of each data object by key. Damage of the index is an error.
func VerifyRun(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
	hashRange format.HashRange, run *formatpb.Run, isTrusted func(format.ObjectID) bool,
) (map[string]error, error) {
	v := &verifier{runtime: runtime, store: store, isTrusted: isTrusted}
	damagedKeys := map[string]error{}
	err := v.verifyRun(ctx, hashRange, run, damagedKeys)
	return damagedKeys, err
}
