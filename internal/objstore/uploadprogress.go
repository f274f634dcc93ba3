package objstore

import "context"

type uploadProgressKey struct{}

// WithUploadProgress returns a context whose PUTs call report while the store's bandwidth limits them. The store has
// received addedSize of objectSize bytes since the previous check. report must not block.
func WithUploadProgress(ctx context.Context, report func(addedSize, objectSize int)) context.Context {
	return context.WithValue(ctx, uploadProgressKey{}, report)
}

// reportUploadProgress omits the first check, because the socket buffers of a hanging store also accept bytes. With a
// small queuedSize, the sender limits the rate.
func (a *attempt) reportUploadProgress(addedSize, queuedSize int) {
	report, exists := a.ctx.Value(uploadProgressKey{}).(func(int, int))
	if exists && a.uploadSize > 0 && a.transferredSize > 0 && queuedSize > transferChunkSize {
		report(addedSize, a.uploadSize)
	}
}
