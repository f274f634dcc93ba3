package controller

import (
	"bytes"

	"github.com/qcommit/qcommit/internal/controller/channel"
	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/shard"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// A copy of the bucket can be outdated for only some partitions. The others would flush into it and release their logs,
// and the return to the original would lose those commits. A node therefore suspends its flushes and deletions when any
// partition finds a gap, and when it starts with another store location. It resumes once all have found none.

// confirmedStoreKey names the log's record of the store for which that was last true. The record is absent before the
// first confirmation, and unconfirmedStore after a gap.
const (
	confirmedStoreKey = "confirmed-store"
	unconfirmedStore  = "none"
)

// getBucketState combines the leaders' comparisons of their logs with the bucket.
func (o *observations) getBucketState(clusterMap *clustermap.Map) controllerpb.BucketState {
	state := controllerpb.BucketState_BUCKET_CURRENT
	for _, group := range clusterMap.GetPartitions() {
		switch report := o.GetLeaderReport(group); {
		case report == nil || report.IsBucketUnchecked:
			state = controllerpb.BucketState_BUCKET_UNCHECKED
		case report.BucketGap != "":
			return controllerpb.BucketState_BUCKET_OUTDATED
		}
	}
	return state
}

// exchangeLastManifestKey must precede the recording of report. It returns "" while the manifest's partition has no
// leader, because nothing would publish it again after a loss, and all flushes would wait.
func (l *leader) exchangeLastManifestKey(report *controllerpb.NodeReport) string {
	key := report.LastManifestKey
	if key != "" && key != l.observations.GetNodeReport(report.Node.Id).GetLastManifestKey() {
		l.lastManifestKey = key
	}
	id, isValid := format.ParseManifestKey(l.lastManifestKey)
	group := l.clusterMap.GetGroup(id.Range.First)
	if !isValid || group == nil || l.observations.GetLeaderReport(group) == nil {
		return ""
	}
	return l.lastManifestKey
}

// bucketFollower suspends the node's flushes until its store is known to be current. It belongs to the agent's task.
type bucketFollower struct {
	runtime       sched.Runtime
	log           *logstore.Store
	guard         *ownership.Guard
	host          *shard.Set
	partitions    Partitions
	endpoint      *channel.Endpoint
	views         *viewStore
	locationProbe locationProbe
}

func (f *bucketFollower) encodeStoreLocation() []byte {
	return []byte("store " + f.guard.GetStoreLocation())
}

// loadBucketState must precede the start of the event loop.
func (f *bucketFollower) loadBucketState() {
	confirmed := f.log.GetMetadata(confirmedStoreKey)
	if confirmed != nil && !bytes.Equal(confirmed, f.encodeStoreLocation()) {
		f.locationProbe.isNeeded = string(confirmed) != unconfirmedStore
		f.setFlushesSuspended(true)
	}
}

// followBucketState applies the state in a reply of the controller leader.
func (f *bucketFollower) followBucketState(reply *controllerpb.ReportReply) {
	if reply.HintEpoch != 0 {
		f.partitions.SetClusterManifestKey(reply.LastManifestKey)
	}
	switch {
	case reply.BucketState == controllerpb.BucketState_BUCKET_OUTDATED:
		f.recordBucketState(true)
	case reply.BucketState == controllerpb.BucketState_BUCKET_CURRENT &&
		f.guard.HasComparedStores(): // Otherwise the reply may describe another store than this node's.
		f.recordBucketState(false)
	}
}

func (f *bucketFollower) recordBucketState(isOutdated bool) {
	record := f.encodeStoreLocation()
	if isOutdated {
		record = []byte(unconfirmedStore)
	}
	f.locationProbe.isNeeded = false
	if !bytes.Equal(record, f.log.GetMetadata(confirmedStoreKey)) {
		f.log.SetMetadata(confirmedStoreKey, record)
		f.setFlushesSuspended(isOutdated)
	}
}

func (f *bucketFollower) setFlushesSuspended(isSuspended bool) {
	f.host.Post(func() { f.partitions.SetFlushesSuspended(isSuspended) })
}
