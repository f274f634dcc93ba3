package objstore

import (
	"context"
	"fmt"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"golang.org/x/sync/singleflight"
)

const (
	// staticRefreshInterval applies to credentials without an expiry, such as those of a file.
	staticRefreshInterval = time.Minute
	minRefreshInterval    = time.Second
	refreshTimeout        = 30 * time.Second
)

// credentialsCache loads new credentials in the background after half of the remaining lifetime of the
// current ones, and keeps those if that fails. The SDK's cache blocks all calls during a refresh, fails
// them with it, and never reads a credentials file again.
type credentialsCache struct {
	load      func(context.Context) (aws.Credentials, error)
	refreshes singleflight.Group

	mutex       sync.Mutex // guards the fields below
	current     aws.Credentials
	refreshTime time.Time
	isRefused   bool
}

// Retrieve implements aws.CredentialsProvider. Its errors are permanent, because load has its own retries.
func (c *credentialsCache) Retrieve(ctx context.Context) (aws.Credentials, error) {
	c.mutex.Lock()
	current := c.current
	isUsable := c.isValidLocked() && !c.isRefused
	isDue := time.Now().After(c.refreshTime)
	c.mutex.Unlock()
	if isUsable && !isDue {
		return current, nil
	}
	refresh := c.refreshes.DoChan("", c.refreshCredentials)
	if isUsable {
		return current, nil
	}
	select {
	case result := <-refresh:
		return result.Val.(aws.Credentials), result.Err
	case <-ctx.Done():
		return aws.Credentials{}, ctx.Err()
	}
}

func (c *credentialsCache) isValidLocked() bool { return c.current.HasKeys() && !c.current.Expired() }

func (c *credentialsCache) refreshCredentials() (any, error) {
	ctx, cancel := context.WithTimeout(context.Background(), refreshTimeout)
	defer cancel()
	loaded, err := c.load(ctx)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if err == nil {
		c.current = loaded
	} else if !c.isValidLocked() {
		const advice = "set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, a profile or a role"
		return aws.Credentials{}, permanentError{fmt.Errorf("no AWS credentials (%s): %w", advice, err)}
	}
	interval := staticRefreshInterval
	if c.current.CanExpire {
		interval = max(minRefreshInterval, time.Until(c.current.Expires)/2)
	}
	c.refreshTime = time.Now().Add(interval)
	c.isRefused = false
	return c.current, nil
}

// markRefused makes the next request wait for a refresh.
func (c *credentialsCache) markRefused() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.isRefused = true
}
