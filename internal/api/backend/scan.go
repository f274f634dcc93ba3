package backend

import "context"

type scanLimiterKey struct{}

// WithScanLimiter returns a context whose AcquireScan calls acquire.
func WithScanLimiter(ctx context.Context, acquire func() error) context.Context {
	return context.WithValue(ctx, scanLimiterKey{}, acquire)
}

// AcquireScan is called once by Backend.ListPartition, and waits until it may use a processor for its scan. The caller
// of ListPartition releases that capacity.
func AcquireScan(ctx context.Context) error {
	if acquire, ok := ctx.Value(scanLimiterKey{}).(func() error); ok {
		return acquire()
	}
	return nil
}
