package simulation

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/history"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// A transient session is deleted once and never recreated, so its ID must disappear.
const (
	transientPrefix = "transient/"
	transientIDSize = len(transientPrefix) + 2*8
)

// removals holds the time by which each message, each metadata value and each transient session was certainly removed.
type removals struct {
	messages   map[marker]time.Duration
	sessionIDs map[string]time.Duration
}

// generateTransientID has a checksum, for the same reason as a marker.
func (sim *simulatedCluster) generateTransientID() string {
	sim.lastMarker++
	return fmt.Sprintf("%s%016x", transientPrefix, sim.lastMarker.encode())
}

// startTransientSessions adds a client that creates and deletes sessions with its own commit IDs, and
// later replays both requests.
func (sim *simulatedCluster) startTransientSessions() {
	c := sim.newClient()
	sim.startWorkloadTask(func() {
		for sim.isWorkloadRunning {
			sim.startWorkloadTask(c.runTransientSession)
			sim.sleep(sim.random.drawDuration(500*time.Millisecond, 3*time.Second))
		}
	})
}

// runTransientSession ignores errors: the history holds them.
func (c *client) runTransientSession() {
	commit := c.newAppend(c.generateTransientID())
	commit.commit.CommitId = "turn-1"
	deletion := writeRequest{delete: &pb.DeleteRequest{SessionId: commit.getSessionID(), CommitId: "reset-1"}}
	// Before the delete, a retry after the deduplication window would be a new commit.
	if _, err := c.writeSession(commit, 1); err != nil {
		return
	}
	for _, request := range []writeRequest{deletion, commit, deletion} {
		c.sleep(c.random.drawDuration(time.Second, maxDuplicateDelay))
		if !c.isWorkloadRunning {
			return
		}
		_, err := c.writeSession(request, workloadAttemptLimit)
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_COMMIT_ID_REUSED) {
			c.countEvent("refused replay")
		} else if err != nil {
			return
		}
	}
}

// collectRemovals derives the removals from the acknowledged writes.
func (sim *simulatedCluster) collectRemovals() removals {
	type requestID struct{ sessionID, commitID string }
	removed := removals{map[marker]time.Duration{}, map[string]time.Duration{}}
	firstCallTimes := map[requestID]int64{}
	commits := map[string][]*attempt{}
	for _, submitted := range sim.attempts {
		if write := &submitted.operation; write.Error == "" && write.Kind == history.KindCommit {
			commits[write.SessionID] = append(commits[write.SessionID], submitted)
		}
	}
	for _, submitted := range sim.attempts {
		write := submitted.operation
		id := requestID{write.SessionID, write.Request.CommitID}
		if callTime, isRetry := firstCallTimes[id]; isRetry && id.commitID != "" {
			write.CallTime = callTime
		}
		firstCallTimes[id] = write.CallTime
		isDelete := write.Kind == history.KindDelete
		isAppend := cmp.Or(write.Request.TruncateFrom, write.Request.TrimBefore, write.Request.Metadata) == nil
		if write.Error != "" || !isDelete && isAppend {
			continue
		}
		if isDelete && strings.HasPrefix(write.SessionID, transientPrefix) {
			recordEarliest(removed.sessionIDs, write.SessionID, time.Duration(write.ReturnTime))
		}
		for _, commit := range commits[write.SessionID] {
			removed.addMessages(&write, &commit.operation, commit.request.commit.Messages)
			removed.addMetadata(&write, &commit.operation, commit.request.commit.Metadata)
		}
	}
	return removed
}

// collectAllRemovals counts every acknowledged message except liveMarkers as removed from the start.
func (sim *simulatedCluster) collectAllRemovals(liveMarkers map[marker]bool) removals {
	removed := sim.collectRemovals()
	clear(removed.messages)
	for _, submitted := range sim.attempts {
		for _, value := range submitted.markers {
			if submitted.outcome.GetCommit() != nil && !liveMarkers[value] {
				removed.messages[value] = 0
			}
		}
	}
	return removed
}

// addMessages adds those messages of commit that cannot outlive the acknowledged write removal.
func (r removals) addMessages(removal, commit *history.Operation, messages [][]byte) {
	truncateFrom, trimBefore := removal.Request.TruncateFrom, removal.Request.TrimBefore
	for offset, message := range messages {
		index := commit.Result.FirstIndex + uint64(offset)
		isDeleted := removal.Kind == history.KindDelete && commit.ReturnTime <= removal.CallTime
		isTruncated := truncateFrom != nil && index >= *truncateFrom && commit.Result.Version < removal.Result.Version
		isTrimmed := trimBefore != nil && index < *trimBefore && commit.Result.Version <= removal.Result.Version
		if !isDeleted && !isTruncated && !isTrimmed {
			continue
		}
		for value := range findMarkers(message) {
			recordEarliest(r.messages, value, time.Duration(removal.ReturnTime))
		}
	}
}

func recordEarliest[Key comparable](times map[Key]time.Duration, key Key, removedAt time.Duration) {
	if known, ok := times[key]; !ok || removedAt < known {
		times[key] = removedAt
	}
}

// checkContent returns an error if data has something that was removed by cutoff.
func (r removals) checkContent(location string, data []byte, cutoff time.Duration) error {
	for value := range findMarkers(appendFrameContents(data)) {
		if removedAt, ok := r.messages[value]; ok && removedAt <= cutoff {
			return fmt.Errorf("%s holds the message or metadata %d, which was removed by %v",
				location, value, removedAt)
		}
	}
	for {
		start := bytes.Index(data, []byte(transientPrefix))
		if start < 0 || len(data)-start < transientIDSize {
			return nil
		}
		sessionID := string(data[start : start+transientIDSize])
		if removedAt, ok := r.sessionIDs[sessionID]; ok && removedAt <= cutoff {
			return fmt.Errorf("%s holds the session ID %s, which was deleted by %v", location, sessionID, removedAt)
		}
		data = data[start+len(transientPrefix):]
	}
}
