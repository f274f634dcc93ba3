package client

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// FetchVersionBounds returns the next version of every partition. A node uses it to start the delete of prefix.
// Applications use DeletePrefix.
func (c *Client) FetchVersionBounds(ctx context.Context, prefix string) (bounds backend.VersionBounds, err error) {
	var mutex sync.Mutex // guards bounds
	err = c.visitPartitions(ctx, func(ctx context.Context, hashes hashRange) (uint64, error) {
		request := &pb.ListPartitionRequest{FirstHash: hashes.first, Prefix: prefix, Limit: 1, AcceptsShortPage: true}
		response, err := c.execute(ctx, &call{
			request: pb.Request{ListPartition: request}, hash: hashes.first, class: reads,
		})
		if err != nil {
			return 0, err
		}
		page := response.GetListPartition()
		if page.GetNextVersion() == 0 {
			details := backend.NewInvalidArgumentError("prefix deletes need version 0.3.0 or later on every node")
			return 0, newRequestError(details)
		}
		bound := backend.VersionBound{LastHash: min(page.LastHash, hashes.last), NextVersion: page.NextVersion}
		mutex.Lock()
		defer mutex.Unlock()
		bounds = append(bounds, bound)
		return page.LastHash, nil
	})
	slices.SortFunc(bounds, func(a, b backend.VersionBound) int { return cmp.Compare(a.LastHash, b.LastHash) })
	return bounds, err
}
