package extract

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/unflushed"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
	"github.com/qcommit/qcommit/internal/transfer/importer"
)

const modelHistoryVersion = 1 << 40

// restoreModel is the history of an old cluster, and the cluster that is restored from one of its states.
type restoreModel struct {
	*testing.T
	random *rand.Rand
	// hasLargeCommits lets a change exceed the limits of one commit.
	hasLargeCommits bool
	// states[n] follows n writes. The logs start after checkpointCount writes, and the bucket has flushedCount.
	states                        []modelCluster
	checkpointCount, flushedCount int
	restored                      *modelCluster
	// clientContent is the result of the last write of a client of the restored cluster, or nil.
	clientContent *modelContent
}

func (m *restoreModel) hasChance(denominator int) bool { return m.random.IntN(denominator) == 0 }

// applyRandomWrite always changes the session.
func (m *restoreModel) applyRandomWrite(cluster *modelCluster) {
	content := cluster.getContent()
	if content.exists && m.hasChance(5) {
		cluster.deleteSession()
		return
	}
	request, startIndex := &client.CommitRequest{Close: m.hasChance(6)}, content.nextIndex
	messageCount := m.random.IntN(3)
	if m.hasLargeCommits && m.hasChance(2) {
		messageCount = backend.MaxMessageCount - m.random.IntN(3)
	}
	for index := 0; index < messageCount && !content.isClosed; index++ {
		request.Messages = append(request.Messages, fmt.Append(nil, cluster.lastVersion%1000*10+uint64(index%10)))
	}
	if m.hasChance(4) {
		startIndex = m.random.Uint64N(startIndex + 1)
		request.TruncateFrom = new(startIndex)
	}
	if m.hasChance(4) {
		request.TrimBefore = new(m.random.Uint64N(startIndex + uint64(len(request.Messages)) + 1))
	}
	if m.hasChance(4) {
		request.Metadata = [][]byte{{}, []byte("1"), []byte("2")}[m.random.IntN(3)]
	}
	if m.hasChance(4) {
		request.TtlMs = new(m.random.Uint64N(3) * 5000)
	}
	requireValue(0, cluster.applyCommit(request))
}

func newRestoreModel(t *testing.T, seed uint64) *restoreModel {
	m := &restoreModel{T: t, random: rand.New(rand.NewPCG(seed, 0)), hasLargeCommits: seed%20 == 0}
	old := modelCluster{}
	m.states = append(m.states, old)
	for range 1 + m.random.IntN(8) {
		m.applyRandomWrite(&old)
		m.states = append(m.states, old)
	}
	m.checkpointCount, m.flushedCount = m.random.IntN(len(old.entries)), m.random.IntN(len(m.states))
	flushed := m.states[m.flushedCount]
	m.restored = &modelCluster{
		head: flushed.head, messages: flushed.messages, lastVersion: modelHistoryVersion,
		responses: map[string]*client.CommitResponse{},
	}
	return m
}

func (m *restoreModel) writeAsClient() {
	m.applyRandomWrite(m.restored)
	m.clientContent = new(m.restored.getContent())
}

// extractLines compares the logs with the restored cluster's bucket, which has the head stored.
func (m *restoreModel) extractLines(stored format.Head, includesNewSessions bool) (lines []byte, conflict string) {
	entries := m.states[len(m.states)-1].entries[m.checkpointCount:]
	log := testReplica{id: 1, lastIndex: uint64(len(entries)) + 1}.openLogAfterSnapshot(m.T,
		&rpb.Membership{Index: 1, Members: []*rpb.Member{{ReplicaId: 1}}}, 0,
		func(index uint64) []byte { return entries[index-2] })
	hashRange := requireValue(FindStoredRanges([]*logstore.ReadOnlyStore{log}, nil))[0]
	hashRange.replicas[0].manifest.LastVersion = uint64(m.checkpointCount)
	extracted := requireValue(hashRange.ExtractSessions())[0]
	manifest := &format.Manifest{LastVersion: uint64(m.flushedCount), LastCommitTime: int64(m.flushedCount)}
	format.StartHistory(manifest, modelHistoryVersion)
	change, conflict := Selection{IncludesNewSessions: includesNewSessions}.PlanChange(extracted, stored, manifest)
	var buffer bytes.Buffer
	output := exporter.NewStreamOutput(&buffer)
	requireValue(0, change.ReadSteps(func(commit format.Commit, step unflushed.Step) error {
		return exporter.WriteStep(output, extracted.ID, commit, step)
	}))
	requireValue(0, output.Close())
	return buffer.Bytes(), conflict
}

// importLines checks the state after each request. With hasFaults, the import and clients interrupt each other.
func (m *restoreModel) importLines(lines []byte, hasFaults bool) (err error) {
	interrupt := func() error {
		if hasFaults && m.hasChance(5) {
			return errInterrupted
		}
		return nil
	}
	m.restored.beforeWrite = func() error {
		if hasFaults && m.hasChance(12) {
			m.writeAsClient()
		}
		return interrupt()
	}
	m.restored.afterWrite = func() error {
		m.checkImportedState()
		return interrupt()
	}
	source := importer.Source{Name: "lines", Open: func() (io.ReadCloser, error) {
		return io.NopCloser(bytes.NewReader(lines)), nil
	}}
	options := importer.Options{
		Format: importer.FormatAuto, ContinuesSessions: true, Parallelism: 1, Progress: new(importer.Progress),
		ReportError: func(reported error) { err = reported }, ReportWarning: func(string) {},
	}
	importError := importer.Import(m.Context(), m.restored, []importer.Source{source}, options)
	if importError != nil && !errors.Is(importError, errInterrupted) {
		m.Fatalf("the import returned %v", importError)
	}
	return errors.Join(err, importError)
}

// checkImportedState follows each write of the import.
func (m *restoreModel) checkImportedState() {
	// A session that a client has created and deleted again is like one that never existed. See Selection.
	if m.clientContent != nil && m.clientContent.exists {
		m.Errorf("the import has changed the client's state %+v", *m.clientContent)
	}
	m.clientContent = nil
	content := m.restored.getContent()
	// Only the last state has to expire, and an earlier one must outlast an interruption at least as well.
	final := m.states[len(m.states)-1].getContent()
	if content.ttlMilliseconds != 0 && (final.ttlMilliseconds == 0 || content.ttlMilliseconds < final.ttlMilliseconds) {
		m.Errorf("the import sets a TTL of %d ms, and then %d ms", content.ttlMilliseconds, final.ttlMilliseconds)
	}
	hasContent := func(state modelCluster) bool {
		expected := state.getContent()
		if expected.ttlMilliseconds != 0 && content.ttlMilliseconds == final.ttlMilliseconds {
			expected.ttlMilliseconds = final.ttlMilliseconds
		}
		return expected == content
	}
	if !m.hasLargeCommits && !slices.ContainsFunc(m.states[m.flushedCount:], hasContent) {
		m.Errorf("the import has created the state %+v, which the session never had after the flush", content)
	}
}

// run returns the name of its outcome.
func (m *restoreModel) run() string {
	stored := m.restored.head
	if m.hasChance(6) {
		if m.writeAsClient(); m.hasChance(2) {
			stored = m.restored.head
		}
	}
	if stored.IsDeleted && m.hasChance(2) {
		stored = format.Head{} // The tombstone is erased.
	}
	isUsed, wasLive := m.clientContent != nil, m.states[m.flushedCount].getContent().exists
	lines, conflict := m.extractLines(stored, !isUsed)
	final := m.states[len(m.states)-1].getContent()
	if conflict != "" {
		if !isUsed && m.flushedCount >= m.checkpointCount {
			m.Errorf("the bucket has the state that the logs follow, and the conflict %q", conflict)
		}
		return "skipped"
	}
	if m.hasChance(6) {
		m.writeAsClient()
	}
	isDeletedByClient := wasLive && m.clientContent != nil && !m.clientContent.exists
	err := m.importLines(lines, true)
	for errors.Is(err, errInterrupted) {
		err = m.importLines(lines, true)
	}
	switch content := m.restored.getContent(); {
	case isDeletedByClient && content.exists && m.clientContent == nil:
		m.Errorf("the import has brought back a deleted session as %+v", content)
	case m.clientContent != nil:
		if len(lines) > 0 && err == nil && content != final {
			m.Errorf("the import has neither applied nor reported the change, and the session is %+v", content)
		}
		return "client"
	case err != nil:
		// Only an interruption between the delete and the recreation of a closed session needs the operator.
		if content.exists || !bytes.Contains(lines, []byte("is_delete")) {
			m.Errorf("the import reports %v without a client's write, and the session is %+v", err, content)
		}
		return "reported"
	case content != final:
		m.Errorf("the session is %+v, expected %+v", content, final)
	}
	version := m.restored.lastVersion
	if err := m.importLines(lines, false); err != nil || m.restored.lastVersion != version {
		m.Errorf("a repeated import returned %v after %d writes", err, m.restored.lastVersion-version)
	}
	m.restored.deleteSession()
	if _ = m.importLines(lines, false); m.restored.getContent().exists {
		m.Error("a repeated import has brought back a deleted session")
	}
	return "applied"
}

func TestExtractedChangeIsAppliedToTheStateThatItFollowsOrIsReported(t *testing.T) {
	outcomeCounts := map[string]int{}
	for seed := range uint64(1500) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { outcomeCounts[newRestoreModel(t, seed).run()]++ })
	}
	if t.Log(outcomeCounts); len(outcomeCounts) < 4 {
		t.Errorf("the outcomes are %v, expected all four", outcomeCounts)
	}
}
