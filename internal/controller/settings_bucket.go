package controller

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// settingsPrefix has one object per revision, so that a late PUT cannot replace newer settings.
	settingsPrefix        = "settings/"
	settingsRetryInterval = 2 * time.Second
	// settingsCheckInterval is the period at which the leader looks for a lost or damaged object.
	settingsCheckInterval = time.Minute
)

func getSettingsKey(revision uint64) string { return fmt.Sprintf("%s%016x", settingsPrefix, revision) }

// bucketSettings is the bucket's highest revision, as read or written in one term of the controller.
type bucketSettings struct {
	leaderTerm uint64
	// settings is nil if the bucket has none. If isDamaged, it has the object's revision and the default
	// values, which delete nothing.
	settings  *pb.ClusterSettings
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
// once per term and per settingsCheckInterval, and writes once per revision.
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
	for checkTime := u.runtime.Elapsed() + settingsCheckInterval; ctx.Err() == nil; {
		u.signal.Wait(ctx, max(0, checkTime-u.runtime.Elapsed()))
		if now := u.runtime.Elapsed(); now >= checkTime {
			checkTime = now + settingsCheckInterval
			u.needsRead = true
		}
		state := u.getMachineState()
		if state == nil || state.leaderTerm == 0 {
			continue
		}
		if err := u.uploadSettings(ctx, state); err != nil && ctx.Err() == nil {
			u.logger.Warn("cannot synchronize the cluster settings with the bucket", "error", err)
			u.signal.Notify()
			_ = sched.Sleep(ctx, u.runtime, settingsRetryInterval) // The loop condition checks ctx.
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
	if err := u.store.Put(ctx, key, clustermap.EncodeSettings(settings)); err != nil {
		return false, fmt.Errorf("write %s: %w", key, err)
	}
	return true, nil
}

func (u *settingsUploader) readBucketSettings(ctx context.Context, store objstore.Store) (*bucketSettings, error) {
	var revision uint64
	err := objstore.ListAll(ctx, store, settingsPrefix, func(object objstore.ObjectInfo) error {
		listed, err := strconv.ParseUint(strings.TrimPrefix(object.Key, settingsPrefix), 16, 64)
		if err == nil && object.Key == getSettingsKey(listed) {
			revision = max(revision, listed)
		}
		return nil
	})
	if err != nil {
		return nil, fmt.Errorf("list %s: %w", settingsPrefix, err)
	}
	if revision == 0 {
		return &bucketSettings{}, nil
	}
	key := getSettingsKey(revision)
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	settings, err := clustermap.DecodeSettings(data)
	if errors.Is(err, format.ErrCorrupt) {
		u.logger.Error("replacing damaged settings in the bucket with the cluster's, or else the defaults",
			"key", key, "error", err)
		return &bucketSettings{settings: clustersettings.GetDefaults().ToProto(revision), isDamaged: true}, nil
	}
	return &bucketSettings{settings: settings}, err
}
