package audit

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	cryptorand "crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

// maxKeyDistance bounds the bytes from a session's ID to the key of its first segment (docs/bucket-format.md).
const maxKeyDistance = 48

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
		_, err := sdk.Commit(t.Context(), &client.CommitRequest{SessionId: fmt.Sprint(index), Messages: [][]byte{message}})
		requireNoError(t, err)
	}
	for index, sessionID := range sessionIDs {
		waitUntil(t, time.Minute, func() error {
			if key := findKey(c, sessionID, markers[index]); key != nil {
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

// findKey returns nil, or a key from an index file with which a data object contains marker.
func findKey(c *cluster, sessionID string, marker []byte) []byte {
	objects := readObjects(c, "QCDATA_\x02")
	for _, index := range readObjects(c, "QCINDEX\x02") {
		_, entry, _ := bytes.Cut(index, []byte(sessionID))
		for offset := range min(maxKeyDistance, len(entry)-aes.BlockSize) {
			key := entry[offset:][:aes.BlockSize]
			block, err := aes.NewCipher(key)
			requireNoError(c.t, err)
			for _, object := range objects {
				plaintext := make([]byte, len(object))
				cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(plaintext, object)
				if bytes.Contains(plaintext, marker) {
					return key
				}
			}
		}
	}
	return nil
}

func readObjects(c *cluster, header string) (objects [][]byte) {
	_ = filepath.WalkDir(filepath.Join(c.directory, "store"), func(path string, _ fs.DirEntry, _ error) error {
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte(header)) {
			objects = append(objects, content)
		}
		return nil
	})
	return objects
}
