package compaction

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestFlushRateCountsFlushesDuringMerges(t *testing.T) {
	const flushSize, flushesPerMerge = 30 << 20, 16
	maintainer, manifest := &Maintainer{}, &format.Manifest{}
	for second := range 20 * flushesPerMerge {
		manifest.FlushedIndex++
		manifest.Runs = append(manifest.Runs, &formatpb.Run{FlushCount: 1, LiveBytes: flushSize})
		if second%flushesPerMerge == 0 {
			maintainer.observeFlushes(manifest, time.Duration(second)*time.Second)
		}
	}
	if maintainer.flushRate < 0.9*flushSize || maintainer.flushRate > flushSize {
		t.Errorf("the flush rate is %.0f bytes per second, expected %d", maintainer.flushRate, flushSize)
	}
}
