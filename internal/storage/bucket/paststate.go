package bucket

import (
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"strings"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/tree"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// ErrNoState is wrapped by the errors that report that a store lacks the requested state.
var ErrNoState = errors.New("the store lacks that state")

// PartitionState is a published state of a hash range that need not be its newest.
type PartitionState struct {
	// Manifest is the manifest SourceID, or follows from it by splits and adopted flushes.
	Manifest *format.Manifest
	SourceID format.ManifestID
	// NewestCommitTime is the LastCommitTime of the range's newest manifest, and newestVersion is its version counter.
	NewestCommitTime int64
	newestVersion    uint64
	// HadRoutingKeys is true if the range's newest manifest has routing keys.
	HadRoutingKeys bool
	// IsExpiring is true if the cluster may have started to delete the objects of Manifest.
	IsExpiring bool
	// nextFlush is nil, or the run that follows Manifest. It has a commit after the requested time.
	nextFlush *formatpb.Run
}

func newPartitionState(manifest, newest *format.Manifest) PartitionState {
	return PartitionState{
		Manifest: manifest, SourceID: format.GetManifestID(manifest), NewestCommitTime: newest.LastCommitTime,
		newestVersion: format.GetVersionCounter(newest), HadRoutingKeys: newest.HasRoutingKeys,
	}
}

// Describe returns the state for an operator.
func (s PartitionState) Describe() *pb.RestoredPartition {
	return &pb.RestoredPartition{
		FirstHash: fmt.Sprintf("%016x", s.Manifest.FirstHash), LastHash: fmt.Sprintf("%016x", s.Manifest.LastHash),
		ManifestKey: s.SourceID.GetKey(), LastCommitTime: s.Manifest.LastCommitTime,
		NewestCommitTime: max(s.NewestCommitTime, s.Manifest.LastCommitTime),
	}
}

func (s PartitionState) hasSameSource(other PartitionState) bool {
	return s.SourceID == other.SourceID &&
		format.GetFileID(s.nextFlush.GetFile()) == format.GetFileID(other.nextFlush.GetFile())
}

// stateView shows its own manifests in place of those of the store, and no copies under latest/.
type stateView struct {
	objstore.Store
	manifests *memstore.Store
}

func (v stateView) selectStore(key string) objstore.Store {
	name, isCopy := strings.CutPrefix(key, ManifestCopyPrefix)
	if isCopy && !strings.Contains(name, "/") || strings.HasPrefix(key, format.ManifestPrefix) {
		return v.manifests
	}
	return v.Store
}

// Get implements objstore.Store.
func (v stateView) Get(ctx context.Context, key string, offset, length int64) ([]byte, error) {
	return v.selectStore(key).Get(ctx, key, offset, length)
}

// List implements objstore.Store.
func (v stateView) List(ctx context.Context, prefix, startAfter string) ([]objstore.ObjectInfo, bool, error) {
	return v.selectStore(prefix).List(ctx, prefix, startAfter)
}

func openView(ctx context.Context, store objstore.Store, manifests []*format.Manifest) (objstore.Store, error) {
	view := stateView{store, memstore.New()}
	for _, manifest := range manifests {
		if err := PublishManifest(ctx, view.manifests, manifest); err != nil {
			return nil, err
		}
	}
	return view, nil
}

// OpenStates returns a view of store in which states are the newest ones. A restore reads it.
func OpenStates(ctx context.Context, store objstore.Store, states []PartitionState) (objstore.Store, error) {
	var manifests []*format.Manifest
	for _, state := range states {
		manifests = append(manifests, state.Manifest)
	}
	return openView(ctx, store, manifests)
}

// Cutoff hides the changes after a time in the flushes that contain that time. Its zero value hides nothing.
type Cutoff struct {
	// Time is in Unix microseconds.
	Time int64
	// OmitsSession, unless nil, selects sessions to hide entirely. Any task may call it, also twice for one session.
	OmitsSession func(sessionID string, head format.Head) bool
	isCutRun     map[format.ObjectID]bool
}

// OpenStatesForExport is OpenStates for the result of LoadStatesAsOf. The view also has the flush that contains asOf,
// so that an export with the returned Cutoff has each session whose last change in that flush is not after asOf.
func OpenStatesForExport(
	ctx context.Context, store objstore.Store, states []PartitionState, asOf time.Time,
) (objstore.Store, Cutoff, error) {
	cutoff := Cutoff{Time: asOf.UnixMicro(), isCutRun: map[format.ObjectID]bool{}}
	var manifests []*format.Manifest
	for _, state := range states {
		manifest := state.Manifest.CloneVT()
		if state.nextFlush != nil {
			manifest.Runs = append(manifest.Runs, state.nextFlush)
			cutoff.isCutRun[format.GetFileID(state.nextFlush.File)] = true
		}
		manifests = append(manifests, manifest)
	}
	view, err := openView(ctx, store, manifests)
	return view, cutoff, err
}

// applyToRuns must precede the creation of an iterator over runs.
func (c Cutoff) applyToRuns(runs []tree.RunReader) {
	if last := len(runs) - 1; last >= 0 && c.isCutRun[format.GetFileID(runs[last].Run.File)] {
		runs[last] = runs[last].HideLaterEntries(c.Time)
	}
}

// BuildRewoundManifests is BuildRestoredManifests for states. Their histories start above the versions of all later
// manifests, which clients may hold.
func BuildRewoundManifests(
	states []PartitionState, generation, random uint64, now time.Time,
) (manifests []*format.Manifest, err error) {
	for _, state := range states {
		manifest, err := buildRestoredManifest(state.Manifest, state.newestVersion, generation, random)
		if err != nil {
			return nil, err
		}
		// The abandoned manifests remain the states of the earlier times, so that this restore can be undone.
		manifest.LastCommitTime = max(now.UnixMicro(), state.NewestCommitTime)
		manifests = append(manifests, manifest)
	}
	return manifests, nil
}

// readSettingValues returns the defaults if store has no intact settings.
func readSettingValues(
	ctx context.Context, runtime sched.Runtime, store objstore.Store,
) (clustersettings.Values, error) {
	stored, err := ReadSettings(ctx, runtime, store)
	if errors.Is(err, format.ErrCorrupt) || err == nil && stored.Revision == 0 {
		return clustersettings.GetDefaults(), nil
	}
	decoded := &controllerpb.StoredSettings{}
	if err == nil {
		err = proto.Unmarshal(stored.Data[:len(stored.Data)-crc32.Size], decoded)
	}
	return clustersettings.FromProto(decoded.Settings), err
}
