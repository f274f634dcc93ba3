package simulation

import (
	"bytes"
	"context"
	"encoding/binary"
	"fmt"
	"time"

	"github.com/qcommit/qcommit/internal/keyspace"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	workloadAttemptLimit = 12
	maxDuplicateDelay    = 10 * time.Second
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
	for c.isWorkloadRunning {
		c.runRandomOperation()
		c.sleep(c.random.drawDuration(c.settings.thinkTime/30, c.settings.thinkTime))
	}
}

// runRandomOperation ignores errors: the history holds them.
func (c *client) runRandomOperation() {
	chosen := c.chooseSession()
	switch percentile := c.random.IntN(100); {
	case percentile < 50:
		c.runWrite(chosen)
	case percentile < 55:
		c.runPipelinedWrites(chosen)
	case percentile < 83:
		_, _ = c.readSession(c.drawReadRequest(chosen), workloadAttemptLimit)
	case percentile < 94:
		if response, err := c.statSession(chosen.id, workloadAttemptLimit); err == nil {
			chosen.version = response.Version
			chosen.firstIndex = response.FirstIndex
			chosen.nextIndex = response.NextIndex
		}
	case percentile < 96 && c.settings.usesMetadata:
		request := &pb.ListRequest{Order: pb.ListOrder_LIST_ORDER_RECENT, Limit: 1 + c.random.Uint32N(40)}
		request.Prefix = drawElement(c.random, "", chosen.id[:2])
		_ = c.listPage(request, workloadAttemptLimit)
	case percentile < 98:
		_ = c.listSessions(drawElement(c.random, "", "", chosen.id[:2]), drawElement(c.random, "", "", chosen.id),
			1+c.random.IntN(40), workloadAttemptLimit)
	case c.settings.clientsFlush:
		c.startWorkloadTask(func() {
			if c.flushSessions(drawElement(c.random, "", chosen.id), 3) == nil {
				c.recordExport()
			}
		})
	}
}

func (c *client) runWrite(chosen *session) {
	request := c.drawWriteRequest(chosen)
	if request.hasCommitID() && c.random.drawChance(0.1) {
		c.startWorkloadTask(func() {
			c.sleep(c.random.drawDuration(10*time.Microsecond, maxDuplicateDelay))
			if c.isWorkloadRunning {
				_, _ = c.writeSession(request, 3)
			}
		})
	}
	response, err := c.writeSession(request, workloadAttemptLimit)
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

// runPipelinedWrites submits writes that the leader evaluates against uncommitted state.
func (c *client) runPipelinedWrites(chosen *session) {
	var requests []writeRequest
	for range 2 + c.random.IntN(3) {
		requests = append(requests, c.drawWriteRequest(drawElement(c.random, chosen, c.chooseSession())))
	}
	attempts := c.submitWrites(c.chooseMachine(uint64(keyspace.HashSessionID(chosen.id))),
		c.network.drawLatency(), requests...)
	for _, submitted := range attempts {
		_, err := submitted.result.Wait(context.Background(), c.timeout/4)
		if err != nil && submitted.request.hasCommitID() {
			_, _ = c.writeSession(submitted.request, workloadAttemptLimit)
		}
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
