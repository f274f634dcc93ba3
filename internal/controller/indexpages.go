package controller

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// indexPagesTimeout is short, because a replica also asks for files that have been collected.
	indexPagesTimeout = 2 * time.Second
	// maxIndexReadCount bounds the disk reads that other replicas cause at a time.
	maxIndexReadCount = 16
)

// FetchIndexPages returns stored pages of an index file from the first other replica that has them.
func (a *Agent) FetchIndexPages(ctx context.Context, file *formatpb.IndexFile, offset int64) ([]byte, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	request := &message{Content: &controllerpb.ControlMessage_ReadIndexPages{
		ReadIndexPages: &controllerpb.IndexPagesRequest{File: file, Offset: offset},
	}}
	result, calls := sched.NewFuture[[]byte](a.options.Runtime), sched.NewGroup(a.options.Runtime, 0)
	for _, address := range a.findPeerAddresses(format.GetRange(file)) {
		calls.Go(func() error {
			response, err := a.endpoint.Call(ctx, address, request, indexPagesTimeout)
			if err == nil {
				result.Set(response.GetIndexPages(), nil)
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

// findPeerAddresses returns the other members of the local groups that overlap hashRange.
func (a *Agent) findPeerAddresses(hashRange format.HashRange) (addresses []string) {
	current := a.view.Load()
	for _, group := range current.localGroups {
		if group.FirstHash == GroupID || !format.GetRange(group).OverlapsRange(hashRange) {
			continue
		}
		for _, member := range group.Membership.GetMembers() {
			address := current.clusterMap.GetMemberAddress(member)
			if address != a.options.Address && !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// handleIndexPagesRequest reads the disk in another task. The sender repeats a request that it drops.
func (a *Agent) handleIndexPagesRequest(tasks *sched.Group, request *message) {
	if a.indexReadCount.Load() >= maxIndexReadCount {
		return
	}
	a.indexReadCount.Add(1)
	tasks.Go(func() error {
		defer a.indexReadCount.Add(-1)
		content := request.GetReadIndexPages()
		pages, err := a.options.ReadIndexPages(content.GetFile(), content.GetOffset())
		response := &message{Content: &controllerpb.ControlMessage_IndexPages{IndexPages: pages}}
		if err != nil {
			response = channel.NewErrorResponse(codes.NotFound, "%s: %v", a.options.Address, err)
		}
		a.endpoint.Respond(request, response)
		return nil
	})
}
