package controller

import (
	"context"
	"errors"
	"log/slog"
	"sync/atomic"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func getSettingsKey(revision uint64) string { return bucket.GetSettingsKey(revision) }

// bucketSettings is the bucket's highest revision, as read or written in one term of the controller.
type bucketSettings struct {
	leaderTerm uint64
	// settings is nil if the bucket has none. If the revision is unreadable, it has the default values, which
	// delete nothing.
	settings *pb.ClusterSettings
	// isDamaged is true if the object or its copy is missing or corrupt.
	isDamaged bool
}

func (b *bucketSettings) getIntactSettings() *pb.ClusterSettings {
	if b == nil || b.isDamaged {
		return nil
	}
	return b.settings
}

// getBucketSettings returns nil until the bucket has been read in this term.
func (l *leader) getBucketSettings() *bucketSettings {
	if known := l.loadBucketSettings(); known != nil && known.leaderTerm == l.term {
		return known
	}
	return nil
}

// settingsUploader keeps the bucket's copy current while this node leads the controller. It reads
// once per term and per timeouts.SettingsCheckInterval, and writes once per revision.
type settingsUploader struct {
	runtime         sched.Runtime
	store           objstore.Store
	logger          *slog.Logger
	getMachineState func() *machineState
	// signal is notified after each change of that state.
	signal sched.Signal

	bucketSettings atomic.Pointer[bucketSettings]
	// needsRead belongs to the task of runUploads.
	needsRead bool
}

func (u *settingsUploader) runUploads(ctx context.Context) error {
	for checkTime := u.runtime.Elapsed() + timeouts.SettingsCheckInterval; ctx.Err() == nil; {
		u.signal.Wait(ctx, max(0, checkTime-u.runtime.Elapsed()))
		if now := u.runtime.Elapsed(); now >= checkTime {
			checkTime = now + timeouts.SettingsCheckInterval
			u.needsRead = true
		}
		state := u.getMachineState()
		if state == nil || state.leaderTerm == 0 {
			continue
		}
		if err := u.uploadSettings(ctx, state); err != nil && ctx.Err() == nil {
			u.logger.Warn("cannot synchronize the cluster settings with the bucket", "error", err)
			u.signal.Notify()
			_ = sched.Sleep(ctx, u.runtime, timeouts.SettingsRetryInterval) // The loop condition checks ctx.
		}
	}
	return nil
}

func (u *settingsUploader) uploadSettings(ctx context.Context, state *machineState) (err error) {
	known := u.bucketSettings.Load()
	if known == nil || known.leaderTerm != state.leaderTerm || u.needsRead {
		known, err = u.readBucketSettings(ctx, u.store)
		if err != nil {
			return err
		}
		known.leaderTerm, u.needsRead = state.leaderTerm, false
		u.bucketSettings.Store(known)
	}
	committed := state.clusterMap.GetSettings()
	isWritten, err := u.writeIfMissing(ctx, committed, known)
	if isWritten {
		u.bucketSettings.Store(&bucketSettings{leaderTerm: state.leaderTerm, settings: committed})
	}
	return err
}

// writeIfMissing stores settings, unless known has them or a higher revision.
func (u *settingsUploader) writeIfMissing(
	ctx context.Context, settings *pb.ClusterSettings, known *bucketSettings,
) (isWritten bool, err error) {
	if settings.GetRevision() < known.settings.GetRevision() || proto.Equal(settings, known.getIntactSettings()) {
		return false, nil
	}
	key := getSettingsKey(settings.Revision)
	err = bucket.WriteSettings(ctx, u.store, key, clustermap.EncodeSettings(settings))
	return err == nil, err
}

func (u *settingsUploader) readBucketSettings(ctx context.Context, store objstore.Store) (*bucketSettings, error) {
	var settings *pb.ClusterSettings
	stored, err := bucket.ReadSettings(ctx, u.runtime, store)
	if stored.Revision == 0 {
		return &bucketSettings{}, err
	} else if err == nil {
		settings, err = clustermap.DecodeSettings(stored.Data)
	}
	if errors.Is(err, format.ErrCorrupt) {
		u.logger.Error("replacing damaged settings in the bucket with the cluster's, or else the defaults",
			"key", stored.Key, "error", err)
		return &bucketSettings{settings: clustersettings.GetDefaults().ToProto(stored.Revision), isDamaged: true}, nil
	}
	return &bucketSettings{settings: settings, isDamaged: !stored.IsRedundant}, err
}
