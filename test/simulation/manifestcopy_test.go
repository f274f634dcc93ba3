package simulation

import (
	"context"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestReadersReportManifestThatIsLostWithItsObjects(t *testing.T) {
	runScenario(t, nil, func(s *scenario) {
		s.waitForInitialSplits()
		s.commitToAllSessions()
		s.requireFlush()
		s.sleep(time.Second)
		earlierKeys := s.listKeys("")
		s.requireWrite(s.newAppend(s.sessions[0].id))
		s.requireFlush()
		damaged := memstore.New()
		for key, data := range s.readObjects("") {
			isFlushed := strings.HasPrefix(key, format.ManifestPrefix) || strings.HasPrefix(key, format.ObjectPrefix)
			if !isFlushed || slices.Contains(earlierKeys, key) {
				s.requireSuccess(damaged.Put(context.Background(), key, []byte(data)))
			}
		}
		changes, err := bucket.FindUnpublishedChanges(context.Background(), s.main, damaged, bucket.Shard{})
		if err != nil || len(changes) != 1 || !changes[0].HasUnknownSessions {
			s.fail("the unpublished changes are %v with error %v, expected one partition", changes, err)
		}
	})
}
