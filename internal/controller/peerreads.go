package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// peerReadTimeout is short, because a replica also asks for data that no other one has.
	peerReadTimeout = 2 * time.Second
	// maxPeerReadCount bounds the disk reads that other replicas cause at a time.
	maxPeerReadCount = 16
)

// FetchIndexPages returns stored pages of an index file from the first other replica that has them.
func (a *Agent) FetchIndexPages(ctx context.Context, file *formatpb.IndexFile, offset int64) ([]byte, error) {
	response, err := a.callPeers(ctx, keyspace.GetRange(file), &message{
		Content: &controllerpb.ControlMessage_ReadIndexPages{
			ReadIndexPages: &controllerpb.IndexPagesRequest{File: file, Offset: offset},
		},
	})
	return response.GetIndexPages(), err
}

// FetchCachedCommits is the commitcache.ReadFunc of the session's other replicas.
func (a *Agent) FetchCachedCommits(
	ctx context.Context, sessionID string, rewriteVersion, low, high uint64,
) (commits []format.Commit, err error) {
	hash := uint64(keyspace.HashSessionID(sessionID))
	response, err := a.callPeers(ctx, keyspace.Range{First: hash, Last: hash}, &message{
		Content: &controllerpb.ControlMessage_ReadCachedCommits{ReadCachedCommits: &controllerpb.CachedCommitsRequest{
			SessionId: []byte(sessionID), RewriteVersion: rewriteVersion, LowIndex: low, HighIndex: high,
		}},
	})
	for _, commit := range response.GetCachedCommits().GetCommits() {
		commits = append(commits, format.Commit{
			Version: commit.Version, FirstIndex: commit.FirstIndex, MessageCount: commit.MessageCount,
			CommitTime: commit.CommitTime, Payload: commit.Payload,
		})
	}
	return commits, err
}

// callPeers returns the first successful response of the other replicas of hashRange.
func (a *Agent) callPeers(ctx context.Context, hashRange keyspace.Range, request *message) (*message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, calls := sched.NewFuture[*message](a.options.Runtime), sched.NewGroup(a.options.Runtime, 0)
	for _, peer := range a.findPeers(hashRange) {
		calls.Go(func() error {
			response, err := a.endpoint.Call(ctx, peer.Address, &message{ToNodeId: peer.Id, Content: request.Content},
				peerReadTimeout)
			if err == nil {
				result.Set(response, nil)
				cancel()
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		result.Set(nil, err)
	}
	result.Set(nil, errors.New("no other replica is known"))
	return result.Wait(ctx, 0)
}

// findPeers returns the other members of the local groups that overlap hashRange.
func (a *Agent) findPeers(hashRange keyspace.Range) (peers []*clustermap.Node) {
	current := a.view.Load()
	for _, group := range current.localGroups {
		if group.FirstHash == GroupID || !keyspace.GetRange(group).OverlapsRange(hashRange) {
			continue
		}
		for _, member := range group.Membership.GetMembers() {
			address := current.clusterMap.GetMemberAddress(member)
			isListed := func(peer *clustermap.Node) bool { return peer.Id == member.NodeId }
			if address != a.options.Address && !slices.ContainsFunc(peers, isListed) {
				peers = append(peers, &clustermap.Node{Id: member.NodeId, Address: address})
			}
		}
	}
	return peers
}

// handlePeerRead reads the disk in another task. The sender repeats a request that it drops.
func (a *Agent) handlePeerRead(ctx context.Context, tasks *sched.Group, request *message) {
	if a.peerReadCount.Load() >= maxPeerReadCount {
		return
	}
	a.peerReadCount.Add(1)
	tasks.Go(func() error {
		defer a.peerReadCount.Add(-1)
		response, err := a.readForPeer(ctx, request)
		if err != nil {
			response = channel.NewErrorResponse(codes.NotFound, "%s: %v", a.options.Address, err)
		}
		a.endpoint.Respond(request, response)
		return nil
	})
}

func (a *Agent) readForPeer(ctx context.Context, request *message) (*message, error) {
	if content := request.GetReadIndexPages(); content != nil {
		pages, err := a.options.ReadIndexPages(content.File, content.Offset)
		return &message{Content: &controllerpb.ControlMessage_IndexPages{IndexPages: pages}}, err
	}
	content, cached := request.GetReadCachedCommits(), &controllerpb.CachedCommits{}
	commits, err := a.options.ReadCachedCommits(ctx, string(content.GetSessionId()), content.GetRewriteVersion(),
		content.GetLowIndex(), content.GetHighIndex())
	for _, commit := range commits {
		cached.Commits = append(cached.Commits, &controllerpb.CachedCommits_Commit{
			Version: commit.Version, FirstIndex: commit.FirstIndex, MessageCount: commit.MessageCount,
			CommitTime: commit.CommitTime, Payload: commit.Payload,
		})
	}
	return &message{Content: &controllerpb.ControlMessage_CachedCommits{CachedCommits: cached}}, err
}
