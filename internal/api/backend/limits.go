package backend

import "github.com/qcommit/qcommit/internal/api/payload"

// The limits of the public API, which nodes, the Go SDK and the tools share. Each is inclusive.
const (
	MaxSessionIDSize = 1024
	MaxCommitIDSize  = 128
	MaxMetadataSize  = 1024
	MaxMessageCount  = payload.MaxMessageCount
	// MaxCommitSize bounds the sum of the uncompressed message sizes of one commit.
	MaxCommitSize       = payload.MaxSize
	MaxWaitMilliseconds = 60_000
	MaxListLimit        = 10_000
	// MaxRecentSessionCount bounds the sessions of a prefix that is listed by recency.
	MaxRecentSessionCount = 100_000
	// MaxPrecedingCommitIDCount bounds Request.preceding_commit_ids.
	MaxPrecedingCommitIDCount = 16
	// MaxRequestSize bounds a frame, a gRPC message or an HTTP body. The largest commit takes 21.4 MiB in base64.
	MaxRequestSize = 2 * MaxCommitSize
	// MaxResponseSize leaves room for a batch that ends with a read page of the largest commit.
	MaxResponseSize = 8 * MaxCommitSize
)
