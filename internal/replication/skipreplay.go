package replication

// SkippingStateMachine is implemented by a StateMachine that stores its state beyond the checkpoint.
type SkippingStateMachine interface {
	// SkipReplay follows the Restore of a starting replica. It advances the state as far as it can without
	// the log, and returns the index of that state. The replica must have applied those entries before, and
	// the log must have synced all that this changed, including the commit index.
	SkipReplay() (appliedIndex uint64, err error)
}

// skipReplay needs no membership from the skipped entries, because the checkpoint has the newest applied one.
func (g *Group) skipReplay() {
	machine, canSkip := g.machine.(SkippingStateMachine)
	if !canSkip || g.host.err != nil {
		return
	}
	index, err := machine.SkipReplay()
	if !g.check(err) || index == g.appliedIndex {
		return
	}
	for _, entry := range g.log.ListTermStarts(index) {
		g.coldStarts.recordAppliedEntry(entry)
	}
	g.logger.Info("skipped the replay of the backlog", "entry_count", index-g.appliedIndex)
	g.appliedIndex = index
	g.log.SetApplied(index, false)
}
