package treetest

import (
	"bytes"
	"slices"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// segment is what one key has encrypted.
type segment struct {
	key                   format.SegmentKey
	plaintext, ciphertext []byte
}

func (c *Cluster) generateKey(plaintext []byte, offset int64) (key format.SegmentKey) {
	_, _ = c.random.Read(key[:]) // It never fails.
	if !c.ForgetsSegments {
		ciphertext := make([]byte, len(plaintext))
		key.ApplyKeyStream(ciphertext, plaintext, offset)
		c.segments = append(c.segments, segment{key, slices.Clone(plaintext), ciphertext})
	}
	return key
}

// listDecryptableForms returns the encrypted forms of patterns whose key is in one of contents.
func (c *Cluster) listDecryptableForms(patterns, contents [][]byte) (forms [][]byte) {
	for _, s := range c.segments {
		if !slices.ContainsFunc(contents, func(content []byte) bool { return bytes.Contains(content, s.key[:]) }) {
			continue
		}
		for _, pattern := range patterns {
			if start, end := LocateBytes(s.plaintext, pattern); start < end {
				forms = append(forms, s.ciphertext[start:end])
			}
		}
	}
	return forms
}
