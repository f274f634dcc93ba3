package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	// workloadAttemptLimit is for a script that needs a result. The random workload makes up to randomCallLimit calls.
	workloadAttemptLimit = 12
	randomCallLimit      = 2
	// Beyond longHistoryLength operations, which is 5 times the mean, the workload of a restore slows down. It can
	// outpace the flushes to a slow store, and the restore and the backlog that it checks would prolong each other.
	longHistoryLength = 6000
	maxDuplicateDelay = 10 * time.Second
)

// session holds the last head that any client saw, from which clients derive conditions.
type session struct {
	id                             string
	version, firstIndex, nextIndex uint64
}

// chooseSession favors the first sessions, so that the last ones stay idle across flushes.
func (sim *simulatedCluster) chooseSession() *session {
	fraction := sim.random.Float64()
	return sim.sessions[int(fraction*fraction*fraction*float64(len(sim.sessions)))]
}

// runWorkload issues random operations until the workload is stopped.
func (c *client) runWorkload() {
	c.retriesFullBuffer = c.id%2 == 0
	// The checks of a call's result tell its attempts by their client, so late duplicates come from another.
	duplicator := c.newClient()
	for c.isWorkloadRunning {
		caller := c
		if c.random.drawChance(0.15) {
			caller = &client{simulatedCluster: c.simulatedCluster, id: c.id, timeout: c.timeout}
			caller.entryMachine = drawElement(c.random, c.machines...)
		}
		caller.runRandomOperation(duplicator)
		if c.random.drawChance(0.15) {
			c.startWorkloadTask(c.runRandomProbe)
		}
		c.sleep(c.random.drawDuration(c.settings.thinkTime/30, c.settings.thinkTime))
		if c.spareCount > 0 && len(c.operations) > longHistoryLength {
			c.sleep(3 * time.Second)
		}
	}
}

// runRandomOperation ignores errors: the history holds them.
func (c *client) runRandomOperation(duplicator *client) {
	chosen := c.chooseSession()
	switch percentile := c.random.IntN(100); {
	case percentile < 50:
		c.runWrite(chosen, duplicator)
	case percentile < 55 && c.entryMachine == nil:
		c.runOrderedWrites(chosen.id, 2+c.random.IntN(3), drawElement(c.random, 0, c.network.latency))
	case percentile < 83:
		_, _ = c.readSession(c.drawReadRequest(chosen), randomCallLimit)
	case percentile < 94:
		if response, err := c.statSession(chosen.id, randomCallLimit); err == nil {
			chosen.version = response.Version
			chosen.firstIndex = response.FirstIndex
			chosen.nextIndex = response.NextIndex
		}
	case percentile < 96 && c.settings.usesMetadata:
		request := &pb.ListRequest{Order: pb.ListOrder_LIST_ORDER_RECENT, Limit: 1 + c.random.Uint32N(40)}
		request.Prefix = drawElement(c.random, "", chosen.id[:2])
		_ = c.listPage(request, randomCallLimit)
	case percentile < 98:
		_ = c.listSessions(drawElement(c.random, "", "", chosen.id[:2]), drawElement(c.random, "", "", chosen.id),
			1+c.random.IntN(40), randomCallLimit)
	case c.settings.clientsFlush:
		c.startWorkloadTask(func() {
			if c.flushSessions(drawElement(c.random, "", chosen.id), 3) == nil {
				c.recordExport()
			}
		})
	}
}

func (c *client) runWrite(chosen *session, duplicator *client) {
	request := c.drawWriteRequest(chosen)
	if request.hasCommitID() && c.random.drawChance(0.1) {
		c.startWorkloadTask(func() {
			c.sleep(c.random.drawDuration(10*time.Microsecond, maxDuplicateDelay))
			if c.isWorkloadRunning {
				_, _ = duplicator.writeSession(request, 1)
			}
		})
	}
	response, err := c.writeSession(request, randomCallLimit)
	switch {
	case err != nil:
	case response.Delete != nil:
		*chosen = session{id: chosen.id}
	default:
		chosen.version, chosen.nextIndex = response.Commit.Version, response.Commit.NextIndex
		if request.hasCommitID() && c.random.drawChance(0.02) {
			_, _ = c.writeSession(writeRequest{commit: &pb.CommitRequest{
				SessionId: chosen.id, CommitId: request.commit.CommitId, Messages: c.drawMessages(1),
			}}, 1)
		}
	}
}

// drawLeader returns a node that regards itself as the session's leader, or any node if none does.
func (sim *simulatedCluster) drawLeader(sessionID string) *machine {
	candidates := slices.DeleteFunc(slices.Clone(sim.machines), func(m *machine) bool {
		return m.node == nil || !m.node.Leaderships().IsLeading(uint64(keyspace.HashSessionID(sessionID)))
	})
	if len(candidates) == 0 {
		candidates = sim.machines
	}
	return drawElement(sim.random, candidates...)
}

// runRandomProbe also reaches followers and deposed leaders. A router seldom sees their answers.
func (c *client) runRandomProbe() {
	chosen, probe := c.chooseSession(), *c
	probe.pinnedMachine = c.drawLeader(chosen.id)
	if c.random.drawChance(0.2) {
		probe.pinnedMachine = drawElement(c.random, c.machines...)
	}
	switch c.random.IntN(4) {
	case 0:
		// The leader evaluates the later writes against uncommitted state.
		var requests []writeRequest
		for range 2 + c.random.IntN(3) {
			requests = append(requests, c.drawWriteRequest(drawElement(c.random, chosen, c.chooseSession())))
		}
		for _, submitted := range probe.submitWrites(probe.pinnedMachine, c.network.drawLatency(), requests...) {
			_, err := submitted.result.Wait(context.Background(), c.timeout/4)
			if err != nil && submitted.request.hasCommitID() {
				_, _ = c.writeSession(submitted.request, randomCallLimit)
			}
		}
	case 1:
		_, _ = probe.statSession(chosen.id, 1)
	default:
		_, _ = probe.readSession(c.drawReadRequest(chosen), 1)
	}
}

func (sim *simulatedCluster) generateCommitID() string {
	sim.lastCommitNumber++
	return fmt.Sprintf("qc1-%014x-%d", sim.main.Now().UnixMicro(), sim.lastCommitNumber)
}

func (sim *simulatedCluster) drawCommitID() string {
	switch percentile := sim.random.IntN(100); {
	case percentile < 5:
		return ""
	case percentile < 30 && sim.settings.DedupWindow > timeLimit:
		return "opaque-" + sim.generateCommitID()
	}
	return sim.generateCommitID()
}

func (sim *simulatedCluster) drawWriteRequest(chosen *session) writeRequest {
	var expectedVersion *uint64
	if sim.random.drawChance(0.2) {
		expectedVersion = new(chosen.version)
	}
	if sim.random.drawChance(sim.settings.removalProbability) {
		return writeRequest{
			delete: &pb.DeleteRequest{
				SessionId: chosen.id, CommitId: sim.drawCommitID(), ExpectedVersion: expectedVersion,
			},
		}
	}
	request := &pb.CommitRequest{
		SessionId: chosen.id, CommitId: sim.drawCommitID(), ExpectedVersion: expectedVersion,
		Messages: sim.drawMessages(drawElement(sim.random, 0, 1, 1, 1, 1, 2, 2, 2, 3, 3, 4, 7)),
	}
	if sim.random.drawChance(sim.settings.removalProbability) {
		request.TruncateFrom = new(sim.drawIndex(chosen))
	}
	if sim.random.drawChance(sim.settings.removalProbability) {
		request.TrimBefore = new(sim.drawIndex(chosen))
	}
	if sim.settings.usesMetadata && sim.random.drawChance(0.2) {
		request.Metadata = drawElement(sim.random, sim.drawMetadata(), sim.drawMetadata(), []byte{})
		sim.countEvent("commit with metadata")
	}
	return writeRequest{commit: request}
}

func (sim *simulatedCluster) drawIndex(chosen *session) uint64 {
	nearEnd := chosen.nextIndex - min(chosen.nextIndex, sim.random.Uint64N(4))
	return drawElement(sim.random, nearEnd, chosen.firstIndex+sim.random.Uint64N(3),
		sim.random.Uint64N(chosen.nextIndex+2))
}

func (sim *simulatedCluster) drawMessages(count int) (messages [][]byte) {
	for range count {
		sim.lastMarker++
		message := appendMarker(nil, sim.lastMarker)
		wordCount := sim.random.IntN(16)
		if sim.random.drawChance(sim.settings.largeMessageProbability) {
			wordCount = sim.random.IntN(2500)
		}
		for range wordCount {
			message = binary.LittleEndian.AppendUint64(message, sim.random.Uint64())
		}
		if sim.random.drawChance(0.03) {
			message = append(message, bytes.Repeat([]byte("compressible "), 100)...)
		}
		messages = append(messages, message)
	}
	return messages
}

func (sim *simulatedCluster) drawReadRequest(chosen *session) *pb.ReadRequest {
	request := &pb.ReadRequest{SessionId: chosen.id, AcceptsPayloads: sim.random.drawChance(0.5)}
	request.WithCommitTimes = sim.settings.usesMetadata
	switch sim.random.IntN(4) {
	case 0:
		request.FromIndex = new(sim.drawIndex(chosen))
	case 1:
		request.LastCount = new(1 + sim.random.Uint64N(10))
	}
	if sim.random.drawChance(0.3) {
		request.Limit = 1 + sim.random.Uint64N(10)
	}
	if sim.random.drawChance(0.1) {
		request.AfterVersion, request.WaitMs = new(chosen.version), 1+sim.random.Uint32N(1000)
	}
	return request
}
