package simulation

import (
	"bytes"
	"context"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/objstore"
)

func TestUnreadableObjectIsKeptAndStopsNoOtherErasure(t *testing.T) {
	configure := func(s *settings) { s.EraseDeadline, s.DiskCacheSize = 20*time.Second, 0 }
	runScenario(t, configure, func(s *scenario) {
		s.commitToAllSessions()
		s.requireFlush()
		key := s.findObjectKey(".data")
		original, _ := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
		deletion := s.createTransientSession()
		s.store.unreadableKey = key
		s.loseAllPower()
		s.requireWrite(deletion)
		s.sleep(s.settings.EraseDeadline + time.Millisecond)
		s.checkEraseDeadline(s.collectRemovals())
		s.waitForProblemText("data_damaged", key)
		s.waitForProblemText("data_damaged", `"c/2"`)

		s.deleteSession(0)
		s.requireOverdueErasure("erasure_overdue")
		kept, err := s.store.content.Get(context.Background(), key, 0, objstore.WholeObject)
		if err != nil || !bytes.Equal(kept, original) {
			s.fail("the last copy of live messages has changed; get returned the error %v", err)
		}
		s.store.unreadableKey = ""
		s.waitForErasure()
	})
}
