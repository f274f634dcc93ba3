package logstore

// The groups with IDs from firstSideLogID on belong to no Raft replica.
const (
	firstSideLogID = 0xfa57_c0b1_e5fa_5700
	// SideLogCount is the number of such groups.
	SideLogCount = 2
)

func (g *Group) isSideLog() bool { return g.ID()-firstSideLogID < SideLogCount }

// OpenSideLog returns a log that Groups omits, and creates it if necessary. number is below SideLogCount.
func (s *Store) OpenSideLog(number int) *Group {
	id := firstSideLogID + uint64(number)
	s.mutex.Lock()
	group := s.groups[id]
	s.mutex.Unlock()
	if group == nil {
		return s.CreateGroup(id, GroupState{})
	}
	return group
}
