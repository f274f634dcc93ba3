package controller_test

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/backend/backendtest"
	"github.com/qcommit/qcommit/internal/api/clusterformat"
	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	"github.com/qcommit/qcommit/internal/keyspace"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/platform/memdisk"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/simsched"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	deadNodeTimeout = 8 * time.Second
	sessionCount    = 40
)

// testCluster runs complete nodes in virtual time. QCOMMIT_TEST_LOG=1 prints their logs.
type testCluster struct {
	*testing.T
	ctx      context.Context
	main     *simsched.Process
	store    *memstore.Store
	machines []*machine
	// getDelay returns the latency of a message, or a negative value to drop it.
	getDelay func(channel transport.Channel, from, to string) time.Duration
	// acquiresWriters makes each write of commitToSessions store an extension.
	acquiresWriters bool
}

// machine is one address with its disk and, while it runs, its node. It implements transport.Network.
type machine struct {
	cluster  *testCluster
	address  string
	seeds    []string
	store    objstore.Store
	disk     *memdisk.Disk
	process  *simsched.Process
	node     *node.Node
	handlers [transport.ChannelCount]transport.Handler
	// shardCount, unless 0, replaces the random count of the next start.
	shardCount int
	// retentionFlag, unless 0, is the --retention of the next start.
	retentionFlag time.Duration
	// supportedVersion, unless 0, is the format version of the binary of the next start.
	supportedVersion clusterformat.Version
	// editMessage, unless nil, changes a copy of each control message that the machine sends.
	editMessage func(*controllerpb.ControlMessage)
	// exitError is the result of the last node that stopped by itself.
	exitError error
	// expectedRefusal, unless nil, is the error with which node.Start may fail.
	expectedRefusal error
}

func runCluster(t *testing.T, nodeCount int, test func(c *testCluster)) {
	t.Parallel()
	err := simsched.New(1).Run(time.Hour, func(main *simsched.Process) {
		c := &testCluster{T: t, ctx: context.Background(), main: main, store: memstore.New()}
		c.getDelay = func(transport.Channel, string, string) time.Duration { return time.Millisecond }
		c.addMachines(nodeCount)
		test(c)
	})
	if err != nil {
		t.Fatal(err)
	}
}

// runInitializedCluster also initializes the cluster and commits one message to each session.
func runInitializedCluster(t *testing.T, nodeCount int, test func(c *testCluster)) {
	runCluster(t, nodeCount, func(c *testCluster) {
		c.initializeWithSessions()
		test(c)
	})
}

func (c *testCluster) initializeWithSessions() {
	if _, err := c.initialize(false); err != nil {
		c.Fatal(err)
	}
	c.waitUntilSettled(len(c.machines))
	c.commitToSessions()
}

func (c *testCluster) addMachines(count int) {
	for range count {
		m := &machine{
			cluster: c, address: fmt.Sprintf("node%02d:1", len(c.machines)), store: c.store,
			seeds: []string{"node00:1", "node01:1", "node02:1"},
		}
		c.machines = append(c.machines, m)
		m.removeData()
		m.start()
	}
}

func (m *machine) removeData() { m.disk = memdisk.New(memdisk.Options{}) }

func (m *machine) start() {
	c, process := m.cluster, m.cluster.main.Scheduler().NewProcess(m.address)
	logger := slog.New(slog.DiscardHandler)
	if os.Getenv("QCOMMIT_TEST_LOG") != "" {
		logger = slog.New(slog.NewTextHandler(
			c.Output(), &slog.HandlerOptions{ReplaceAttr: func(_ []string, attribute slog.Attr) slog.Attr {
				if attribute.Key == slog.TimeKey {
					attribute.Value = slog.DurationValue(c.main.Elapsed())
				}
				return attribute
			}})).With("self", m.address)
	}
	settings := node.GetDefaultSettings()
	settings.DeadNodeTimeout = deadNodeTimeout
	settings.SegmentSize = 256 << 10
	settings.MemoryCacheSize = 16 << 20
	settings.DiskCacheSize = 0
	settings.ShardCount = cmp.Or(m.shardCount, 1+int(process.Uint64()%3))
	settings.SupportedFormatVersion = m.supportedVersion
	if m.retentionFlag != 0 {
		settings.Retention, settings.ExplicitFlagNames = m.retentionFlag, []string{"retention"}
	}
	started, err := node.Start(node.Config{
		Runtime: process, FS: m.disk.Mount(), Store: m.store, Network: m, Logger: logger, Address: m.address,
		Seeds: m.seeds, Settings: settings,
		RefusesConnection: func(_ context.Context, address string) bool {
			target := c.findMachine(address)
			return target != nil && target.node == nil
		},
	})
	if m.expectedRefusal != nil && errors.Is(err, m.expectedRefusal) {
		m.exitError, m.handlers = err, [transport.ChannelCount]transport.Handler{}
		return
	} else if err != nil {
		c.Fatalf("start %s: %v", m.address, err)
	}
	m.process, m.node, m.exitError = process, started, nil
	process.Go(func() {
		m.exitError = started.Wait()
		m.node, m.handlers = nil, [transport.ChannelCount]transport.Handler{}
	})
}

func (m *machine) kill() {
	m.process.Kill()
	m.disk.KillProcess()
	m.node, m.handlers = nil, [transport.ChannelCount]transport.Handler{}
}

func (m *machine) SetHandler(channel transport.Channel, handler transport.Handler) {
	m.handlers[channel] = handler
}

func (m *machine) Send(channel transport.Channel, address string, message transport.Message) {
	if control, isControl := message.(*controllerpb.ControlMessage); isControl && m.editMessage != nil {
		control = control.CloneVT()
		m.editMessage(control)
		message = control
	}
	c, data := m.cluster, make([]byte, message.SizeVT())
	if _, err := message.MarshalToSizedBufferVT(data); err != nil {
		c.Fatal(err)
	}
	delay := c.getDelay(channel, m.address, address)
	if delay < 0 {
		return
	}
	c.main.Scheduler().AfterFunc(delay, func() {
		if recipient := c.findMachine(address); recipient != nil && recipient.handlers[channel] != nil {
			recipient.handlers[channel].HandleMessage(data)
		} else if m.handlers[channel] != nil {
			m.handlers[channel].HandleDisconnect(address)
		}
	})
}

func (c *testCluster) findMachine(address string) *machine {
	if index := slices.IndexFunc(c.machines, func(m *machine) bool { return m.address == address }); index >= 0 {
		return c.machines[index]
	}
	return nil
}

// getAgent returns the agent of the first running node.
func (c *testCluster) getAgent() *controller.Agent {
	return c.machines[slices.IndexFunc(c.machines, func(m *machine) bool { return m.node != nil })].node.Agent()
}

func (c *testCluster) initialize(restore bool) (*pb.InitializeResponse, error) {
	request := &pb.InitializeRequest{Restore: restore, WaitMs: 3000}
	if !restore && len(c.machines) < 9 {
		request.PartitionCount = uint32(2 * len(c.machines))
	}
	for _, m := range c.machines {
		request.Addresses = append(request.Addresses, m.address)
	}
	return c.getAgent().Initialize(c.ctx, request)
}

func (c *testCluster) sleep(duration time.Duration) { _ = sched.Sleep(c.ctx, c.main, duration) }

func (c *testCluster) getStatus() *pb.ClusterStatus {
	status, err := c.getAgent().GetStatus(c.ctx)
	if err != nil {
		c.Fatal(err)
	}
	return status
}

func (c *testCluster) waitForStatus(
	description string, timeout time.Duration, isExpected func(*pb.ClusterStatus) bool,
) *pb.ClusterStatus {
	c.Helper()
	for deadline := c.main.Elapsed() + timeout; ; c.sleep(500 * time.Millisecond) {
		status := c.getStatus()
		if isExpected(status) {
			return status
		}
		if c.main.Elapsed() > deadline {
			for _, m := range c.machines {
				c.Logf("%s: running %t, exit error %v", m.address, m.node != nil, m.exitError)
			}
			c.Fatalf("expected %s within %s, got %v", description, timeout, status)
		}
	}
}

// waitUntilSettled waits for a healthy cluster of nodeCount nodes in which nothing moves.
func (c *testCluster) waitUntilSettled(nodeCount int) *pb.ClusterStatus {
	c.Helper()
	return c.waitForStatus(fmt.Sprintf("%d healthy nodes", nodeCount),
		time.Minute, func(status *pb.ClusterStatus) bool {
			return status.IsHealthy && len(status.Nodes) == nodeCount &&
				!slices.ContainsFunc(status.Partitions, (*pb.PartitionStatus).GetIsMoving)
		})
}

// describeReplicas returns everything in the cluster map except the leaders.
func describeReplicas(status *pb.ClusterStatus) string {
	description := fmt.Sprintln(status.Controller.Addresses)
	for _, node := range status.Nodes {
		isActive := node.State == "live" || node.State == "unreachable"
		description += fmt.Sprintln(node.NodeId, node.Address, isActive, node.ReplicaCount)
	}
	for _, partition := range status.Partitions {
		description += fmt.Sprintln(partition.FirstHash, partition.Addresses, partition.LearnerAddresses,
			partition.IsMoving)
	}
	return description
}

func getProblemCodes(status *pb.ClusterStatus) (codes []string) {
	for _, problem := range status.Problems {
		codes = append(codes, problem.Code)
	}
	return codes
}

func (c *testCluster) expectError(err error, text string) {
	c.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		c.Fatalf("got error %v, expected one with %q", err, text)
	}
}

// callLeaders repeats call for each session, on the leader that the routes name, until it succeeds.
func (c *testCluster) callLeaders(call func(leader backend.Backend, sessionID string) error) {
	c.Helper()
	for index := range sessionCount {
		sessionID := fmt.Sprint("session-", index)
		for deadline := c.main.Elapsed() + 20*time.Second; ; c.sleep(100 * time.Millisecond) {
			route := c.getAgent().FindRoute(uint64(keyspace.HashSessionID(sessionID)))
			err := fmt.Errorf("route %v has no running leader", route)
			if leader := c.findMachine(route.GetLeaderAddress()); leader != nil && leader.node != nil {
				err = call(leader.node.Backend(), sessionID)
			}
			if err == nil {
				break
			}
			if c.main.Elapsed() > deadline {
				c.Fatalf("%s: %v", sessionID, err)
			}
		}
	}
}

func (c *testCluster) commitToSessions() {
	c.Helper()
	commitID := fmt.Sprint(c.main.Uint64())
	c.callLeaders(func(leader backend.Backend, sessionID string) error {
		write, _ := backend.PrepareCommit(&pb.CommitRequest{
			SessionId: sessionID, CommitId: commitID, Messages: [][]byte{[]byte(sessionID)},
		})
		write.Extensions.AcquiresWriter = c.acquiresWriters
		result := backendtest.SubmitWrite(c.main, leader, write)
		response, err := result.Wait(c.ctx, 5*time.Second)
		if response.GetError() != nil {
			return response.GetError()
		}
		return err
	})
}

// checkSessions expects messageCount messages in every session.
func (c *testCluster) checkSessions(messageCount int) {
	c.Helper()
	c.callLeaders(func(leader backend.Backend, sessionID string) error {
		response, err := leader.Read(c.ctx, &pb.ReadRequest{SessionId: sessionID})
		if err == nil && response.NextIndex != uint64(messageCount) {
			c.Fatalf("%s has %d messages, expected %d", sessionID, response.NextIndex, messageCount)
		}
		return err
	})
}
