package subscription

import (
	"cmp"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"sync/atomic"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/qcommit/qcommit/internal/frontend/capacity"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// pushOverhead is added to the size of each push, for the credit.
	pushOverhead = 64
	// An outlet holds up to maxOutletSize bytes of pushes, which covers a pause of 100 ms on the connection of a busy
	// node. While all together hold maxTotalSize, it holds minOutletSize.
	minOutletSize = 16 << 10
	maxOutletSize = 4 << 20
	maxTotalSize  = 64 << 20
	// maxPooledSize bounds a buffer that is reused.
	maxPooledSize = 256 << 10

	// lengthSize is the size of a length that grows after it is written. Protobuf allows a varint to be padded.
	lengthSize = 4
	// The field numbers of sessions.proto.
	batchPushesField protowire.Number = 10
	pushIDsField     protowire.Number = 1
)

// Connection is what an Outlet uses of its stream. Its methods are called with mutexes held.
type Connection interface {
	// ScheduleSend makes the stream call TakePushes, once the task that has called the Hub starts the senders.
	ScheduleSend()
	CountSubscriptions(change int32)
}

// Outlet has the subscriptions of one stream, and the encoded pushes that it has yet to send.
type Outlet struct {
	hub        *Hub
	connection Connection
	count      atomic.Int64

	// The mutex of the hub guards these fields.
	subscriptions map[uint64]*Subscription
	isClosed      bool
	// endingCount is the number of calls that are about to discard the unsent pushes.
	endingCount int

	mutex  sync.Mutex // guards the fields below; acquired last
	unsent *Pushes
}

// Pushes are the fields pushes and ended_ids of one ResponseBatch.
type Pushes struct {
	// Encoded has the field pushes, with its tags.
	Encoded  []byte
	EndedIDs []uint64
	// lastSerial identifies the content of the last push, whose two lengths are at pushOffset and idsOffset.
	lastSerial            uint64
	pushOffset, idsOffset int
}

var pushesPool = sync.Pool{New: func() any { return new(Pushes) }}

// NewOutlet returns an Outlet without subscriptions. The caller must call Close.
func (h *Hub) NewOutlet(connection Connection) *Outlet {
	return &Outlet{hub: h, connection: connection}
}

// Request describes a new subscription.
type Request struct {
	ID     uint64
	Credit uint32
	// Memory is released at the end of the subscription.
	Memory capacity.Grant
}

// add returns a pending subscription, or an ended one after Close and during EndAll. join adds it to its topic.
func (o *Outlet) add(request Request, join func(*Subscription)) *Subscription {
	s := &Subscription{outlet: o, id: request.ID, credit: request.Credit, memory: request.Memory}
	o.hub.mutex.Lock()
	defer o.hub.mutex.Unlock()
	if o.isClosed || o.endingCount > 0 {
		s.state = ended
		s.memory.Release()
		return s
	}
	if o.subscriptions == nil {
		o.subscriptions = map[uint64]*Subscription{}
	}
	if previous := o.subscriptions[s.id]; previous != nil {
		previous.endLocked(false)
	}
	o.subscriptions[s.id] = s
	o.count.Add(1)
	o.connection.CountSubscriptions(1)
	o.hub.count.Add(1)
	join(s)
	return s
}

// HasSubscriptions includes the pending ones.
func (o *Outlet) HasSubscriptions() bool { return o.count.Load() > 0 }

// Cancel ends the subscription with id, if there is one, without telling the client.
func (o *Outlet) Cancel(id uint64) {
	o.hub.mutex.Lock()
	defer o.hub.mutex.Unlock()
	if s := o.subscriptions[id]; s != nil {
		s.endLocked(false)
	}
}

// EndAll ends every subscription, and discards the pushes that TakePushes has not returned. None starts meanwhile,
// because it would continue after a gap.
func (o *Outlet) EndAll() { o.endAll(false) }

// Close is EndAll for these and all later subscriptions, without telling the client. It may be called more than once.
func (o *Outlet) Close() {
	o.endAll(true)
	o.ReleasePushes(o.TakePushes())
}

func (o *Outlet) endAll(closes bool) {
	o.hub.mutex.Lock()
	defer o.hub.mutex.Unlock()
	o.isClosed = o.isClosed || closes
	o.endingCount++
	defer func() { o.endingCount-- }()
	subscriptions := slices.Collect(maps.Values(o.subscriptions))
	o.hub.mutex.Unlock()
	slices.SortFunc(subscriptions, func(a, b *Subscription) int { return cmp.Compare(a.id, b.id) })
	o.hub.mutex.Lock()
	for index, s := range subscriptions {
		if s.endLocked(!closes); index%stepLength == stepLength-1 {
			o.hub.yieldLocked()
		}
	}
	o.mutex.Lock()
	defer o.mutex.Unlock()
	if o.unsent != nil {
		o.DiscardPushes(o.unsent)
	}
}

// TakePushes returns nil if there is nothing to send. ReleasePushes must follow.
func (o *Outlet) TakePushes() (pushes *Pushes) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	pushes, o.unsent = o.unsent, nil
	return pushes
}

// DiscardPushes keeps only the EndedIDs of pushes.
func (o *Outlet) DiscardPushes(pushes *Pushes) {
	o.hub.unsentSize.Add(-int64(len(pushes.Encoded)))
	pushes.Encoded, pushes.lastSerial = pushes.Encoded[:0], 0
}

// ReleasePushes ignores nil.
func (o *Outlet) ReleasePushes(pushes *Pushes) {
	if pushes == nil {
		return
	}
	o.DiscardPushes(pushes)
	if pushes.EndedIDs = nil; cap(pushes.Encoded) <= maxPooledSize {
		pushesPool.Put(pushes)
	}
}

// AddToBatch makes batch refer to pushes. A message encodes its unknown fields as they are.
func (p *Pushes) AddToBatch(batch *pb.ResponseBatch) {
	batch.ProtoReflect().SetUnknown(p.Encoded)
	batch.EndedIds = p.EndedIDs
}

func (o *Outlet) getUnsentLocked() *Pushes {
	if o.unsent == nil {
		o.unsent = pushesPool.Get().(*Pushes)
		o.connection.ScheduleSend()
	}
	return o.unsent
}

func (o *Outlet) addEndedID(id uint64) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	unsent := o.getUnsentLocked()
	unsent.EndedIDs = append(unsent.EndedIDs, id)
}

// tryAddPush returns false if the connection does not keep up. The IDs are the last field of a push, so that a further
// subscription to the same content adds only its ID.
func (o *Outlet) tryAddPush(id, serial uint64, content []byte) bool {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	unsent := o.getUnsentLocked()
	data, previousSize := unsent.Encoded, len(unsent.Encoded)
	size := previousSize + len(content)
	if size > minOutletSize && (size > maxOutletSize || o.hub.unsentSize.Load() > maxTotalSize) {
		return false
	}
	if unsent.lastSerial != serial {
		data = protowire.AppendTag(data, batchPushesField, protowire.BytesType)
		unsent.lastSerial, unsent.pushOffset = serial, len(data)
		data = append(append(data, 0, 0, 0, 0), content...)
		data = protowire.AppendTag(data, pushIDsField, protowire.BytesType)
		unsent.idsOffset = len(data)
		data = append(data, 0, 0, 0, 0)
	}
	data = protowire.AppendVarint(data, id)
	setLength(data[unsent.pushOffset:])
	setLength(data[unsent.idsOffset:])
	unsent.Encoded = data
	o.hub.unsentSize.Add(int64(len(data) - previousSize))
	return true
}

// setLength starts field with the length of its remainder, which is below 2^28.
func setLength(field []byte) {
	length := uint32(len(field) - lengthSize)
	binary.LittleEndian.PutUint32(field,
		0x808080|length&0x7f|length<<1&0x7f00|length<<2&0x7f0000|length<<3&0x7f000000)
}

// encodePush replaces the content of buffer with the fields of push.
func encodePush(buffer []byte, push *pb.Push) []byte {
	size := push.SizeVT()
	buffer = slices.Grow(buffer[:0], size)[:size]
	_, _ = push.MarshalToSizedBufferVT(buffer) // It fails only for a buffer that is too small.
	return buffer
}
