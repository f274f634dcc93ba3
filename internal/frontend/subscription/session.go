package subscription

import (
	"math"
	"slices"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/session"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// MaxPushedSize bounds the messages of a commit that is pushed. A read has the flow control for larger ones.
const MaxPushedSize = 64 << 10

// pageOptions are the options of a read that change its pages.
type pageOptions uint8

const (
	withCommitTimes pageOptions = 1 << iota
	withMetadata
	withTruncations
	pageOptionsLimit
)

// pagePosition is the end of the last page of a subscription to a session.
type pagePosition struct {
	// rewriteVersion is 0 while the session does not exist.
	rewriteVersion, nextIndex uint64
	// remainingCount is the part of the read's limit that no page has used.
	remainingCount uint64
	options        pageOptions
}

// AddSession returns a pending subscription for read, whose session ID it retains. ActivateSession must follow.
func (o *Outlet) AddSession(request Request, read *pb.ReadRequest) *Subscription {
	position := pagePosition{remainingCount: read.Limit}
	if read.Limit == 0 {
		position.remainingCount = math.MaxUint64
	}
	for index, isSet := range [...]bool{read.WithCommitTimes, read.WithMetadata, read.WithTruncations} {
		if isSet {
			position.options |= 1 << index
		}
	}
	return o.add(request, func(s *Subscription) {
		s.page = position
		o.hub.joinTopicLocked(s, &o.hub.sessions, read.SessionId)
	})
}

// ActivateSession continues page, which has every write to its session up to version. queueResponse must not call
// the Hub.
func (s *Subscription) ActivateSession(page *pb.ReadResponse, version uint64, queueResponse func(isSubscribed bool)) {
	s.outlet.hub.mutex.Lock()
	defer s.outlet.hub.mutex.Unlock()
	isCurrent := s.version <= version && !page.HasMore && !page.Closed
	s.version, s.page.rewriteVersion, s.page.nextIndex = version, page.RewriteVersion, page.NextIndex
	s.page.remainingCount -= page.NextIndex - page.FirstIndex
	s.activateLocked(isCurrent && s.page.remainingCount > 0, queueResponse)
}

func (h *Hub) pushToSessionLocked(t *topic, record *session.Record, historyVersion, clusterID uint64) {
	head, pages := &record.Head, &h.pages
	firstIndex := head.NextIndex - uint64(record.MessageCount)
	rewriteVersion := max(head.RewriteVersion, historyVersion)
	isPushable := !head.IsDeleted && head.FirstIndex <= firstIndex && pages.tryDecodeRecord(record)
	page := &pages.page
	page.FirstIndex, page.NextIndex, page.Version = firstIndex, head.NextIndex, head.Version
	page.RewriteVersion, page.ClusterId, page.Closed = rewriteVersion, clusterID, record.Extensions.IsClosed()
	firstSerial := h.lastSerial + 1
	h.lastSerial += uint64(len(pages.encoded))
	for _, s := range slices.Backward(t.subscriptions) {
		if head.Version <= s.version {
			continue
		}
		position := &s.page
		if s.version = head.Version; s.state == pending {
			continue
		}
		isCreation := position.rewriteVersion == 0 && head.RewriteVersion == head.Version
		isAppend := (isCreation || rewriteVersion == position.rewriteVersion) && firstIndex == position.nextIndex
		isTruncation := !isAppend && position.options&withTruncations != 0 &&
			head.RewriteVersion == head.Version && firstIndex < position.nextIndex
		if !isPushable || !isAppend && !isTruncation || uint64(record.MessageCount) > position.remainingCount {
			s.endLocked(true)
			continue
		}
		position.rewriteVersion, position.nextIndex = rewriteVersion, head.NextIndex
		position.remainingCount -= uint64(record.MessageCount)
		hasMetadata := position.options&withMetadata != 0 && record.Flags&session.HasMetadata != 0
		if record.MessageCount > 0 || isCreation || isTruncation || hasMetadata || page.Closed {
			variant := getVariant(position.options, isTruncation)
			s.pushLocked(firstSerial+uint64(variant), pages.encodePage(record, variant))
		}
		// The client ends the subscription of a closed session, because an end would make it drop its queue.
		if position.remainingCount == 0 {
			s.endLocked(true)
		}
	}
}

// getVariant numbers the pages that one record can become.
func getVariant(options pageOptions, isTruncation bool) pageOptions {
	if isTruncation {
		return options | pageOptionsLimit
	}
	return options
}

// pageEncoder encodes each variant of one record at most once, without allocation.
type pageEncoder struct {
	decoder     payload.Decoder
	page        pb.ReadResponse
	push        pb.Push
	commitTimes []int64
	encoded     [2 * pageOptionsLimit][]byte
	// isEncoded has a bit for each variant of the current record.
	isEncoded uint32
}

// tryDecodeRecord starts a record, and returns false if it is too large.
func (e *pageEncoder) tryDecodeRecord(record *session.Record) bool {
	e.isEncoded, e.page.Messages = 0, nil
	if record.Flags&session.IsFragmented != 0 {
		return false
	}
	size, err := payload.GetDecodedSize(record.Payload)
	if err != nil || size > MaxPushedSize {
		return false
	}
	e.page.Messages, err = e.decoder.Decode(record.Payload)
	return err == nil // A read reports the error.
}

// releaseRecord removes the references to the entry.
func (e *pageEncoder) releaseRecord() { clear(e.page.Messages) }

func (e *pageEncoder) encodePage(record *session.Record, variant pageOptions) []byte {
	if e.isEncoded&(1<<variant) != 0 {
		return e.encoded[variant]
	}
	page := &e.page
	page.CommitTimes, page.Metadata, page.KnownVersion = nil, nil, 0
	page.Truncated = variant&pageOptionsLimit != 0
	if variant&withCommitTimes != 0 {
		e.commitTimes = e.commitTimes[:0]
		for range record.MessageCount {
			e.commitTimes = append(e.commitTimes, record.GetCommitTime())
		}
		page.CommitTimes = e.commitTimes
	}
	// A created session without metadata has a record without it, but the first page of a watch has the field.
	isFirstRecord := record.Head.RewriteVersion == record.Head.Version && !page.Truncated
	if variant&withMetadata != 0 && (record.Flags&session.HasMetadata != 0 || isFirstRecord) {
		page.Metadata = append([]byte{}, record.Metadata...)
	}
	if variant&withTruncations != 0 {
		page.KnownVersion = page.Version
	}
	e.push.Read = page
	e.isEncoded, e.encoded[variant] = e.isEncoded|1<<variant, encodePush(e.encoded[variant], &e.push)
	return e.encoded[variant]
}
