package backend

import (
	"context"
	"errors"
)

// ErrWouldBlock is the only error of a read with a context from WithMemoryOnly.
var ErrWouldBlock = errors.New("the read is large, needs data that is not in memory, or has failed")

type memoryOnlyKey struct{}

// WithMemoryOnly returns a context for the argument of Submission.ContinueRead, which then neither blocks
// nor takes long. After ErrWouldBlock, the caller must call that function again with an ordinary context.
func WithMemoryOnly(ctx context.Context) context.Context {
	return context.WithValue(ctx, memoryOnlyKey{}, true)
}

// IsMemoryOnly reports whether ctx derives from WithMemoryOnly.
func IsMemoryOnly(ctx context.Context) bool { return ctx.Value(memoryOnlyKey{}) != nil }
