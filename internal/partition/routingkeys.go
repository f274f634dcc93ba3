package partition

import (
	"slices"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// routingKeySwitch is a leader's part in enabling routing keys. Its invariant: while the cluster map and the manifest
// have the same odd step, the partition has no entry whose ID has a routing key, and no such write is accepted.
type routingKeySwitch struct {
	// target is the controller's record in the cluster map, or nil.
	target *controllerpb.GroupRecord
	// step is the last one that this leader has decided to reach.
	step, refusedStep uint32
	// isBusy is set during a scan, and while an edit is proposed.
	isBusy bool
	// hasKeyedWrite is set by the writes with a routing key that the current scan can miss.
	hasKeyedWrite bool
}

func (s *routingKeySwitch) isReserved(manifest *format.Manifest) bool {
	return !manifest.HasRoutingKeys && format.IsReservingStep(max(s.step, manifest.RoutingKeyStep))
}

// FollowRoutingKeys makes the node's leaders move their manifests toward target, the controller's record.
func (s *Shards) FollowRoutingKeys(target *controllerpb.GroupRecord) {
	if target.GetHasRoutingKeys() {
		s.manager.node.HasRoutingKeys.Store(true)
	}
	for _, own := range s.shards {
		for _, p := range own.partitions {
			if p.writer == nil || p.state.Manifest.HasRoutingKeys {
				continue
			}
			p.writer.routingKeys.target = target
			if target.GetHasRoutingKeys() || target.GetRoutingKeyStep() > p.state.Manifest.RoutingKeyStep {
				p.state.Group.Wake()
			}
		}
	}
}

// observeRoutingKeys precedes the replacement of the manifest by next.
func (p *partition) observeRoutingKeys(next *format.Manifest) {
	if next.HasRoutingKeys {
		p.shard.node.HasRoutingKeys.Store(true)
	}
	// A watch of a missing session would otherwise stay in a partition that the session no longer belongs to.
	if previous := p.state.Manifest; previous != nil &&
		(previous.HasRoutingKeys != next.HasRoutingKeys || previous.RoutingKeyStep != next.RoutingKeyStep) {
		p.endWatches()
	}
}

func (p *partition) advanceRoutingKeys() {
	if p.writer == nil || p.state.Manifest.HasRoutingKeys {
		return
	}
	keys, manifest := &p.writer.routingKeys, p.state.Manifest
	isEnabled, targetStep := keys.target.GetHasRoutingKeys(), keys.target.GetRoutingKeyStep()
	switch {
	case keys.isBusy, !isEnabled && targetStep <= max(manifest.RoutingKeyStep, keys.refusedStep):
	case !p.IsReady() || !p.state.Group.CanPropose():
	case !isEnabled && format.IsReservingStep(targetStep) && keys.step < targetStep:
		p.startRoutingKeyScan()
	default:
		keys.step, keys.isBusy = max(keys.step, targetStep), true
		edit := format.NewEdit(manifest)
		edit.EnablesRoutingKeys, edit.RoutingKeyStep = isEnabled, keys.step
		edit.RoutingKeyVersion = keys.target.GetRoutingKeyVersion()
		p.flushes.ProposeEdit(edit)
		// The edit is repeated if a split has made it invalid.
		p.state.Group.Barrier(func(bool) { keys.isBusy = false })
	}
}

// startRoutingKeyScan refuses no request, so an attempt does not disturb a partition that has such sessions.
func (p *partition) startRoutingKeyScan() {
	w := p.writer
	keys, step := &w.routingKeys, w.routingKeys.target.GetRoutingKeyStep()
	keys.isBusy, keys.hasKeyedWrite = true, slices.ContainsFunc(w.proposals, func(pending proposal) bool {
		return slices.ContainsFunc(pending.writes, func(write acceptedWrite) bool {
			return keyspace.HasRoutingKey(write.SessionID)
		})
	})
	firstHash := p.state.Group.ID()
	w.node.Tasks.Go(func() error {
		isFound, err := w.shard.reader.HasRoutingKeyID(w.node.Context, firstHash)
		w.shard.host.Post(func() {
			keys.isBusy = false
			switch {
			case err != nil: // The next FollowRoutingKeys repeats the scan.
			case isFound || keys.hasKeyedWrite:
				keys.refusedStep = step
			default:
				keys.step = step
			}
		})
		return nil
	})
}

// getReportedRoutingKeyStep counts a reservation from its publication until its release is in the log. A recovery can
// continue from a cluster map that predates the release, and that controller must not take it for a consent.
func (p *partition) getReportedRoutingKeyStep() uint32 {
	return max(p.state.Published.RoutingKeyStep, p.state.Manifest.RoutingKeyStep&^1)
}

func (p *partition) getRefusedRoutingKeyStep() uint32 {
	if p.writer == nil {
		return 0
	}
	return p.writer.routingKeys.refusedStep
}
