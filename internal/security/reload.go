package security

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"time"
)

const (
	reloadInterval = time.Second
	// checkTimeout is how late a check of the files may be, and how long authentication then waits for it.
	checkTimeout = 250 * time.Millisecond
)

// fileCheck is one comparison of the files with the values in effect.
type fileCheck struct {
	startTime time.Time
	// isReplaced is closed once Config.lastCheck has changed.
	isReplaced chan struct{}
	wait       sync.Once
}

// isOverdue is false for nil.
func (f *fileCheck) isOverdue() bool {
	return f != nil && time.Since(f.startTime) > reloadInterval+checkTimeout
}

// Watch reloads the files within reloadInterval of a change, until ctx ends. At most one call may run.
func (c *Config) Watch(ctx context.Context, logger *slog.Logger) {
	if c != nil {
		c.repeatCheck(ctx, func() { c.reloadIfOutdated(logger) })
	}
}

// repeatCheck runs checkFiles on another task, and stops waiting for it before the previous check is overdue. So only a
// pause of the process makes a check overdue, and a slow file system does not.
func (c *Config) repeatCheck(ctx context.Context, checkFiles func()) {
	// Each element is closed after a call of checkFiles that has started later than its send.
	requests := make(chan chan struct{}, 1)
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer close(requests)
	tasks.Go(func() {
		for isFinished := range requests {
			checkFiles()
			close(isFinished)
		}
	})
	ticker := time.NewTicker(reloadInterval)
	defer ticker.Stop()
	defer c.setLastCheck(nil)
	for ctx.Err() == nil {
		check, isFinished := &fileCheck{startTime: time.Now(), isReplaced: make(chan struct{})}, make(chan struct{})
		timeout := checkTimeout / 2
		if c.lastCheck.Load().isOverdue() {
			timeout = checkTimeout
		}
		select {
		case <-requests: // This request replaces one that has not started.
		default:
		}
		requests <- isFinished
		select {
		case <-isFinished:
		case <-time.After(timeout):
		}
		c.setLastCheck(check)
		select {
		case <-ctx.Done():
		case <-ticker.C:
		}
	}
}

func (c *Config) setLastCheck(check *fileCheck) {
	if previous := c.lastCheck.Swap(check); previous != nil {
		close(previous.isReplaced)
	}
}

// waitForCurrentCheck keeps a process that resumes from a pause from accepting a token that was revoked meanwhile.
func (c *Config) waitForCurrentCheck() {
	for range 2 { // The pause can have interrupted the next check, whose result is then as old.
		check := c.lastCheck.Load()
		if !check.isOverdue() {
			return
		}
		check.wait.Do(func() {
			select {
			case <-check.isReplaced:
			case <-time.After(checkTimeout):
			}
		})
	}
}

// reloadIfOutdated also repeats a failed reload of unchanged files. An open can fail once, and a certificate can become
// valid later.
func (c *Config) reloadIfOutdated(logger *slog.Logger) {
	version := c.getFileVersion()
	isChanged := version != c.fileVersion
	if !isChanged && *c.reloadError.Load() == nil {
		return
	}
	c.fileVersion = version
	if err := c.Reload(); err == nil {
		logger.Info("credentials reloaded", "token_count", len(*c.principals.Load()))
	} else if isChanged {
		logger.Error("credentials reload failed; the previous values stay in effect", "error", err)
	}
	if c.getFileVersion() != version {
		c.fileVersion = "" // Reload may have read either content.
	}
}

// getFileVersion returns a string that changes when a reloadable file does.
func (c *Config) getFileVersion() string {
	var version strings.Builder
	for _, name := range []string{TokensFileName, NodeCertificateFileName, NodeKeyFileName} {
		data, err := os.ReadFile(filepath.Join(c.directory, name))
		fmt.Fprintln(&version, hashToken(string(data)), err)
	}
	return version.String()
}
