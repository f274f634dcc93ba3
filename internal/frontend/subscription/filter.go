package subscription

import (
	"slices"

	"google.golang.org/protobuf/encoding/protowire"
)

// EndMatching ends the subscriptions for whose Request.Owner isMatch is true. It removes their pushes from taken, which
// is nil or a result of TakePushes, and from those that TakePushes has not returned.
func (o *Outlet) EndMatching(taken *Pushes, isMatch func(owner any) bool) {
	isKept := func(s *Subscription) bool { return !isMatch(s.owner) }
	o.endSubscriptions(slices.DeleteFunc(o.listSubscriptions(), isKept), true)
	o.hub.mutex.Lock()
	defer o.hub.mutex.Unlock()
	o.mutex.Lock()
	defer o.mutex.Unlock()
	for _, pushes := range []*Pushes{taken, o.unsent} {
		if pushes != nil {
			o.filterPushesLocked(pushes)
		}
	}
}

// filterPushesLocked drops the pushes to ended subscriptions, whose clients read from their positions again.
func (o *Outlet) filterPushesLocked(pushes *Pushes) {
	var filtered []byte
	for rest := pushes.Encoded; len(rest) > 0; {
		_, _, tagSize := protowire.ConsumeTag(rest)
		push, size := protowire.ConsumeBytes(rest[tagSize:])
		rest = rest[tagSize+size:]
		var content, ids []byte
		for len(push) > 0 {
			number, _, fieldSize := protowire.ConsumeField(push)
			if number == pushIDsField {
				encoded, _ := protowire.ConsumeBytes(push[1:])
				ids = o.appendActiveIDsLocked(ids, encoded)
			} else {
				content = append(content, push[:fieldSize]...)
			}
			push = push[fieldSize:]
		}
		if len(ids) > 0 {
			content = protowire.AppendBytes(protowire.AppendTag(content, pushIDsField, protowire.BytesType), ids)
			filtered = protowire.AppendTag(filtered, batchPushesField, protowire.BytesType)
			filtered = protowire.AppendBytes(filtered, content)
		}
	}
	o.hub.unsentSize.Add(int64(len(filtered) - len(pushes.Encoded)))
	pushes.Encoded, pushes.lastSerial = filtered, 0
}

func (o *Outlet) appendActiveIDsLocked(ids, encoded []byte) []byte {
	for len(encoded) > 0 {
		id, size := protowire.ConsumeVarint(encoded)
		if encoded = encoded[size:]; o.subscriptions[id] != nil {
			ids = protowire.AppendVarint(ids, id)
		}
	}
	return ids
}
