package tree_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

func TestScanPrefixesEqualsOneScanPerPrefix(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		random := rand.New(rand.NewPCG(1, 2))
		for range 3 {
			for range 6000 {
				c.Append(fmt.Sprintf("%05d", random.IntN(20_000)))
			}
			c.Flush()
		}
		clear(c.Sessions)
		flushed, _ := c.Partitions[0].AcquireTree(context.Background())
		defer flushed.Release()
		for round := range 100 {
			// The prefixes have one length, so they are not nested. A short one exceeds the page cache's share.
			prefixes := make([]string, 1+random.IntN(300))
			for index := range prefixes {
				prefixes[index] = fmt.Sprintf("%05d", random.IntN(21_000))[:1+round%5]
			}
			slices.Sort(prefixes)
			prefixes = slices.Compact(prefixes)
			afterID := []string{"", fmt.Sprintf("%05d", random.IntN(20_000))}[round%2]
			var actual, expected []string
			for _, prefix := range prefixes {
				c.Check(flushed.ScanHeads(prefix, afterID, func(sessionID string, _ format.Head) bool {
					expected = append(expected, sessionID)
					return true
				}))
			}
			c.Check(flushed.ScanPrefixes(prefixes, afterID, func(sessionID string, _ format.Head) bool {
				actual = append(actual, sessionID)
				return true
			}))
			if !slices.Equal(actual, expected) {
				t.Errorf("%q after %q have %d sessions, expected %d", prefixes, afterID, len(actual), len(expected))
			}
		}
	})
}
