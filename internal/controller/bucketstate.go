package controller

import (
	"bytes"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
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

func (a *Agent) encodeStoreLocation() []byte {
	return []byte("store " + a.options.Guard.GetStoreLocation())
}

// loadBucketState must precede the start of the event loop.
func (a *Agent) loadBucketState() {
	confirmed := a.options.Log.GetMetadata(confirmedStoreKey)
	if confirmed != nil && !bytes.Equal(confirmed, a.encodeStoreLocation()) {
		a.locationProbe.isNeeded = string(confirmed) != unconfirmedStore
		a.setFlushesSuspended(true)
	}
}

// followBucketState applies the state in a reply of the controller leader.
func (a *Agent) followBucketState(reply *controllerpb.ReportReply) {
	if reply.HintEpoch != 0 {
		a.options.Partitions.SetClusterManifestKey(reply.LastManifestKey)
	}
	switch {
	case reply.BucketState == controllerpb.BucketState_BUCKET_OUTDATED:
		a.recordBucketState(true)
	case reply.BucketState == controllerpb.BucketState_BUCKET_CURRENT &&
		a.options.Guard.HasComparedStores(): // Otherwise the reply may describe another store than this node's.
		a.recordBucketState(false)
	}
}

func (a *Agent) recordBucketState(isOutdated bool) {
	record := a.encodeStoreLocation()
	if isOutdated {
		record = []byte(unconfirmedStore)
	}
	a.locationProbe.isNeeded = false
	if !bytes.Equal(record, a.options.Log.GetMetadata(confirmedStoreKey)) {
		a.options.Log.SetMetadata(confirmedStoreKey, record)
		a.setFlushesSuspended(isOutdated)
	}
}

func (a *Agent) setFlushesSuspended(isSuspended bool) {
	a.options.Host.Post(func() { a.options.Partitions.SetFlushesSuspended(isSuspended) })
}
