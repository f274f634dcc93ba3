package timeouts

import "time"

// The table of tokens and policies. No promise depends on these.
const (
	// TenantAnswer is how long a change waits for a node before it proves that the node cannot serve instead.
	TenantAnswer = 200 * time.Millisecond
	// TenantRetryInterval is the pause before a node repeats a step for which a caller or a request waits.
	TenantRetryInterval = 50 * time.Millisecond
	// TenantUploadDelay is how long changes for which no caller needs the bucket share an upload.
	TenantUploadDelay = time.Second
	// TenantHistoryInterval is the distance between the earlier tables that the bucket keeps.
	TenantHistoryInterval = time.Minute
	// TokenFileSyncInterval is the period at which the controller leader compares its tokens.json with the table.
	TokenFileSyncInterval = time.Second
	// ExpiredTokenLifetime is the monotonic time for which a token has been expired before the table drops it.
	ExpiredTokenLifetime = time.Hour
)
