package simulation

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/api/unflushed"
	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/partition/extract"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// storedCommit is the live part of a commit in the bucket or in an extraction.
type storedCommit struct {
	version, firstIndex uint64
	messages            [][]byte
	metadata            string
	extensions          format.Extensions
}

// storedSessions holds the commits by session ID.
type storedSessions map[string][]storedCommit

func (s storedSessions) addCommit(sessionID string, commit format.Commit) error {
	messages, err := commit.DecodeMessages()
	s[sessionID] = append(s[sessionID],
		storedCommit{commit.Version, commit.FirstIndex, messages, commit.Metadata, commit.Extensions})
	return err
}

// applyExtraction replaces the end of the session by the extracted commits, which keep their versions.
func (s storedSessions) applyExtraction(session *extract.Session) error {
	extracted, head := storedSessions{}, session.Head
	err := session.ReadCommits(func(commit format.Commit) error { return extracted.addCommit(session.ID, commit) })
	if err != nil || head.IsDeleted {
		s[session.ID] = nil
		return err
	}
	commits := extracted[session.ID]
	if len(commits) == 0 || commits[len(commits)-1].version != head.Version {
		commits = append(commits, storedCommit{version: head.Version, firstIndex: head.NextIndex})
	}
	commits[len(commits)-1].metadata, commits[len(commits)-1].extensions = head.Metadata, head.Extensions
	var kept []storedCommit
	for _, commit := range s[session.ID] {
		firstIndex := max(commit.firstIndex, head.FirstIndex)
		endIndex := min(commit.firstIndex+uint64(len(commit.messages)), commits[0].firstIndex)
		if firstIndex < endIndex {
			messages := commit.messages[firstIndex-commit.firstIndex : endIndex-commit.firstIndex]
			kept = append(kept, storedCommit{version: commit.version, firstIndex: firstIndex, messages: messages})
		}
	}
	s[session.ID] = append(kept, commits...)
	return nil
}

// listMessages returns the live messages of a session by index.
func (s storedSessions) listMessages(sessionID string) map[uint64]string {
	messages := map[uint64]string{}
	for _, commit := range s[sessionID] {
		for offset, message := range commit.messages {
			messages[commit.firstIndex+uint64(offset)] = string(message)
		}
	}
	return messages
}

// applyRange adds the extraction of stored to sessions, which has the bucket's content. It requires that extract skips
// no session, and that an import of its steps gives the same messages and state.
func (sim *simulatedCluster) applyRange(stored extract.StoredRange, sessions storedSessions) error {
	extracted, err := stored.ExtractSessions()
	if err != nil || len(extracted) == 0 {
		return err
	}
	var sessionIDs []string
	for _, session := range extracted {
		sessionIDs = append(sessionIDs, session.ID)
	}
	heads, err := bucket.ReadHeads(context.Background(), sim.main, sim.store.content, stored.Range, sessionIDs)
	if err != nil {
		return err
	}
	for _, session := range extracted {
		sim.countEvent("extracted session")
		head, messages := heads[session.ID], sessions.listMessages(session.ID)
		change, conflict := extract.Selection{IncludesNewSessions: true}.PlanChange(session, head.Head, head.Manifest)
		state := head.Head
		err := change.ReadSteps(func(commit format.Commit, step unflushed.Step) error {
			state = format.Head{IsDeleted: step.IsDelete, Metadata: commit.Metadata, Extensions: commit.Extensions}
			state.Version = commit.Version
			maps.DeleteFunc(messages, func(index uint64, _ string) bool {
				return index < step.TrimBefore || index >= step.TruncateFrom
			})
			single := storedSessions{}
			err := single.addCommit(session.ID, commit)
			maps.Copy(messages, single.listMessages(session.ID))
			return err
		})
		if err := errors.Join(err, sessions.applyExtraction(session)); err != nil {
			return err
		}
		if conflict != "" || !maps.Equal(messages, sessions.listMessages(session.ID)) {
			return fmt.Errorf("session %q has the conflict %q, or its steps give other messages than its commits",
				session.ID, conflict)
		}
		if (state.Version == 0 || state.IsDeleted) != session.Head.IsDeleted ||
			state.Metadata != session.Head.Metadata || state.Extensions != session.Head.Extensions {
			return fmt.Errorf("the steps of session %q give the state %+v, expected that of %+v",
				session.ID, state, session.Head)
		}
	}
	return nil
}

func (sim *simulatedCluster) readBucket() storedSessions {
	sessions := storedSessions{}
	err := bucket.Export(context.Background(), sim.main, sim.store.content, bucket.ExportOptions{}, sessions.addCommit)
	if err != nil {
		sim.fail("%s: export: %w", history.PropertyBucketContent, err)
	}
	return sessions
}

func (r *restoration) checkSingleSpareCluster() {
	var firstID uint64
	for _, m := range r.spares {
		if m.node == nil || m.node.Host().ClusterID() == 0 {
			continue
		}
		firstID = cmp.Or(firstID, m.node.Host().ClusterID())
		if firstID != m.node.Host().ClusterID() {
			r.fail("fencing: the restored clusters %016x and %016x both run", firstID, m.node.Host().ClusterID())
		}
	}
}

// finishRestore checks the old cluster, and makes the candidates the simulated cluster's cluster. It requires that:
//
//  1. Every old node is fenced, and has served no request that began after a new node had joined.
//  2. The bucket and the extraction from the old disks together hold every acknowledged write.
//  3. The new cluster has exactly the bucket's content.
//
// The new cluster lacks the unflushed writes, so its sessions are deleted and the history restarts.
func (r *restoration) finishRestore() {
	r.waitUntilOldClusterIsFenced()
	r.isWorkloadRunning = false
	_ = r.workload.Wait() // the tasks return no errors
	r.checkNoServiceAfterJoin()
	r.checkExtraction()
	r.switchCluster()
}

func (r *restoration) checkNoServiceAfterJoin() {
	for r.joinTime == 0 {
		r.sleep(pollInterval)
	}
	for _, operation := range r.operations {
		isRequest := operation.Kind != history.KindExport && operation.Kind != history.KindRecovery
		if isRequest && operation.Error == "" && operation.CallTime > int64(r.joinTime) {
			r.fail("fencing: the old cluster served a %s at %v, and its successor started at %v",
				operation.Kind, time.Duration(operation.CallTime), r.joinTime)
		}
	}
}

// checkExtraction omits one disk.
func (r *restoration) checkExtraction() {
	sessions, members := r.readBucket(), r.getMembers()
	for _, m := range members {
		m.removePermanently()
	}
	omitted := cmp.Or(r.omittedMachine, drawElement(r.random, members...))
	members = slices.DeleteFunc(members, func(m *machine) bool { return m == omitted })
	if err := r.extractSessions(members, sessions); err != nil {
		r.fail("extraction: %w", err)
	}
	var commits []history.ExportedCommit
	for _, id := range slices.Sorted(maps.Keys(sessions)) {
		for _, commit := range sessions[id] {
			commits = append(commits, history.ExportedCommit{
				SessionID: id, Version: commit.version, FirstIndex: commit.firstIndex,
				Messages: history.DigestMessages(commit.messages),
				Metadata: history.DigestMetadata([]byte(commit.metadata)),
				IsClosed: commit.extensions.IsClosed(), TTLMilliseconds: commit.extensions.Decode().TTLMilliseconds,
			})
		}
	}
	// The result must be what an export after a flush would have been.
	newCall := func() history.Call {
		r.sleep(time.Second)
		return history.Call{CallTime: int64(r.scheduler.Elapsed()), ReturnTime: int64(r.scheduler.Elapsed())}
	}
	r.operations = append(r.operations, history.NewFlush(newCall(), "", nil), history.NewExport(newCall(), "", commits))
	if err := r.checkHistory(); err != nil {
		r.fail("the old cluster's history, with its extraction: %w", err)
	}
}

func (sim *simulatedCluster) extractSessions(machines []*machine, sessions storedSessions) error {
	isPublished := func(*format.Manifest) (bool, error) { return false, nil }
	return sim.visitStoredRanges(machines, isPublished, func(stored extract.StoredRange) error {
		return sim.applyRange(stored, sessions)
	})
}

func (sim *simulatedCluster) visitStoredRanges(
	machines []*machine, isPublished extract.PublicationCheck, visit func(extract.StoredRange) error,
) error {
	process := sim.scheduler.NewProcess("extraction")
	defer process.Kill()
	var logs []*logstore.ReadOnlyStore
	for _, m := range machines {
		log, err := logstore.OpenReadOnly(logstore.Options{
			FS: cloneWithoutLatency(m.disk), Runtime: process, SegmentSize: sim.settings.SegmentSize,
		})
		if err != nil {
			return err
		}
		logs = append(logs, log)
	}
	ranges, err := extract.FindStoredRanges(logs, isPublished)
	for _, stored := range ranges {
		err = errors.Join(err, visit(stored))
	}
	return err
}

func (r *restoration) switchCluster() {
	for _, m := range slices.Concat(r.machines, r.spares) {
		if !slices.Contains(r.candidates, m) {
			m.removePermanently()
		}
		m.isSpare, m.mayBeFenced = false, false
	}
	r.machines, r.spares, r.createdClientCount, r.store.intercept = r.candidates, nil, 0, nil
	r.checkNewHistory(r.oldPages)
	expected, c := r.readBucket(), r.newClient()
	c.timeout = 3 * time.Second
	for _, restored := range r.sessions {
		var messages [][]byte
		for _, commit := range expected[restored.id] {
			messages = append(messages, commit.messages...)
		}
		c.requireMessages(restored.id, messages)
		deletion := writeRequest{delete: &pb.DeleteRequest{SessionId: restored.id}}
		r.waitUntil("a delete of "+restored.id, func() error {
			_, err := c.writeSession(deletion, 1)
			return err
		})
		*restored = session{id: restored.id}
	}
	c.checkEndedEpochs()
	c.endTTLSuspensions() // The next history must have no commit to a turn of this one.
	r.waitUntil("a flush", func() error { return c.flushSessions("", 1) })
	r.operations = nil
}

func (c *client) requireMessages(sessionID string, expected [][]byte) {
	c.waitUntil("a read of "+sessionID, func() error {
		response, err := c.readSession(&pb.ReadRequest{SessionId: sessionID}, 1)
		if err != nil && !isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			return err
		}
		if !slices.EqualFunc(response.GetMessages(), expected, bytes.Equal) {
			c.fail("restore: session %q has %d messages that differ from the %d in the bucket",
				sessionID, len(response.GetMessages()), len(expected))
		}
		return nil
	})
}
