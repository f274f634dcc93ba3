package audit

import (
	"fmt"
	"math/rand/v2"
	"syscall"
	"testing"
	"time"
)

// coldWriter creates sessions that are never written again, and deletes half of them at a random age.
// The session and its tombstone are then in different runs of the bucket, which compaction merges.
type coldWriter struct {
	*recorder
	createdCount               int
	liveIDs, deletedSessionIDs []string
}

const coldSessionsPerDirectory = 50

func (w *coldWriter) createSession() {
	sessionID := fmt.Sprintf("%scold/%d/%d", sessionPrefix, w.createdCount/coldSessionsPerDirectory, w.createdCount)
	w.createdCount++
	w.addSessionID(&w.coldSessionIDs, sessionID)
	w.recordWrite("commit", request{SessionID: sessionID, Messages: append(generateMessages(), sessionID)})
	w.liveIDs = append(w.liveIDs, sessionID)
}

func (w *coldWriter) writeOnce() {
	w.createSession()
	w.createSession()
	index := rand.IntN(len(w.liveIDs))
	w.recordWrite("delete", request{SessionID: w.liveIDs[index]})
	w.deletedSessionIDs = append(w.deletedSessionIDs, w.liveIDs[index])
	w.liveIDs[index] = w.liveIDs[len(w.liveIDs)-1]
	w.liveIDs = w.liveIDs[:len(w.liveIDs)-1]

	sessionID := w.deletedSessionIDs[rand.IntN(len(w.deletedSessionIDs))]
	w.recordCall("read", request{SessionID: sessionID}, time.Second)
	if rand.IntN(10) == 0 {
		w.recordCall("list", request{Prefix: getDirectory(sessionID), Limit: 10000}, time.Second)
	}
}

// The first merge of a partition includes its oldest run. Only the second, after 35 flushes, has to keep tombstones.
func TestDeletedSessionsStayDeletedAcrossCompactions(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3)
	r := newRecorder(c)
	w := &coldWriter{recorder: r}
	for range 60 {
		for range 8 {
			w.writeOnce()
		}
		r.recordCall("flush", request{}, time.Minute)
	}
	restartNodes(c, syscall.SIGKILL, c.Nodes...)
	c.waitUntilHealthy()
	r.recordFinalState()
	requireNoError(t, r.recordExport(sessionPrefix))
	r.requireValidRecord("commit", "delete", "flush", "export")
}
