package fakecluster

import (
	"bytes"
	"cmp"
	"slices"
	"strconv"
	"strings"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// subscription has the request of its next page, and the previous page of a session.
type subscription struct {
	request  *pb.Request
	lastPage *pb.ReadResponse
}

// IgnoreSubscriptions makes the nodes treat the fields of docs/subscriptions.md like those of release 0.4.
func (c *Cluster) IgnoreSubscriptions() { c.update(func() { c.state.ignoresSubscriptions = true }) }

// ApplyWrite executes a commit or a delete as if another client had sent it to the leader.
func (c *Cluster) ApplyWrite(request *pb.Request) (response *pb.Response) {
	c.update(func() { response = c.state.execute(request, "", nil) })
	c.sendPushes()
	return response
}

// GetSubscriptionCount counts those of one node.
func (c *Cluster) GetSubscriptionCount(nodeIndex int) (count int) {
	c.update(func() {
		for _, connection := range c.nodes[nodeIndex].connections {
			count += len(connection.subscriptions)
		}
	})
	return count
}

// EndSubscriptions ends all current ones, as a node does for a slow connection.
func (c *Cluster) EndSubscriptions() {
	c.visitSubscriptions(func(*connection, *subscription) (*pb.Push, bool) { return nil, true })
}

// sendPushes gives each subscription the changes since its last page as one push.
func (c *Cluster) sendPushes() { c.visitSubscriptions((*connection).getPushLocked) }

func (c *Cluster) visitSubscriptions(getPush func(*connection, *subscription) (_ *pb.Push, isEnded bool)) {
	c.pushMutex.Lock()
	defer c.pushMutex.Unlock()
	for _, n := range c.nodes {
		for _, connection := range n.getConnections() {
			batch := new(pb.ResponseBatch)
			c.update(func() {
				connection.subscriptions = slices.DeleteFunc(connection.subscriptions, func(s *subscription) bool {
					if connection.isSilentLocked() {
						return false
					}
					push, isEnded := getPush(connection, s)
					if push != nil {
						push.Ids, batch.Pushes = []uint64{s.request.Id}, append(batch.Pushes, push)
					}
					if isEnded {
						batch.EndedIds = append(batch.EndedIds, s.request.Id)
					}
					return isEnded
				})
			})
			if batch.SizeVT() > 0 {
				connection.sendBatch(batch)
			}
		}
	}
}

// addSubscriptions follows the sending of responses, which answer requests.
func (c *connection) addSubscriptions(requests []*pb.Request, responses []*pb.Response) {
	c.node.cluster.update(func() {
		for _, response := range responses {
			index := slices.IndexFunc(requests, func(request *pb.Request) bool { return request.Id == response.Id })
			if response.IsSubscribed && !slices.Contains(c.canceledIDs, response.Id) {
				added := &subscription{request: requests[index].CloneVT()}
				added.advance(response.Read, response.WatchPrefix)
				c.subscriptions = append(c.subscriptions, added)
			}
		}
	})
	c.node.cluster.sendPushes()
}

func (s *subscription) advance(page *pb.ReadResponse, changes *pb.WatchPrefixResponse) {
	if changes != nil {
		s.request.WatchPrefix.Cursor = changes.Cursor
		return
	}
	read := s.request.Read
	s.lastPage, read.FromIndex, read.LastCount, read.KnownVersion = page, new(page.NextIndex), nil, page.KnownVersion
	if read.Limit > 0 {
		read.Limit -= page.NextIndex - page.FirstIndex
	}
}

func (c *connection) getPushLocked(s *subscription) (_ *pb.Push, isEnded bool) {
	current := &c.node.cluster.state
	if watch := s.request.WatchPrefix; watch != nil {
		changes := current.listChanges(watch).WatchPrefix
		if s.advance(nil, changes); len(changes.Changes) == 0 {
			return nil, false
		}
		return &pb.Push{WatchPrefix: changes}, false
	}
	read, lastPage := s.request.Read, s.lastPage
	route := c.node.getRoutesLocked().FindRoute(uint64(keyspace.HashSessionID(read.SessionId)))
	response := current.readSession(read)
	page := response.Read
	isContinuation := page.RewriteVersion == cmp.Or(lastPage.RewriteVersion, page.RewriteVersion) &&
		page.FirstIndex == lastPage.NextIndex
	switch {
	case route.LeaderAddress != c.node.cluster.Addresses[c.node.index]:
		return nil, true
	case page.Version == lastPage.Version:
		return nil, false
	case page.HasMore || !isContinuation && !page.Truncated:
		return nil, true
	}
	s.advance(page, nil)
	push := page.CloneVT()
	if lastPage.Version != 0 && bytes.Equal(page.Metadata, lastPage.Metadata) {
		push.Metadata = nil
	}
	return &pb.Push{Read: push}, !response.IsSubscribed && !page.Closed
}

// readSession answers a read of a session that may be missing.
func (s *state) readSession(request *pb.ReadRequest) *pb.Response {
	if s.ignoresSubscriptions {
		request = request.CloneVT()
		request.PushCredit, request.WithMetadata, request.WithTruncations = 0, false, false
	}
	page := new(pb.ReadResponse)
	if current := s.sessions[request.SessionId]; current != nil {
		page = current.readPage(request)
	} else if request.PushCredit == 0 {
		return newNotFoundResponse(request.SessionId)
	}
	isAtLimit := request.Limit > 0 && request.Limit == uint64(len(page.Messages))
	return &pb.Response{Read: page, IsSubscribed: request.PushCredit > 0 && !page.HasMore && !page.Closed && !isAtLimit}
}

// listChanges has one version counter for all partitions, which is the cursor.
func (s *state) listChanges(request *pb.WatchPrefixRequest) *pb.Response {
	afterVersion, err := strconv.ParseUint(cmp.Or(request.Cursor, "0"), 10, 64)
	if err != nil || s.ignoresSubscriptions {
		return &pb.Response{Error: backend.NewInvalidArgumentError("the operation or its cursor is unknown")}
	}
	page := &pb.WatchPrefixResponse{Cursor: strconv.FormatUint(s.lastVersion, 10)}
	addChange := func(change *pb.SessionChange) {
		isSkipped := request.Cursor == "" && (request.SkipExisting || change.Deleted)
		if !isSkipped && change.Version > afterVersion && strings.HasPrefix(change.SessionId, request.Prefix) {
			page.Changes = append(page.Changes, change)
		}
	}
	for id, current := range s.sessions {
		addChange(&pb.SessionChange{
			SessionId: id, Version: current.version, FirstIndex: current.firstIndex,
			NextIndex: uint64(len(current.messages)), RewriteVersion: current.rewriteVersion,
			Closed: current.extensions.IsClosed,
		})
	}
	for id, version := range s.deleteVersions {
		addChange(&pb.SessionChange{SessionId: id, Version: version, Deleted: true})
	}
	slices.SortFunc(page.Changes, func(a, b *pb.SessionChange) int { return cmp.Compare(a.Version, b.Version) })
	return &pb.Response{WatchPrefix: page, IsSubscribed: request.PushCredit > 0}
}
