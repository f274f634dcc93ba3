package timeouts

import "time"

const (
	StoreRetryDelay = 250 * time.Millisecond
	ReadRetryDelay = 20 * time.Millisecond
)
