// Package objstore is the interface to an S3-style object store.
package objstore

import (
	"context"
	"errors"
	"time"
)

// ErrNotFound is returned by Store.Get for a key that does not exist.
var ErrNotFound = errors.New("object not found")

// ErrBucketNotFound is returned by every Store method if the bucket does not exist.
var ErrBucketNotFound = errors.New("bucket does not exist")

// ErrInvalidRange is returned by Store.Get for a range that is not inside the object.
var ErrInvalidRange = errors.New("range is outside the object")

// WholeObject as the length of Store.Get reads to the end of the object.
const WholeObject = -1

// ObjectInfo describes one listed object.
type ObjectInfo struct {
	Key  string
	Size int64
	// ModifiedTime is the time of the PUT by the store's own clock, or zero if the store has none.
	ModifiedTime time.Time
}

// Store is a key prefix in a bucket. Each call returns in bounded time, after a bounded number of
// retries. A Put or Delete that returned an error may still take effect at any later time. So may
// a failed attempt of one that succeeded on a retry: an overwritten or deleted object can return.
// Transfers follow the pacing.Schedule of their context.
type Store interface {
	// Put stores data under key. It does not retain data after it returns.
	Put(ctx context.Context, key string, data []byte) error
	// Get returns exactly length bytes from offset, or an error. Length 0 succeeds for any key.
	Get(ctx context.Context, key string, offset, length int64) ([]byte, error)
	// List returns one page of the keys with prefix that sort after startAfter, in key order.
	List(ctx context.Context, prefix, startAfter string) (objects []ObjectInfo, hasMore bool, err error)
	// Delete removes any number of keys. A missing key is not an error.
	Delete(ctx context.Context, keys []string) error
}

type bufferKey struct{}

// WithBuffer returns a context in which a Store.Get of exactly len(buffer) bytes may return them in buffer.
func WithBuffer(ctx context.Context, buffer []byte) context.Context {
	return context.WithValue(ctx, bufferKey{}, buffer)
}

// getBuffer returns nil unless ctx has a buffer of length bytes.
func getBuffer(ctx context.Context, length int64) []byte {
	if buffer, _ := ctx.Value(bufferKey{}).([]byte); int64(len(buffer)) == length {
		return buffer
	}
	return nil
}
