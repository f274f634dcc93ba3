// Package keysearch finds a message in encrypted objects, where a search for its bytes cannot. It follows
// docs/bucket-format.md, and shares no code with the product.
package keysearch

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"io/fs"
	"os"
	"path/filepath"
)

// maxKeyDistance bounds the bytes from a session's ID to the keys of its first two segments.
const maxKeyDistance = 80

// FindKey returns nil, or a key of sessionID in any index file below directory with which a data object
// contains marker. Its time is proportional to the product of their sizes.
func FindKey(directory, sessionID string, marker []byte) []byte {
	objects := readFiles(directory, "QCDATA_\x02")
	candidates := map[string]bool{}
	for _, index := range readFiles(directory, "QCINDEX") {
		_, entry, _ := bytes.Cut(index, []byte(sessionID))
		for offset := range min(maxKeyDistance, len(entry)-aes.BlockSize) {
			candidates[string(entry[offset:][:aes.BlockSize])] = true
		}
	}
	for key := range candidates {
		block, _ := aes.NewCipher([]byte(key)) // The key has a valid size.
		for _, object := range objects {
			plaintext := make([]byte, len(object))
			cipher.NewCTR(block, make([]byte, aes.BlockSize)).XORKeyStream(plaintext, object)
			if bytes.Contains(plaintext, marker) {
				return []byte(key)
			}
		}
	}
	return nil
}

// readFiles returns the files that start with header. It skips those that a running node deletes meanwhile.
func readFiles(directory, header string) (contents [][]byte) {
	_ = filepath.WalkDir(directory, func(path string, entry fs.DirEntry, _ error) error {
		if entry != nil && entry.Name() == "wal" {
			return fs.SkipDir
		}
		if content, _ := os.ReadFile(path); bytes.HasPrefix(content, []byte(header)) {
			contents = append(contents, content)
		}
		return nil
	})
	return contents
}
