package audit

import (
	cryptorand "crypto/rand"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/test/keysearch"
)

// A search for a message cannot find it in a merged object, so this test searches for the key that decrypts it.
func TestKeysOfRemovedMessagesAreErased(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "--flush-interval", "300ms", "--erase-deadline", eraseDeadline.String())
	sdk := c.newClient(client.Options{})
	var sessionIDs []string
	var markers, keys [][]byte
	for range removalKindCount {
		sessionID := cryptorand.Text()
		sessionIDs, markers = append(sessionIDs, sessionID), append(markers, commitMarker(c, sdk, sessionID, 4<<10))
	}
	// These sessions keep the objects in use, and their removals cause merges.
	for index := range 200 {
		message := make([]byte, 500)
		_, _ = cryptorand.Read(message)
		_, err := sdk.Commit(t.Context(), &client.CommitRequest{
			SessionId: fmt.Sprint(index), Messages: [][]byte{message},
		})
		requireNoError(t, err)
	}
	for index, sessionID := range sessionIDs {
		waitUntil(t, time.Minute, func() error {
			if key := keysearch.FindKey(c.directory, sessionID, markers[index]); key != nil {
				keys = append(keys, key)
				return nil
			}
			temporaryID := cryptorand.Text()
			commitMarker(c, sdk, temporaryID, 4<<10)
			removeMessage(c, sdk, temporaryID, 0)
			return fmt.Errorf("no key in the bucket decrypts the live message of %s", sessionID)
		})
	}
	c.stopNodes(syscall.SIGKILL, c.Nodes[0])
	for index, sessionID := range sessionIDs {
		removeMessage(c, sdk, sessionID, index)
	}
	c.startNode(c.Nodes[0])
	c.waitUntilHealthy()
	waitUntilErased(c, append(keys, markers...))
}
