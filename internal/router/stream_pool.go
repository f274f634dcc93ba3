package router

import (
	"context"
	"maps"
	"slices"
	"time"

	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// streamPool holds the newest stream for each key.
type streamPool struct {
	dispatcher *dispatcher
	byKey      map[streamKey]*stream
	// ordered has the streams in the order of their creation, including failed ones that byKey has replaced.
	ordered []*stream
}

// getOptionalStreamLocked returns a stream for watches, or nil if address has just failed.
func (p *streamPool) getOptionalStreamLocked(address string, now time.Duration) *stream {
	key := streamKey{address, smallWrites}
	if s := p.byKey[key]; s != nil && now < s.redialTime {
		return nil
	}
	return p.getStreamLocked(key)
}

// getStreamLocked returns a stream that has not failed, and may still be connecting.
func (p *streamPool) getStreamLocked(key streamKey) *stream {
	if s := p.byKey[key]; s != nil && s.failure == nil {
		return s
	}
	d := p.dispatcher
	ctx, cancel := context.WithCancel(d.lifetime)
	s := &stream{
		streamKey: key, dispatcher: d, cancelDial: cancel, hasWork: d.runtime.NewSignal(),
		watchedHashes: map[uint64]bool{},
	}
	s.silenceStart, s.isPingOutstanding = d.runtime.Elapsed(), true // The handshake counts as the first ping.
	p.byKey[key], p.ordered = s, append(p.ordered, s)
	clusterID := d.refresher.cluster.id
	d.startTask(func() {
		err := s.runReceiver(ctx, clusterID)
		d.mutex.Lock()
		defer d.mutex.Unlock()
		d.failStreamLocked(s, convertConnectionError(key.address, err))
	})
	return s
}

// removeStreamsLocked forgets the matching streams without closing them.
func (p *streamPool) removeStreamsLocked(isMatch func(*stream) bool) {
	maps.DeleteFunc(p.byKey, func(_ streamKey, s *stream) bool { return isMatch(s) })
	p.ordered = slices.DeleteFunc(p.ordered, isMatch)
}

// closeIdleStreamsLocked closes the idle streams without input since pingTime. A firewall that has dropped one
// connection has often dropped all, and a retry would otherwise wait for an unanswered ping on each in turn.
func (p *streamPool) closeIdleStreamsLocked(pingTime time.Duration, failure *pb.Error) {
	for _, s := range p.ordered {
		s.recordNewInput()
		if s.connection != nil && s.failure == nil && s.isIdleLocked() && s.lastInputTime < pingTime {
			p.dispatcher.failStreamLocked(s, failure)
			s.redialTime = 0 // Its node has not failed, so a watch may connect at once.
		}
	}
}
