package subscription

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// AddRelay returns a pending subscription whose pushes come from other nodes. ActivateRelay must follow.
func (o *Outlet) AddRelay(request Request) *Subscription {
	return o.add(request, func(*Subscription) {})
}

// ActivateRelay allows calls of Push. A new task runs onEnd when the subscription ends, also if it has ended already.
// queueResponse must not call the Hub.
func (s *Subscription) ActivateRelay(onEnd func(), queueResponse func(isSubscribed bool)) {
	h := s.outlet.hub
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.state == ended {
		h.options.Runtime.Go(onEnd)
	}
	s.onEnd = onEnd
	s.activateLocked(true, queueResponse)
}

// Push sends push, which has no IDs, or ends the subscription.
func (s *Subscription) Push(push *pb.Push) {
	h, content := s.outlet.hub, encodePush(nil, push)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	if s.state == active {
		h.lastSerial++
		s.pushLocked(h.lastSerial, content)
	}
}
