package router

import (
	"cmp"
	"context"
	"slices"
	"sync"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// FetchVersionBounds returns the next version of every partition. A node uses it to start the delete of prefix.
// Applications use DeletePrefix.
func (r *Router) FetchVersionBounds(ctx context.Context, prefix string) (bounds backend.VersionBounds, err error) {
	var mutex sync.Mutex // guards bounds
	err = r.visitPartitions(ctx, func(ctx context.Context, hashes keyspace.Range) (uint64, error) {
		request := &pb.ListPartitionRequest{FirstHash: hashes.First, Prefix: prefix, Limit: 1, AcceptsShortPage: true}
		response, err := r.dispatcher.execute(ctx, &call{
			request: pb.Request{ListPartition: request}, hash: hashes.First, class: reads,
		})
		if err != nil {
			return 0, err
		}
		page := response.GetListPartition()
		bound := backend.VersionBound{LastHash: min(page.LastHash, hashes.Last), NextVersion: page.NextVersion}
		mutex.Lock()
		defer mutex.Unlock()
		bounds = append(bounds, bound)
		return page.LastHash, nil
	})
	slices.SortFunc(bounds, func(a, b backend.VersionBound) int { return cmp.Compare(a.LastHash, b.LastHash) })
	return bounds, err
}
