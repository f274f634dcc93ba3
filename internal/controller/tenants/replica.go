package tenants

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/qcommit/qcommit/internal/api/tenanttable"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

const (
	// maxHistorySize bounds the recent batches, from which a lagging node, the file and the bucket are updated.
	maxHistorySize = 1 << 20
	// snapshotPartSize bounds the time for which a transfer delays the other messages to a node.
	snapshotPartSize = 512 << 10
)

// replica is the node's copy of the table. Its version only grows. It is safe for concurrent use.
type replica struct {
	*Options

	mutex sync.Mutex // guards the history, and the replacement of the table
	// history has consecutive batches that end with the table's version.
	history     []tenanttable.Batch
	historySize int

	// fetchLock is held during a fetch. fileLock guards the file, and the fields below.
	fetchLock, fileLock *sched.Semaphore
	// fileSize is 0 unless batches may be appended to the file.
	fileSize      int
	storedVersion atomic.Uint64
}

// getFileName has the cluster's ID, because a data directory can join another cluster.
func (r *replica) getFileName() string {
	return "tenant-table-" + clustermap.FormatID(r.Agent.GetClusterID())
}

// loadReplica takes the valid batches at the start of the file. The minimum version in the node's log keeps it from
// serving if a damaged one is among those that it has acknowledged.
func loadReplica(options *Options) *replica {
	r := &replica{
		Options: options, fetchLock: sched.NewSemaphore(options.Runtime, 1),
		fileLock: sched.NewSemaphore(options.Runtime, 1),
	}
	data, readError := disk.ReadFile(r.FS, r.getFileName())
	batches, decodeError := tenanttable.DecodeBatches(data)
	table, applyError := tenanttable.GetEmptyTable().ApplyBatches(batches...)
	if err := errors.Join(readError, decodeError, applyError); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.Logger.Warn("ignored a part of the tenant table file", "error", err)
	}
	if applyError == nil {
		// The file may not be synced yet, so storedVersion stays 0 until storeTable has replaced it.
		r.Current.SetTable(table)
	}
	return r
}

func (r *replica) getVersion() uint64 { return r.Current.GetTable().GetVersion() }

// installBatches skips those that the table has, and does nothing unless the next one continues or replaces it.
func (r *replica) installBatches(batches ...tenanttable.Batch) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	table := r.Current.GetTable()
	for len(batches) > 0 && batches[0].Version <= table.GetVersion() && !isReplacement(batches, table) {
		batches = batches[1:]
	}
	next, err := table.ApplyBatches(batches...)
	if err != nil || next == table {
		return
	}
	r.Current.SetTable(next)
	if batches[0].BaseVersion != table.GetVersion() {
		r.history, r.historySize = nil, 0
	}
	for _, batch := range batches {
		r.history, r.historySize = append(r.history, batch), r.historySize+len(batch.GetEncoding())
	}
	for r.historySize > maxHistorySize {
		r.historySize -= len(r.history[0].GetEncoding())
		r.history[0], r.history = tenanttable.Batch{}, r.history[1:]
	}
}

// isReplacement is true if batches start with a snapshot and end after table, although the snapshot may be older.
func isReplacement(batches []tenanttable.Batch, table *tenanttable.Table) bool {
	return batches[0].BaseVersion == 0 && batches[len(batches)-1].Version > table.GetVersion()
}

// listBatchesSince returns the table, and the batches that lead to it from version unless isKnown is false.
func (r *replica) listBatchesSince(version uint64) (table *tenanttable.Table, _ []tenanttable.Batch, isKnown bool) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	table = r.Current.GetTable()
	if version == table.GetVersion() {
		return table, nil, true
	}
	for index, batch := range slices.Backward(r.history) {
		if batch.BaseVersion == version {
			return table, slices.Clone(r.history[index:]), true
		}
	}
	if base, overlay := table.GetParts(); base.Version == version {
		return table, []tenanttable.Batch{overlay}, true
	}
	return table, nil, false
}

func (r *replica) serveFetch(content *request) *response {
	table, batches, isKnown := r.listBatchesSince(content.Version)
	if isKnown || content.Version > table.GetVersion() {
		return &response{Version: table.GetVersion(), Data: tenanttable.EncodeBatches(batches)}
	}
	base, _ := table.GetParts()
	data := base.GetEncoding()
	part := data[min(content.Offset, uint64(len(data))):]
	part = part[:min(len(part), snapshotPartSize)]
	return &response{Version: base.Version, SnapshotSize: uint64(len(data)), Data: part}
}

// obtainVersion returns nil once the table has at least version. It tries the batches in encoded, and then address.
func (r *replica) obtainVersion(ctx context.Context, version uint64, encoded []byte, address string) error {
	if r.getVersion() < version {
		batches, _ := tenanttable.DecodeBatches(encoded) // A fetch replaces an invalid batch.
		r.installBatches(batches...)
	}
	if r.getVersion() >= version {
		return nil
	} else if address == "" {
		return errors.New("no node is known to have the tenant table")
	}
	if err := r.fetchLock.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.fetchLock.Release(1)
	if r.getVersion() < version {
		if err := r.fetchBatches(ctx, address); err != nil {
			return fmt.Errorf("fetch the tenant table from %s: %w", address, err)
		}
	}
	if r.getVersion() < version {
		return fmt.Errorf("node %s lacks version %x of the tenant table", address, version)
	}
	return nil
}

// fetchBatches installs the table of the node at address, if that is newer.
func (r *replica) fetchBatches(ctx context.Context, address string) error {
	var snapshot []tenanttable.Batch
	var parts []byte
	var partsVersion uint64
	for version := r.getVersion(); ; {
		content := &request{Type: controllerpb.TenantRequest_FETCH, Version: version, Offset: uint64(len(parts))}
		answer, err := r.callNode(ctx, 0, address, content)
		switch {
		case err != nil:
			return err
		case answer.SnapshotSize == 0:
			batches, err := tenanttable.DecodeBatches(answer.Data)
			r.installBatches(append(snapshot, batches...)...)
			return err
		case len(parts) > 0 && answer.Version != partsVersion:
			parts = nil // The node has merged its table meanwhile.
			continue
		}
		if parts, partsVersion = append(parts, answer.Data...), answer.Version; len(parts) >= int(answer.SnapshotSize) {
			if snapshot, err = tenanttable.DecodeBatches(parts); err != nil {
				return err
			}
			version, parts = partsVersion, nil
		}
	}
}

// runCatchUp fetches the table whenever the node learns that it is stale.
func (r *replica) runCatchUp(ctx context.Context) error {
	for attemptCount := r.Runtime.Uint64(); ctx.Err() == nil; attemptCount++ {
		if !r.Current.IsStale() {
			r.MinimumSignal.Wait(ctx, sched.NoTimeout)
			continue
		}
		addresses := r.listSources()
		address := addresses[attemptCount%uint64(len(addresses))]
		if r.obtainVersion(ctx, r.Current.GetMinimumVersion(), nil, address) != nil {
			_ = sched.Sleep(ctx, r.Runtime, timeouts.TenantRetryInterval) // The loop condition checks ctx.
			continue
		}
		r.Logger.Info("fetched missed changes of the tokens and policies", "from", address)
		r.storeTable(ctx)
	}
	return nil
}

// listSources returns the address of the controller leader, which may be empty, and those of the node's peers.
func (r *replica) listSources() []string {
	clusterMap, addresses := r.Agent.GetMap(), []string{r.Agent.GetControllerAddress()}
	isLocal := func(nodeID uint64) bool { return nodeID == r.NodeID }
	for _, group := range clusterMap.Groups {
		nodeIDs := slices.Clone(group.TargetNodeIds)
		for _, member := range group.GetMembership().GetMembers() {
			nodeIDs = append(nodeIDs, member.NodeId)
		}
		if !slices.ContainsFunc(nodeIDs, isLocal) {
			continue
		}
		for _, nodeID := range slices.DeleteFunc(nodeIDs, isLocal) {
			if address := clusterMap.GetNode(nodeID).GetAddress(); !slices.Contains(addresses, address) {
				addresses = append(addresses, address)
			}
		}
	}
	return addresses
}

// storeTable brings the file up to date. After a failure storedVersion stays behind, and the next call tries again.
func (r *replica) storeTable(ctx context.Context) {
	if r.fileLock.Acquire(ctx, 1) != nil {
		return
	}
	defer r.fileLock.Release(1)
	table, batches, isKnown := r.listBatchesSince(r.storedVersion.Load())
	if isKnown && len(batches) == 0 {
		return
	}
	var err error
	data := tenanttable.EncodeBatches(batches)
	if isKnown && r.fileSize > 0 && r.fileSize+len(data) <= 2*table.GetSize()+maxHistorySize {
		err = r.appendToFile(data)
	} else {
		base, overlay := table.GetParts()
		data, r.fileSize = tenanttable.EncodeBatches([]tenanttable.Batch{base, overlay}), 0
		err = disk.WriteFileAtomically(r.FS, r.getFileName(), data)
	}
	if err != nil {
		r.fileSize = 0
		r.Logger.Warn("cannot write the tenant table file", "error", err)
		return
	}
	r.fileSize += len(data)
	r.storedVersion.Store(table.GetVersion())
}

func (r *replica) appendToFile(data []byte) error {
	file, err := r.FS.Open(r.getFileName(), 0)
	if err != nil {
		return err
	}
	if _, err = file.WriteAt(data, int64(r.fileSize)); err == nil {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}
