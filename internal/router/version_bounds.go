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

// FetchVersionBounds returns the next version of every partition of prefix. A node uses it to start its delete.
// Applications use DeletePrefix.
func (r *Router) FetchVersionBounds(ctx context.Context, prefix string) (bounds backend.VersionBounds, err error) {
	var mutex sync.Mutex // guards bounds
	total := r.getPrefixRange(ctx, prefix)
	err = r.visitPartitions(ctx, total, func(ctx context.Context, hashes keyspace.Range) (uint64, error) {
		request := &pb.ListPartitionRequest{FirstHash: hashes.First, Prefix: prefix, Limit: 1, AcceptsShortPage: true}
		page, err := r.listPartition(ctx, request, total)
		if err != nil {
			return 0, err
		}
		bound := backend.VersionBound{LastHash: min(page.LastHash, hashes.Last), NextVersion: page.NextVersion}
		if bound.LastHash == total.Last {
			bound.LastHash = keyspace.AllHashes.Last // The bounds cover every hash.
		}
		mutex.Lock()
		defer mutex.Unlock()
		bounds = append(bounds, bound)
		return page.LastHash, nil
	})
	slices.SortFunc(bounds, func(a, b backend.VersionBound) int { return cmp.Compare(a.LastHash, b.LastHash) })
	return bounds, err
}
