package audit

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	faultDuration = 1200 * time.Millisecond
	eraseDeadline = 10 * time.Second
)

var faults = []struct {
	name   string
	inject func(c *cluster, n *node)
}{
	{"kill one", func(c *cluster, n *node) { restartNodes(c, syscall.SIGKILL, n) }},
	{"kill all", func(c *cluster, _ *node) { restartNodes(c, syscall.SIGKILL, c.Nodes...) }},
	{"pause", func(c *cluster, n *node) {
		requireNoError(c.t, syscall.Kill(n.PID, syscall.SIGSTOP))
		time.Sleep(faultDuration)
		requireNoError(c.t, syscall.Kill(n.PID, syscall.SIGCONT))
	}},
	{"isolate one", isolateNode},
	{"old disk", restoreOldDisk},
	{"empty disk", func(c *cluster, n *node) { replaceDisk(c, syscall.SIGKILL, n) }},
	{"store errors", func(c *cluster, _ *node) {
		const settings = `{"failure_rate":%[1]v,"lost_response_rate":%[1]v,"late_put_rate":%[1]v,` +
			`"truncated_get_rate":%[1]v,"late_put_delay_ms":1500}`
		c.setStoreFaults(fmt.Sprintf(settings, 0.15))
		time.Sleep(faultDuration)
		c.setStoreFaults(fmt.Sprintf(settings, 0.01))
	}},
	{"store down and kill all", func(c *cluster, _ *node) {
		c.setStoreFaults(`{"down":true}`)
		time.Sleep(faultDuration)
		restartNodes(c, syscall.SIGKILL, c.Nodes...)
		c.setStoreFaults(`{"down":false}`)
	}},
	{"split and kill", func(c *cluster, n *node) {
		_, err := c.runCommand("split", "--session", getSharedSessionID())
		requireNoError(c.t, err)
		restartNodes(c, syscall.SIGKILL, n)
	}},
	{"decommission and rejoin", func(c *cluster, n *node) {
		_, err := c.runCommand("decommission", n.GRPCAddress)
		requireNoError(c.t, err)
		replaceDisk(c, syscall.SIGTERM, n)
	}},
	{"one-way partition", func(c *cluster, n *node) {
		c.setBlockedPeers(n, c.getEndpoints()...)
		time.Sleep(faultDuration)
		c.setBlockedPeers(n)
	}},
	{"stalled disk and kill", func(c *cluster, n *node) {
		c.setFaults(http.MethodPost, "http://"+n.HTTPAddress+"/debug/faults", `{"sync_delay_ms":700}`)
		time.Sleep(faultDuration)
		restartNodes(c, syscall.SIGKILL, n)
	}},
	{"handover", func(c *cluster, n *node) { restartNodes(c, syscall.SIGTERM, n) }},
}

func restartNodes(c *cluster, signal syscall.Signal, nodes ...*node) {
	c.stopNodes(signal, nodes...)
	time.Sleep(faultDuration / 2)
	for _, n := range nodes {
		c.startNode(n)
	}
}

func replaceDisk(c *cluster, signal syscall.Signal, n *node) {
	c.stopNodes(signal, n)
	requireNoError(c.t, os.RemoveAll(n.DataDirectory))
	c.startNode(n)
}

// isolateNode blocks a node's peer traffic in both directions. Clients still reach it.
func isolateNode(c *cluster, isolated *node) {
	for _, n := range c.Nodes {
		c.setBlockedPeers(n, isolated.GRPCAddress)
	}
	c.setBlockedPeers(isolated, c.getEndpoints()...)
	time.Sleep(faultDuration)
	for _, n := range c.Nodes {
		c.setBlockedPeers(n)
	}
}

// restoreOldDisk rolls one disk back, and restarts all nodes so that no peer remembers its position in memory.
func restoreOldDisk(c *cluster, n *node) {
	backupDirectory := n.DataDirectory + "-backup"
	c.stopNodes(syscall.SIGKILL, n)
	requireNoError(c.t, os.CopyFS(backupDirectory, os.DirFS(n.DataDirectory)))
	c.startNode(n)
	c.waitUntilHealthy()
	time.Sleep(faultDuration)
	c.stopNodes(syscall.SIGKILL, c.Nodes...)
	requireNoError(c.t, os.RemoveAll(n.DataDirectory))
	requireNoError(c.t, os.Rename(backupDirectory, n.DataDirectory))
	for _, n := range c.Nodes {
		c.startNode(n)
	}
}

func TestFaultsWithDefaultSettings(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4)
	r := startRecorder(c)
	injectFaults(c, 0, func() {})
	finishAndCheck(r)
}

func TestFaultsWithFrequentFlushAndErasure(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 4, "--flush-interval", "300ms", "--erase-deadline", eraseDeadline.String())
	r := startRecorder(c)
	sdk := c.newClient(client.Options{})
	var markers [][]byte
	injectFaults(c, 1, func() { markers = append(markers, commitAndRemoveMarker(c, sdk, len(markers))) })
	// Erasure waits while the store or a node is down, so the deadline counts from the end of the faults.
	waitUntilErased(c, markers)
	finishAndCheck(r)
	if paths := findFiles(c, markers); len(paths) > 0 {
		t.Errorf("S12: removed messages are in %v after the nodes have stopped", paths)
	}
}

func waitUntilErased(c *cluster, markers [][]byte) {
	erasureTimeout := time.Minute
	if *runsSlow {
		erasureTimeout = eraseDeadline
	}
	waitUntil(c.t, erasureTimeout, func() error {
		if paths := findFiles(c, markers); len(paths) > 0 {
			return fmt.Errorf("S12: removed messages or their keys remain in %v", paths)
		}
		return nil
	})
}

// injectFaults runs -rounds rounds of all faults, or by default those whose index has the given parity.
func injectFaults(c *cluster, parity int, beforeFault func()) {
	if *backgroundRate > 0 {
		startProcess(c.t, filepath.Join(c.directory, "bench.log"), syscall.SIGKILL, binaryPath, "bench",
			"--endpoints", strings.Join(c.getEndpoints(), ","), "--rate", strconv.Itoa(*backgroundRate), "--duration",
			"1h")
	}
	for range max(1, *roundCount) {
		for _, index := range rand.Perm(len(faults)) {
			if *roundCount == 0 && index%2 != parity {
				continue
			}
			beforeFault()
			n, startTime := c.Nodes[rand.IntN(len(c.Nodes))], time.Now()
			c.t.Logf("%s %s: %s", startTime.Format(time.TimeOnly), faults[index].name, filepath.Base(n.DataDirectory))
			faults[index].inject(c, n)
			// Status is as old as the last reports, which nodes send every second.
			time.Sleep(faultDuration)
			c.waitUntilHealthy()
		}
	}
}

func commitAndRemoveMarker(c *cluster, sdk *client.Client, sequence int) []byte {
	sessionID := fmt.Sprint("erasure/", sequence)
	marker := commitMarker(c, sdk, sessionID, []int{4 << 10, 1 << 20}[sequence%2])
	removeMessage(c, sdk, sessionID, sequence)
	return marker
}

// commitMarker publishes an incompressible message of size bytes, and returns a part of it.
func commitMarker(c *cluster, sdk *client.Client, sessionID string, size int) []byte {
	ctx, message := context.Background(), make([]byte, size)
	_, _ = cryptorand.Read(message)
	marker := message[2000:2032]
	var truncateFrom *uint64
	waitUntil(c.t, time.Minute, func() error {
		_, err := sdk.Commit(ctx,
			&client.CommitRequest{SessionId: sessionID, Messages: [][]byte{message}, TruncateFrom: truncateFrom})
		requireNoError(c.t, err)
		_, err = sdk.Flush(ctx, &client.FlushRequest{SessionId: sessionID})
		requireNoError(c.t, err)
		if len(findFiles(c, [][]byte{marker})) == 0 {
			// A merge can encrypt the message before the search, so the next attempt replaces it.
			truncateFrom = new(uint64(0))
			return fmt.Errorf("the search does not find the live message of %s", sessionID)
		}
		return nil
	})
	return marker
}

const removalKindCount = 3

// removeMessage removes the only message of a session by a delete, a truncation or a trim.
func removeMessage(c *cluster, sdk *client.Client, sessionID string, sequence int) {
	ctx := context.Background()
	var err error
	switch sequence % removalKindCount {
	case 0:
		_, err = sdk.Delete(ctx, &client.DeleteRequest{SessionId: sessionID})
	case 1:
		_, err = sdk.Commit(ctx, &client.CommitRequest{SessionId: sessionID, TruncateFrom: new(uint64(0))})
	default:
		_, err = sdk.Commit(ctx, &client.CommitRequest{SessionId: sessionID, TrimBefore: new(uint64(1))})
	}
	requireNoError(c.t, err)
}

// findFiles searches the data directories, the logs and the bucket. It opens all files before it
// reads any, because compaction moves a message to a new object faster than the bucket can be read.
func findFiles(c *cluster, markers [][]byte) (paths []string) {
	var files []*os.File
	_ = filepath.WalkDir(c.directory, func(path string, _ fs.DirEntry, _ error) error {
		if file, err := os.Open(path); err == nil {
			files = append(files, file)
		}
		return nil
	})
	var content bytes.Buffer
	for _, file := range files {
		content.Reset()
		_, _ = content.ReadFrom(file)
		_ = file.Close()
		if slices.ContainsFunc(markers, func(marker []byte) bool { return bytes.Contains(content.Bytes(), marker) }) {
			paths = append(paths, file.Name())
		}
	}
	return paths
}

func finishAndCheck(r *recorder) {
	r.recordFinalState()
	r.cluster.requireFramedConnections()
	r.cluster.stopNodes(syscall.SIGKILL, r.cluster.Nodes...)
	requireNoError(r.cluster.t, r.recordExport(sessionPrefix))
	r.requireValidRecord(loadOperationKinds...)
	r.cluster.t.Logf("%d sequences of %d pipelined commits", r.sequenceCount.Load(), sequenceLength)
	if r.sequenceCount.Load() == 0 {
		r.cluster.t.Error("no sequence was checked")
	}
}

var loadOperationKinds = []string{"commit", "delete", "read", "read_pages", "stat", "list", "replay", "export"}

// recordFinalState stops the load, reads every session in full, and flushes.
func (r *recorder) recordFinalState() {
	r.stopWorkers()
	requireSuccess := func(kind string, q request) {
		response := r.recordCall(kind, q, time.Minute)
		if response.Error.Code != "" && response.Error.Code != codeNotFound {
			r.cluster.t.Errorf("final %s of %q: %v", kind, q.SessionID, response.Error)
		}
	}
	readSessions := func(sessionIDs []string, concurrency int) {
		for chunk := range slices.Chunk(sessionIDs, len(sessionIDs)/concurrency+1) {
			r.workers.Go(func() {
				for _, sessionID := range chunk {
					requireSuccess("read_pages", request{SessionID: sessionID})
				}
			})
		}
	}
	readSessions(slices.Concat(r.sessionIDs[1:], r.coldSessionIDs), 256)
	readSessions(r.largeSessionIDs, 4)
	r.workers.Wait()
	requireSuccess("flush", request{})
}

// requireValidRecord checks the record, which must have a successful operation of each given kind.
func (r *recorder) requireValidRecord(kinds ...string) {
	t := r.cluster.t
	counts := map[string]int{}
	for _, o := range r.operations {
		counts[strings.TrimSuffix(o.Kind+":"+o.Result.Error.Code, ":")]++
		if isAppliedWrite(o) && len(o.Request.Messages) > 0 && o.Request.Messages[0][0] == '*' {
			counts["large commit"]++
		}
	}
	t.Logf("%d operations: %v", len(r.operations), counts)
	for _, kind := range kinds {
		if counts[kind] == 0 {
			t.Errorf("the record has no successful %s", kind)
		}
	}
	if violations := checkRecord(r.operations); len(violations) > 0 {
		_ = os.WriteFile(filepath.Join(r.cluster.directory, "record.json"), []byte(encodeJSON(r.operations)), 0o600)
		t.Errorf("%d violations:\n%s", len(violations), strings.Join(violations[:min(5, len(violations))], "\n"))
	}
}
