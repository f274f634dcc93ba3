package controller

import (
	"context"
	"errors"
	"slices"
	"sync/atomic"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
	"github.com/qcommit/qcommit/internal/storage/commitcache"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// maxPeerReadCount bounds the disk reads that other replicas cause at a time.
	maxPeerReadCount = 16
)

// PeerReader reads flushed data from the disks of other replicas, and serves their reads of this one.
type PeerReader struct {
	runtime           sched.Runtime
	address           string
	endpoint          *channel.Endpoint
	views             *viewStore
	readIndexPages    func(file *formatpb.IndexFile, offset int64) ([]byte, error)
	readCachedCommits commitcache.ReadFunc
	readCount         atomic.Int32
}

// FetchIndexPages returns stored pages of an index file from the first other replica that has them.
func (r *PeerReader) FetchIndexPages(ctx context.Context, file *formatpb.IndexFile, offset int64) ([]byte, error) {
	response, err := r.callPeers(ctx, keyspace.GetRange(file), &message{
		Content: &controllerpb.ControlMessage_ReadIndexPages{
			ReadIndexPages: &controllerpb.IndexPagesRequest{File: file, Offset: offset},
		},
	})
	return response.GetIndexPages(), err
}

// FetchCachedCommits is the commitcache.ReadFunc of the session's other replicas.
func (r *PeerReader) FetchCachedCommits(
	ctx context.Context, sessionID string, rewriteVersion, low, high uint64,
) (commits []format.Commit, err error) {
	hash := uint64(keyspace.HashSessionID(sessionID))
	response, err := r.callPeers(ctx, keyspace.Range{First: hash, Last: hash}, &message{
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
func (r *PeerReader) callPeers(ctx context.Context, hashRange keyspace.Range, request *message) (*message, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	result, calls := sched.NewFuture[*message](r.runtime), sched.NewGroup(r.runtime, 0)
	for _, peer := range r.findPeers(hashRange) {
		calls.Go(func() error {
			response, err := r.endpoint.Call(ctx, peer.Address, &message{ToNodeId: peer.Id, Content: request.Content},
				timeouts.PeerRead)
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
func (r *PeerReader) findPeers(hashRange keyspace.Range) (peers []*clustermap.Node) {
	current := r.views.view.Load()
	for _, group := range current.localGroups {
		if group.FirstHash == GroupID || !keyspace.GetRange(group).OverlapsRange(hashRange) {
			continue
		}
		for _, member := range group.Membership.GetMembers() {
			address := current.clusterMap.GetMemberAddress(member)
			isListed := func(peer *clustermap.Node) bool { return peer.Id == member.NodeId }
			if address != r.address && !slices.ContainsFunc(peers, isListed) {
				peers = append(peers, &clustermap.Node{Id: member.NodeId, Address: address})
			}
		}
	}
	return peers
}

// handlePeerRead reads the disk in another task. The sender repeats a request that it drops.
func (r *PeerReader) handlePeerRead(ctx context.Context, tasks *sched.Group, request *message) {
	if r.readCount.Load() >= maxPeerReadCount {
		return
	}
	r.readCount.Add(1)
	tasks.Go(func() error {
		defer r.readCount.Add(-1)
		response, err := r.readForPeer(ctx, request)
		if err != nil {
			response = channel.NewErrorResponse(codes.NotFound, "%s: %v", r.address, err)
		}
		r.endpoint.Respond(request, response)
		return nil
	})
}

func (r *PeerReader) readForPeer(ctx context.Context, request *message) (*message, error) {
	if content := request.GetReadIndexPages(); content != nil {
		pages, err := r.readIndexPages(content.File, content.Offset)
		return &message{Content: &controllerpb.ControlMessage_IndexPages{IndexPages: pages}}, err
	}
	content, cached := request.GetReadCachedCommits(), &controllerpb.CachedCommits{}
	commits, err := r.readCachedCommits(ctx, string(content.GetSessionId()), content.GetRewriteVersion(),
		content.GetLowIndex(), content.GetHighIndex())
	for _, commit := range commits {
		cached.Commits = append(cached.Commits, &controllerpb.CachedCommits_Commit{
			Version: commit.Version, FirstIndex: commit.FirstIndex, MessageCount: commit.MessageCount,
			CommitTime: commit.CommitTime, Payload: commit.Payload,
		})
	}
	return &message{Content: &controllerpb.ControlMessage_CachedCommits{CachedCommits: cached}}, err
}
