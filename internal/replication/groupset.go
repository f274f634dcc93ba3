package replication

import (
	"cmp"
	"log/slog"
	"math"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/node/peers"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
)

// Options configure a GroupSet.
type Options struct {
	Clock      interface{ Now() time.Time }
	Log        *logstore.Store
	NodeState  *peers.NodeState
	Formats    *clusterformat.Gate
	Verifier   DiskVerifier
	Tombstones Tombstones
	Address    string
	// IsFirstBoot is true if the node has created its identity in this boot.
	IsFirstBoot bool
	Logger      *slog.Logger
	Metrics     *Metrics
	// Table is shared by all shards of the node, of which this one has ShardIndex.
	Table      *ShardTable
	ShardIndex int
}

// GroupSet holds the replicas of one event loop. It creates them, and passes them the loop's events.
type GroupSet struct {
	host        Host
	options     Options
	application Application
	metrics     *Metrics

	groups       map[uint64]*Group
	sortedGroups []*Group
	awakeGroups  []*Group
	// isDegraded and counts describe the last tick.
	isDegraded bool
	counts     replicaCounts
}

// NewGroupSet returns a set that is empty until LoadGroups.
func NewGroupSet(host Host, options Options) *GroupSet {
	return &GroupSet{host: host, options: options, metrics: options.Metrics, groups: map[uint64]*Group{}}
}

// LoadGroups starts a replica and its rejoin check for each of logs that Options.Table assigns to this shard.
func (s *GroupSet) LoadGroups(application Application, logs []*logstore.Group) {
	s.application = application
	for _, log := range logs {
		if s.options.Table.isAssigned(log.ID(), s.options.ShardIndex) {
			s.loadGroup(log).rejoinCheck.start(false)
		}
	}
}

// Close stops all replicas.
func (s *GroupSet) Close() {
	for _, group := range s.sortedGroups {
		group.close()
	}
}

// GetGroup returns nil if this shard has no replica of the group.
func (s *GroupSet) GetGroup(id uint64) *Group { return s.groups[id] }

// Groups returns the local replicas sorted by group ID. The slice is never modified.
func (s *GroupSet) Groups() []*Group { return s.sortedGroups }

// claimGroup precedes the creation of a replica. It returns false if any shard has one.
func (s *GroupSet) claimGroup(id uint64) bool {
	return s.options.Table.claimGroup(id, s.options.ShardIndex)
}

func (s *GroupSet) setGroup(id uint64, group *Group) {
	groups := slices.DeleteFunc(slices.Clone(s.sortedGroups), func(other *Group) bool { return other.id == id })
	delete(s.groups, id)
	if group != nil {
		s.groups[id] = group
		groups = append(groups, group)
		slices.SortFunc(groups, func(a, b *Group) int { return cmp.Compare(a.id, b.id) })
	}
	s.sortedGroups = groups
}

// ProcessAwakeGroups lets the groups with pending work propose, send and apply.
func (s *GroupSet) ProcessAwakeGroups() {
	count := len(s.awakeGroups)
	for index := 0; index < count && s.host.Err() == nil; index++ {
		s.awakeGroups[index].process()
	}
	s.awakeGroups = slices.Delete(s.awakeGroups, 0, count)
}

// HasAwakeGroups reports whether ProcessAwakeGroups has work.
func (s *GroupSet) HasAwakeGroups() bool { return len(s.awakeGroups) > 0 }

// GetElectionDeadline returns the time at which HandleElectionTimeouts has work.
func (s *GroupSet) GetElectionDeadline() time.Duration {
	deadline := time.Duration(math.MaxInt64)
	for _, group := range s.sortedGroups {
		deadline = min(deadline, group.election.deadline)
	}
	return deadline
}

// DelayElections keeps all election timeouts from expiring within delay.
func (s *GroupSet) DelayElections(delay time.Duration) {
	for _, group := range s.sortedGroups {
		group.election.extendDeadline(delay)
	}
}

// HandleElectionTimeouts starts the campaigns that are due.
func (s *GroupSet) HandleElectionTimeouts() {
	now := s.host.Now()
	for _, group := range s.sortedGroups {
		if now >= group.election.deadline {
			group.election.handleTimeout()
		}
	}
}

// Tick runs the periodic work of all replicas.
func (s *GroupSet) Tick() {
	s.isDegraded = false
	leaderCount, leaderlessCount := 0, 0
	for _, group := range s.sortedGroups {
		group.tick()
		if group.isLeading {
			leaderCount++
		} else if group.Leader() == nil {
			leaderlessCount++
		}
	}
	counts := replicaCounts{len(s.sortedGroups), leaderCount, leaderlessCount}
	s.metrics.replaceCounts(s.counts, counts)
	s.counts = counts
	if s.isDegraded || leaderlessCount > 0 {
		s.options.Verifier.RequestWrite()
	}
}

// IsDegraded reports whether a leader had a lagging voter at the last Tick.
func (s *GroupSet) IsDegraded() bool { return s.isDegraded }

// NeedsReports reports whether any replica needs the reports of its rejoin check.
func (s *GroupSet) NeedsReports() bool {
	return slices.ContainsFunc(s.sortedGroups, func(g *Group) bool { return g.rejoinCheck.NeedsReports() })
}
