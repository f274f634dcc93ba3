package security

import (
	"context"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

func TestFailedReloadOfUnchangedFilesIsRepeated(t *testing.T) {
	config := generateConfig(t)
	token, err := AddToken(config.directory, Principal{Name: "new", Role: RoleReadOnly})
	requireNoError(t, err)
	// The file is readable when its version is taken, but not for the reload.
	config.fileVersion = config.getFileVersion()
	path := filepath.Join(config.directory, TokensFileName)
	requireNoError(t, os.Rename(path, path+".moved"))
	requireNoError(t, os.Mkdir(path, 0o700))
	if config.Reload() == nil {
		t.Fatal("the reload has succeeded")
	}
	requireNoError(t, os.Remove(path))
	requireNoError(t, os.Rename(path+".moved", path))
	config.reloadIfOutdated(slog.New(slog.DiscardHandler))
	if _, denial := config.Authenticate(ParseCredential("Bearer "+token, nil)); denial != nil {
		t.Errorf("the new token gets %v", denial)
	}
}

func TestAuthenticationWaitsForAnOverdueCheck(t *testing.T) {
	config := generateConfig(t)
	token, err := AddToken(config.directory, Principal{Name: "revoked", Role: RoleReadOnly})
	requireNoError(t, err)
	config.reloadIfOutdated(slog.New(slog.DiscardHandler))
	requireNoError(t, RevokeToken(config.directory, "revoked"))
	credential := ParseCredential("Bearer "+token, nil)
	synctest.Test(t, func(t *testing.T) {
		setOverdueCheck := func() {
			config.setLastCheck(&fileCheck{startTime: time.Now().Add(-time.Minute), isReplaced: make(chan struct{})})
		}
		setOverdueCheck()
		startTime := time.Now()
		for range 3 {
			if _, denial := config.Authenticate(credential); denial != nil || time.Since(startTime) != checkTimeout {
				t.Errorf("without a check: %v after %v; expected one wait", denial, time.Since(startTime))
			}
		}
		setOverdueCheck()
		time.AfterFunc(checkTimeout/2, func() { config.Watch(t.Context(), slog.New(slog.DiscardHandler)) })
		if _, denial := config.Authenticate(credential); denial == nil {
			t.Error("the revoked token is accepted")
		}
	})
}

func TestSlowFileSystemDelaysNoAuthentication(t *testing.T) {
	config := generateConfig(t)
	token, err := AddToken(config.directory, Principal{Name: "reader", Role: RoleReadOnly})
	requireNoError(t, err)
	requireNoError(t, config.Reload())
	credential := ParseCredential("Bearer "+token, nil)
	for _, checkDuration := range []time.Duration{2 * checkTimeout, 3 * reloadInterval} {
		synctest.Test(t, func(t *testing.T) {
			ctx, cancel := context.WithTimeout(t.Context(), 10*reloadInterval)
			defer cancel()
			var tasks sync.WaitGroup
			defer tasks.Wait()
			tasks.Go(func() { config.repeatCheck(ctx, func() { time.Sleep(checkDuration) }) })
			for ; ctx.Err() == nil; time.Sleep(checkTimeout / 10) {
				startTime := time.Now()
				if _, denial := config.Authenticate(credential); denial != nil || time.Since(startTime) > 0 {
					t.Fatalf("with checks of %v: %v after %v; expected no wait",
						checkDuration, denial, time.Since(startTime))
				}
			}
		})
	}
}
