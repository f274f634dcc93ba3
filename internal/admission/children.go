package admission

// childSet has the children of an owner by their keys. Among many tokens nearly each has one group, which then costs no
// operation on a map.
type childSet struct {
	// first is nil, or a child that is not in others.
	first  *owner
	others map[any]*owner
}

// findChild returns nil for a missing key.
func (s *childSet) findChild(key any) *owner {
	if s.first != nil && s.first.key == key {
		return s.first
	} else if len(s.others) == 0 {
		return nil
	}
	return s.others[key]
}

func (s *childSet) addChild(child *owner) {
	if s.first == nil {
		s.first = child
		return
	}
	if s.others == nil {
		s.others = map[any]*owner{}
	}
	s.others[child.key] = child
}

func (s *childSet) removeChild(child *owner) {
	if s.first == child {
		s.first = nil
	} else {
		delete(s.others, child.key)
	}
}

func (s *childSet) isEmpty() bool { return s.first == nil && len(s.others) == 0 }

func (s *childSet) iterateChildren(yield func(*owner) bool) {
	if s.first != nil && !yield(s.first) {
		return
	}
	for _, child := range s.others {
		if !yield(child) {
			return
		}
	}
}
