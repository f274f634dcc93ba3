package frontend

import (
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/security"
)

// subscriberRights ends the subscriptions of a stream whose tokens have lost their rights. Each subscription has the
// principal that authorized it, which query.finish has checked again after the subscription was added.
type subscriberRights struct {
	// isUsed is set by the first subscription.
	isUsed, isCheckScheduled atomic.Bool
	// nextExpiry is the earliest expiry of a subscription's token in Unix microseconds, or 0 if there is none.
	nextExpiry atomic.Int64
	// The sender owns checkedVersion.
	checkedVersion security.RevocationVersion
}

func (r *subscriberRights) addSubscriber(s *Stream, principal *security.Principal) {
	if s.pipeline.Options.Security == nil {
		return
	}
	r.isUsed.Store(true)
	r.addExpiry(principal)
	r.scheduleCheck(s)
}

func (r *subscriberRights) addExpiry(principal *security.Principal) {
	if principal.ExpiryTime.IsZero() {
		return
	}
	for expiry := max(1, principal.ExpiryTime.UnixMicro()); ; {
		if next := r.nextExpiry.Load(); next != 0 && next <= expiry || r.nextExpiry.CompareAndSwap(next, expiry) {
			return
		}
	}
}

// scheduleCheck makes the sender check the rights of a stream that has no pushes.
func (r *subscriberRights) scheduleCheck(s *Stream) {
	if !s.outbox.outlet.HasSubscriptions() || r.isCheckScheduled.Swap(true) {
		return
	}
	sched.AfterFunc(s.pipeline.runtime, timeouts.SubscriberCheckInterval, func() {
		r.isCheckScheduled.Store(false)
		s.sendNow()
		r.scheduleCheck(s)
	})
}

// checkRights runs on the sender after it has taken a batch, so no push with a later commit passes a revocation. The
// client of an ended subscription repeats its request with the current rights. The other subscriptions continue, so
// one tenant's revocation does not disturb those that share its connection.
func (r *subscriberRights) checkRights(s *Stream) {
	if !r.isUsed.Load() {
		return
	}
	config := s.pipeline.Options.Security
	isStale, version, nextExpiry := config.Table.IsStale(), config.GetRevocationVersion(), r.nextExpiry.Load()
	if !isStale && version == r.checkedVersion && (nextExpiry == 0 || config.GetTime().UnixMicro() <= nextExpiry) {
		return
	}
	r.checkedVersion = version
	r.nextExpiry.Store(0)
	_, streamError := config.Authenticate(s.credential)
	s.outbox.outlet.EndMatching(s.outbox.pushes, func(owner any) bool {
		previous := owner.(*security.Principal)
		current, err := config.Reauthenticate(previous)
		if isStale || streamError != nil || err != nil || current.Role != previous.Role ||
			current.Prefix != previous.Prefix {
			return true
		}
		r.addExpiry(current)
		return false
	})
	s.pipeline.senders.startSenders()
}
