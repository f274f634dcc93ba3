package ownership

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

const (
	// takeoverRequestKey holds the ClusterRecord of a cluster that is about to take the store.
	takeoverRequestKey = bucket.InitPrefix + "takeover"
)

type clusterRecord = controllerpb.ClusterRecord

// getAnswerKey returns the key at which a running cluster answers the takeover request of requesterID.
func getAnswerKey(requesterID uint64) string {
	return bucket.InitPrefix + "answer-" + clustermap.FormatID(requesterID)
}

func newClusterRecord(cluster bucket.ClusterMarker, nodes []*clustermap.Node) *clusterRecord {
	return &clusterRecord{
		FormatVersion: fenceFormatVersion, ClusterId: cluster.ClusterID, Generation: cluster.Generation,
		Addresses: listAddresses(nodes),
	}
}

// newClaim is newClusterRecord with the identities of the nodes, because an address can pass to another node.
func newClaim(cluster bucket.ClusterMarker, nodes []*clustermap.Node) *clusterRecord {
	claim := newClusterRecord(cluster, nodes)
	for _, node := range nodes {
		if !clustermap.IsExcluded(node) {
			claim.Nodes = append(claim.Nodes, &clustermap.Node{Id: node.Id, Address: node.Address})
		}
	}
	return claim
}

// listAddresses returns the distinct addresses of the nodes that have not left, sorted.
func listAddresses(nodes []*clustermap.Node) (addresses []string) {
	for _, node := range nodes {
		if !clustermap.HasLeft(node) && node.Address != "" {
			addresses = append(addresses, node.Address)
		}
	}
	slices.Sort(addresses)
	return slices.Compact(addresses)
}

// readClusterRecord returns nil if the object is missing or damaged.
func readClusterRecord(ctx context.Context, store objstore.Store, key string) (*clusterRecord, error) {
	record := &clusterRecord{}
	data, err := store.Get(ctx, key, 0, objstore.WholeObject)
	if err != nil && !errors.Is(err, objstore.ErrNotFound) {
		return nil, fmt.Errorf("read %s: %w", key, err)
	}
	if isValid := clustermap.DecodeRecord(data, record) == nil; !isValid {
		return nil, nil
	}
	if record.FormatVersion != fenceFormatVersion {
		return nil, fmt.Errorf("%s has format version %d, expected %d", key, record.FormatVersion, fenceFormatVersion)
	}
	return record, nil
}

// loadClusterRecord takes the addresses from the claim of cluster, or else from its plan, or has none.
func loadClusterRecord(
	ctx context.Context, store objstore.Store, cluster bucket.ClusterMarker,
) (*clusterRecord, error) {
	if record, err := readClusterRecord(ctx, store, bucket.GetClaimKey(cluster)); record != nil || err != nil {
		return record, err
	}
	plan, err := LoadOptionalPlan(ctx, store, cluster.ClusterID)
	if errors.Is(err, format.ErrCorrupt) {
		return newClusterRecord(cluster, nil), nil
	} else if err != nil {
		return nil, err
	}
	return newClusterRecord(cluster, plan.ClusterMap.Nodes), nil
}

func writeClaim(ctx context.Context, store objstore.Store, record *clusterRecord) error {
	key := bucket.GetClaimKey(bucket.ClusterMarker{ClusterID: record.ClusterId, Generation: record.Generation})
	if stored, err := readClusterRecord(ctx, store, key); err != nil || proto.Equal(record, stored) {
		return err
	}
	if err := store.Put(ctx, key, clustermap.EncodeRecord(record)); err != nil {
		return fmt.Errorf("write %s: %w", key, err)
	}
	return nil
}
