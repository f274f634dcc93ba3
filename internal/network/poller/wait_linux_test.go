//go:build !portablepoller

package poller

import (
	"os"
	"testing"

	"github.com/qcommit/qcommit/internal/network/portshare"
)

func countDescriptors(t *testing.T) int {
	entries, err := os.ReadDir("/proc/self/fd")
	requireNoError(t, err)
	return len(entries)
}

func TestIncompleteMessagesTakeFewDescriptors(t *testing.T) {
	const limit, connectionCount = 16, 200
	withheldCount := int64(portshare.GetDuplicateLimit() - limit)
	requireNoError(t, waitFiles.Acquire(t.Context(), withheldCount))
	defer waitFiles.Release(withheldCount)
	f := startFixture(t)
	initialCount, message := countDescriptors(t), encodeMessages(1)
	var completions []func()
	for range connectionCount {
		peer, handler := f.connect()
		_, err := peer.Write(message[:1])
		requireNoError(t, err)
		waitUntil(t, "ReceiveMessage runs", handler.isRunning.Load)
		completions = append(completions, func() {
			_, err := peer.Write(message[1:])
			requireNoError(t, err)
			requireNoError(t, peer.Close())
		})
		defer waitUntil(t, "the message has arrived", func() bool { return handler.messageCount.Load() == 1 })
	}
	// Both ends of each connection are in this process, and the selector has one duplicate while it waits.
	if count := countDescriptors(t) - initialCount - 2*connectionCount; count > limit+1 {
		t.Errorf("%d incomplete messages take %d further descriptors", connectionCount, count)
	}
	for _, completeMessage := range completions {
		completeMessage()
	}
	waitUntil(t, "the descriptors are closed", func() bool { return countDescriptors(t) <= initialCount+1 })
}
