package flush

import (
	"context"

	"github.com/qcommit/qcommit/internal/node/buffer"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// Parallel uploads share a slow store's bandwidth, so they release nothing for long and then much at once.
// A buffer with little free space cannot bridge that, and a node's share of the bandwidth varies with its number
// of uploads. While it throttles commits, a node therefore runs one upload per buffer.FillPerUpload below
// buffer.SingleUploadFill, and from 1 to maxThrottledUploadCount.
const (
	maxThrottledUploadCount = 4
	// uploadSlotCapacity is divisible by each upload count.
	uploadSlotCapacity = 60
)

// getUploadWeight returns the part of uploadSlotCapacity that an upload takes at fill.
func getUploadWeight(fill float64, isThrottling bool) int64 {
	if !isThrottling {
		return 0
	}
	uploadCount := int64((buffer.SingleUploadFill - fill) / buffer.FillPerUpload)
	return uploadSlotCapacity / min(max(1, uploadCount), maxThrottledUploadCount)
}

// acquireUploadSlot returns the weight to release after one attempt. previousStored is nil, or set when the
// partition's previous memtable is stored. Waiting for it gives the slots to uploads that release space.
//
// A partition whose backlog endangers the erase deadline takes no slot. If latency limits the uploads, fewer of them
// drain the backlog more slowly, and the removals in it wait several times as long as the limiter has allowed for.
//
// A node retries one upload at a time. Each attempt holds a memtable's payloads and its objects in
// memory, and an outage is when the memtables' indexes need that memory.
func (u *uploader) acquireUploadSlot(previousStored *sched.Future[struct{}], isRetry bool) (int64, error) {
	if !isRetry && (u.service.uploadWeight.Load() == 0 || u.isErasureAtRisk.Load()) {
		return 0, nil
	}
	if previousStored != nil {
		if _, err := previousStored.Wait(u.ctx, sched.NoTimeout); err != nil {
			return 0, err
		}
	}
	weight := u.service.uploadWeight.Load()
	if isRetry {
		weight = uploadSlotCapacity
	}
	return weight, u.service.uploadSlots.Acquire(u.ctx, weight)
}

// measureUpload runs attempt, which uploads size bytes of the buffer, and reports it to the admission.
func (u *uploader) measureUpload(size int64, attempt func(context.Context) error) error {
	var measured, limited buffer.Upload
	u.host.Post(func() {
		measured, limited = u.node.Budget.StartUpload(u.host.Now(), size), u.limiter.StartUpload(u.host.Now(), size)
	})
	startTime := u.node.Runtime.Elapsed()
	err := attempt(objstore.WithUploadProgress(u.ctx, func(addedSize, objectSize int) {
		u.post(func() { u.recordProgress(addedSize, objectSize, size) })
	}))
	u.service.recordUploadResult(startTime, size, err)
	u.host.Post(func() {
		if u.ctx.Err() == nil {
			u.limiter.EndUpload(u.host.Now(), limited, err == nil, u.owner.describeBacklog())
		}
		u.node.Budget.EndUpload(u.host.Now(), measured, err)
	})
	return err
}

// SetThrottling adapts the number of parallel uploads to the buffer.
func (s *Service) SetThrottling(isThrottling bool) {
	s.uploadWeight.Store(getUploadWeight(s.node.Budget.GetUsage().Fill, isThrottling))
}
