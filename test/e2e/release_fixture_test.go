package e2e

import (
	"archive/tar"
	"bytes"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/klauspost/compress/zstd"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// scripts/write-release-fixture runs this file in the source tree of a release, so it may use only
// what that release has. The stored fixtures before 0.5.0 have no writers.

const (
	expectedFileName = "expected.json"
	tokensFileName   = "tokens.json"
)

// releaseContent is what a release stored.
type releaseContent struct {
	// Flushed is the content of the bucket, and Final includes the commits that are only in the WALs.
	Flushed, Final map[string]storedSession
	// Export is the release's own export of the bucket.
	Export []byte
	// Retries are commits whose IDs must still be recognized.
	Retries []storedCommit
	// Backups holds the content of each backup by its ID. It is empty for a release without backups.
	Backups map[string]map[string]storedSession
	// Tokens holds the secrets by name. Only the test's own cluster on loopback ever accepts them.
	Tokens map[string]string
}

type storedSession struct {
	IsDeleted           bool
	Version, FirstIndex uint64
	Messages            [][]byte
	IsClosed            bool
	WriterEpoch         uint64
	Sequence            uint64
}

type storedCommit struct {
	SessionID, CommitID string
	Messages            [][]byte
	Version             uint64
}

// releaseWriter applies each write to the cluster and to an independent model.
type releaseWriter struct {
	*fixture
	random   *rand.Rand
	sessions map[string]storedSession
	retries  []storedCommit
}

func (w *releaseWriter) generateText(alphabet string, size int) []byte {
	text := make([]byte, size)
	for index := range text {
		text[index] = alphabet[w.random.IntN(len(alphabet))]
	}
	return text
}

// generateMessages returns the messages of a commit that the payload codec with number codec encodes.
func (w *releaseWriter) generateMessages(codec byte) (messages [][]byte) {
	for index := range 3 {
		text := fmt.Sprintf(`{"role":"user","content":"message %d, which says that the weather is fine today"}`,
			w.random.Uint32())
		switch codec {
		case 1:
			messages = append(messages, w.generateText("\x00\xff\nabc", 20*index))
		case 2:
			messages = append(messages, w.generateText("\x80\x81\x82\x83", 100))
		case 3:
			messages = append(messages, []byte("["+strings.Repeat(text+",", 20)+"0]"))
		case 4:
			messages = append(messages, []byte(text))
		}
	}
	if actual := payload.Append(nil, messages)[0]; actual != codec {
		w.t.Fatalf("the messages have codec %d, expected %d", actual, codec)
	}
	return messages
}

func (w *releaseWriter) applyCommit(request *client.CommitRequest) {
	session := w.sessions[request.SessionId]
	if request.TruncateFrom != nil {
		session.Messages = session.Messages[:*request.TruncateFrom-session.FirstIndex]
	}
	session.Messages = slices.Concat(session.Messages, request.Messages)
	if request.TrimBefore != nil {
		session.Messages, session.FirstIndex = session.Messages[*request.TrimBefore-
			session.FirstIndex:], *request.TrimBefore
	}
	response := w.commitRequest(request)
	session.Version, session.IsDeleted = response.Version, false
	session.IsClosed, session.Sequence = request.Close, request.Sequence
	if request.AcquireWriter {
		session.WriterEpoch = response.WriterEpoch
	}
	w.sessions[request.SessionId] = session
}

// writeRound appends to 24 sessions with every codec, and removes messages of a different few in each round.
func (w *releaseWriter) writeRound(round int) {
	for index := range 24 {
		request := &client.CommitRequest{
			SessionId: fmt.Sprintf("tenant-%d/é %d", index%3, index),
			Messages:  w.generateMessages(byte(1 + (index+round)%4)),
		}
		session := w.sessions[request.SessionId]
		switch removal := (index + 5*round) % 12; {
		case len(session.Messages) == 0:
		case removal == 0:
			w.deleteSession(request.SessionId)
			w.sessions[request.SessionId] = storedSession{IsDeleted: true}
			continue
		case removal == 1:
			request.TrimBefore = new(session.FirstIndex + 1)
		case removal == 2:
			request.TruncateFrom = new(session.FirstIndex + uint64(len(session.Messages)) - 1)
		case removal == 3:
			request.Messages, request.TrimBefore = nil, new(session.FirstIndex+uint64(len(session.Messages)))
		}
		w.applyCommit(request)
	}
	large := &client.CommitRequest{
		SessionId: fmt.Sprint("large-", round%2), Messages: [][]byte{
			bytes.Repeat(w.generateText("abcdefgh", 500), 600),
		},
	}
	w.applyCommit(large)
	w.writeTurn(fmt.Sprint("turn-", round))
	w.applyCommit(&client.CommitRequest{
		SessionId: fmt.Sprint("closed-", round), Messages: w.generateMessages(1), Close: true,
	})
	retried := &client.CommitRequest{
		SessionId: "retried", CommitId: fmt.Sprint("round-", round), Messages: w.generateMessages(1),
	}
	w.applyCommit(retried)
	w.retries = append(w.retries, storedCommit{
		retried.SessionId, retried.CommitId, retried.Messages, w.sessions[retried.SessionId].Version,
	})
}

// writeTurn acquires a writer, and makes small commits with its sequences.
func (w *releaseWriter) writeTurn(sessionID string) {
	w.applyCommit(&client.CommitRequest{SessionId: sessionID, AcquireWriter: true})
	for sequence := range uint64(8) {
		w.applyCommit(&client.CommitRequest{
			SessionId: sessionID, Messages: [][]byte{w.generateText("abc ", 20)},
			WriterEpoch: w.sessions[sessionID].WriterEpoch, Sequence: sequence + 1,
		})
	}
}

// waitForRun waits until a manifest in the bucket has a run that matches.
func (w *releaseWriter) waitForRun(description string, isMatch func(*format.Manifest, *formatpb.Run) bool) {
	store, err := w.OpenStore(w.ctx)
	requireNoError(w.t, err)
	waitUntil(w.ctx, w.t, func() error {
		manifests, err := bucket.LoadManifests(w.ctx, store, keyspace.AllHashes)
		for _, manifest := range manifests {
			if slices.ContainsFunc(manifest.Runs, func(run *formatpb.Run) bool { return isMatch(manifest, run) }) {
				return nil
			}
		}
		return fmt.Errorf("no manifest has %s; error: %w", description, err)
	})
}

func (f *fixture) runCommand(arguments ...string) []byte {
	f.t.Helper()
	output, err := f.RunCommand(f.ctx, arguments...)
	requireNoError(f.t, err)
	return output
}

// getSiblingStoreURL returns the URL of another prefix in the cluster's bucket.
func getSiblingStoreURL(storeURL, prefix string) string {
	return strings.Replace(storeURL, "/dev?", "/"+prefix+"?", 1)
}

// writeBackup adds a backup of the flushed sessions to backups, if the release has that command.
func (w *releaseWriter) writeBackup(backups map[string]map[string]storedSession) {
	if !bytes.Contains(w.runCommand("--help"), []byte("\n  backup ")) {
		return
	}
	output := w.runCommand("backup", "--store", w.StoreURL, "--to", getSiblingStoreURL(w.StoreURL, "backups"), "--json")
	var summary struct{ ID string }
	requireNoError(w.t, json.Unmarshal(output, &summary))
	backups[summary.ID] = maps.Clone(w.sessions)
}

// writeTokens stores a token file in directory. The certificates are omitted, because they would expire.
func (w *releaseWriter) writeTokens(directory string) map[string]string {
	credentialsDirectory := w.t.TempDir()
	directoryFlag := "--credentials-dir=" + credentialsDirectory
	w.runCommand("credentials", directoryFlag)
	tokens := map[string]string{}
	for name, flags := range map[string][]string{
		"operator": {"--role=admin"},
		"reader":   {"--role=read-only"},
		"tenant":   {"--role=read-write", "--prefix=tenant-0/"},
		"revoked":  {"--role=read-write"},
	} {
		output := w.runCommand(append([]string{"credentials", "add-token", name, directoryFlag}, flags...)...)
		tokens[name] = strings.TrimSpace(string(output))
	}
	w.runCommand("credentials", "revoke-token", "revoked", directoryFlag)
	sourcePath := filepath.Join(credentialsDirectory, tokensFileName)
	requireNoError(w.t, os.Rename(sourcePath, filepath.Join(directory, tokensFileName)))
	return tokens
}

func TestWriteReleaseFixture(t *testing.T) {
	outputPath := os.Getenv("QCOMMIT_FIXTURE_OUTPUT")
	if outputPath == "" {
		t.Skip("scripts/write-release-fixture runs this test")
	}
	f := startCluster(t, devcluster.Options{NodeArguments: []string{"--flush-interval=1h"}})
	w := &releaseWriter{fixture: f, random: rand.New(rand.NewPCG(1, 2)), sessions: map[string]storedSession{}}
	for round := range 4 {
		w.writeRound(round)
		w.flushAll()
	}
	w.waitForRun("a compacted run", func(_ *format.Manifest, run *formatpb.Run) bool { return run.FlushCount > 1 })
	time.Sleep(20 * time.Second) // The replaced objects are collected.
	content := releaseContent{Backups: map[string]map[string]storedSession{}}
	w.writeBackup(content.Backups)
	w.runCommand("split", "--endpoints", w.GetEndpoints()[0], "0")
	w.writeRound(4)
	w.flushAll()
	w.waitForRun("an inherited run", func(manifest *format.Manifest, run *formatpb.Run) bool {
		return keyspace.GetRange(run.File) != keyspace.GetRange(manifest)
	})
	content.Flushed = maps.Clone(w.sessions)
	w.writeBackup(content.Backups)
	w.writeRound(5)
	w.writeRound(6)
	w.KillNodes()
	content.Final = w.sessions
	content.Retries = w.retries
	content.Export = w.runCommand("export", "--store", w.StoreURL)
	w.Kill()

	directory := filepath.Dir(w.Nodes[0].DataDirectory)
	content.Tokens = w.writeTokens(directory)
	logPaths, err := filepath.Glob(filepath.Join(directory, "*.log"))
	for _, path := range logPaths {
		requireNoError(t, os.Remove(path))
	}
	requireNoError(t, err, os.RemoveAll(filepath.Join(directory, devcluster.DescriptionFileName)))
	encoded, err := json.Marshal(content)
	requireNoError(t, err, os.WriteFile(filepath.Join(directory, expectedFileName), encoded, 0o644))
	var archive bytes.Buffer
	writer := tar.NewWriter(&archive)
	requireNoError(t, writer.AddFS(os.DirFS(directory)), writer.Close())
	encoder, err := zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.SpeedBestCompression), zstd.WithWindowSize(32<<20))
	requireNoError(t, err, os.WriteFile(outputPath, encoder.EncodeAll(archive.Bytes(), nil), 0o644))
}
