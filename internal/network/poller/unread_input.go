package poller

import "time"

// sampleInterval is the minimum time between two samples of a socket's unread size.
const sampleInterval = 10 * time.Millisecond

// unreadInput measures the age of messages while the reader of a socket has not caught up with its input. The zero
// value means that it has.
type unreadInput struct {
	// readSize counts the bytes that have left the socket.
	readSize       int64
	nextSampleTime time.Time
	// samples holds those that include the start of the current message, the oldest first.
	samples []inputSample
	// messageAge is a lower bound of the time since the current message started to arrive.
	messageAge time.Duration
}

// inputSample states that the first arrivedSize bytes of the unread input had arrived at time.
type inputSample struct {
	time        time.Time
	arrivedSize int64
}

func (b *unreadInput) isEmpty() bool { return b.nextSampleTime.IsZero() }

// addMessage sets messageAge. isBuffered means that the first byte of the message has already left the socket.
func (b *unreadInput) addMessage(now time.Time, isBuffered bool, getUnreadSize func() int) {
	if b.isEmpty() {
		b.nextSampleTime = now.Add(sampleInterval)
	} else if !now.Before(b.nextSampleTime) {
		b.nextSampleTime = now.Add(sampleInterval)
		b.samples = append(b.samples, inputSample{now, b.readSize + int64(getUnreadSize())})
	}
	requiredSize := b.readSize
	if !isBuffered {
		requiredSize++
	}
	for len(b.samples) > 0 && b.samples[0].arrivedSize < requiredSize {
		b.samples = b.samples[1:]
	}
	b.messageAge = 0
	if len(b.samples) > 0 {
		b.messageAge = now.Sub(b.samples[0].time)
	}
}
