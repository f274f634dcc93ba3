package controller

import (
	"context"
	"errors"
	"io/fs"
	"log/slog"
	"sync/atomic"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// viewStore holds the node's current view, and keeps a copy of its map on the disk. Any task may read the view.
type viewStore struct {
	runtime      sched.Runtime
	files        disk.FS
	logger       *slog.Logger
	mapVersion   prometheus.Gauge
	getClusterID func() uint64

	view atomic.Pointer[view]
	// saveSignal wakes runMapWriter.
	saveSignal sched.Signal
}

// newViewStore starts with the map on the disk.
func newViewStore(options *AgentOptions, getClusterID func() uint64, mapVersion prometheus.Gauge) *viewStore {
	s := &viewStore{
		runtime: options.Runtime, files: options.FS, logger: options.Logger, mapVersion: mapVersion,
		getClusterID: getClusterID, saveSignal: options.Runtime.NewSignal(),
	}
	s.view.Store(&view{clusterMap: s.loadMap()})
	return s
}

func (s *viewStore) updateView(update func(next *view)) {
	current := s.view.Load()
	next := &view{
		clusterMap: current.clusterMap, hints: current.hints, localGroups: current.localGroups,
		controllerAddress: current.controllerAddress,
	}
	update(next)
	s.view.Store(next)
}

func (s *viewStore) getMap() *clustermap.Map { return s.view.Load().clusterMap }

// adoptMap replaces the node's map if candidate is newer.
func (s *viewStore) adoptMap(candidate *clustermap.Map) {
	if current := s.getMap(); candidate.IsNewerThan(current.Epoch, current.Version) {
		s.updateView(func(next *view) { next.clusterMap = candidate })
		s.mapVersion.Set(float64(candidate.Version))
		s.saveSignal.Notify()
	}
}

func (s *viewStore) setControllerAddress(address string) {
	if s.view.Load().controllerAddress != address {
		s.updateView(func(next *view) { next.controllerAddress = address })
	}
}

func (s *viewStore) getMapFileName() string {
	return "cluster-map-" + clustermap.FormatID(s.getClusterID())
}

// loadMap returns the map on disk, or an empty one: the file is a cache.
func (s *viewStore) loadMap() *clustermap.Map {
	empty := &clustermap.Map{}
	data, err := disk.ReadFile(s.files, s.getMapFileName())
	if err == nil {
		var loaded *clustermap.Map
		loaded, err = empty.ApplyEncodedUpdate(data)
		if err == nil {
			return loaded
		}
	}
	if !errors.Is(err, fs.ErrNotExist) {
		s.logger.Warn("ignored the cluster map file", "error", err)
	}
	return empty
}

func (s *viewStore) runMapWriter(ctx context.Context) error {
	for s.saveSignal.Wait(ctx, sched.NoTimeout) && ctx.Err() == nil {
		if err := disk.WriteFileAtomically(s.files, s.getMapFileName(), s.getMap().Encode()); err != nil {
			s.logger.Warn("cannot write the cluster map file", "error", err)
			s.saveSignal.Notify()
		}
		_ = sched.Sleep(ctx, s.runtime, timeouts.MapWriteInterval) // The loop condition checks ctx.
	}
	return nil
}
