package partition

import (
	"github.com/qcommit/qcommit/internal/admission"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// describeBacklog sets a target that lets a removal be flushed within the first stage of its erasure.
func (p *partition) describeBacklog() admission.Backlog {
	return admission.Backlog{
		Size: p.bufferedBytes, Age: p.getReportedUnflushedAge(),
		TargetDrainTime: p.manager.options.Settings.Get().GetEraseSchedule().BatchStage / 2,
	}
}

// admitToBacklog returns buffer_full unless both the partition's backlog and the node's buffer can take write.
func (p *partition) admitToBacklog(write *queuedWrite, quorumFill float64) *pb.Error {
	m, limiter := p.manager, &p.flusher.uploader.limiter
	retryAfter := limiter.GetRetryDelay(m.host.Now(), m.admission.IsLightClient(write.ClientKey))
	if retryAfter > 0 && !write.IsDelete {
		err := m.newBufferFullError(retryAfter)
		err.Message = "commits are throttled to the rate of the object store, because a longer flush backlog " +
			"would miss the erase deadline"
		return err
	}
	if err := m.admit(write.Write, p.getSessionBytes(write), quorumFill); err != nil {
		return err
	}
	limiter.ChargeBytes(getAdmissionSize(write.Write))
	return nil
}

func (p *partition) isThrottling() bool {
	return p.flusher != nil && p.flusher.uploader.limiter.IsThrottling(p.manager.host.Now())
}

// needsBandwidth reports whether compactions must leave the store to the flushes.
func (p *partition) needsBandwidth() bool { return p.isFlushLate() || p.isThrottling() }
