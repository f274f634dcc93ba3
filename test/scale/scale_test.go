//go:build linux

// Package scale tests a large cluster of real processes on one machine.
//
// QCOMMIT_SCALE_NODES sets the node count (default 100). With -v the test prints its measurements.
package scale

import (
	"cmp"
	"encoding/json"
	"math"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/encoding/protojson"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/bench"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const (
	minimumCoreCount = 16
	statusTimeout    = 3 * time.Minute
	maxRelativeLoad  = 1.5
)

type scaleTest struct {
	*testing.T
	cluster *devcluster.Cluster
	// endpoint is a node that no fault affects, except the restart of all.
	endpoint string
}

func TestLargeClusterSurvivesFaults(t *testing.T) {
	if testing.Short() || runtime.NumCPU() < minimumCoreCount {
		t.Skipf("needs %d cores and no -short; this machine has %d", minimumCoreCount, runtime.NumCPU())
	}
	nodeCount, err := strconv.Atoi(cmp.Or(os.Getenv("QCOMMIT_SCALE_NODES"), "100"))
	if err != nil || nodeCount < 12 {
		t.Fatalf("QCOMMIT_SCALE_NODES is %q, expected at least 12", os.Getenv("QCOMMIT_SCALE_NODES"))
	}
	s := startCluster(t, nodeCount)
	status := s.waitUntilSettled(nodeCount)
	time.Sleep(7 * time.Second) // A node becomes idle after 5 seconds.
	s.logResourceUsage("idle", status.Controller.LeaderAddress)

	// A sector has 3 gateways, each with a connection for small commits and one for reads.
	s.checkClientConnections(1, 6*math.Ceil(math.Sqrt(float64(nodeCount))/2))

	s.runUnderLoad("steady", 15*time.Second, func() {
		time.Sleep(4 * time.Second)
		s.logResourceUsage("under load", status.Controller.LeaderAddress)
	})
	s.checkBalance(s.waitUntilSettled(nodeCount))

	s.runUnderLoad("single faults", 20*time.Second, func() { s.injectSingleFaults(status) })
	s.checkBalance(s.waitUntilSettled(nodeCount - 2))

	s.runUnderLoad("restart of all", 5*time.Second, func() { s.restartRunningNodes("gateway") })
	s.waitUntilSettled(nodeCount - 2)

	s.restartRunningNodes("direct")
	s.waitUntilSettled(nodeCount - 2)
	s.checkClientConnections(float64(nodeCount)/2, math.Inf(1))
	s.runUnderLoad("restart of all with direct routing", 5*time.Second, func() { s.restartRunningNodes("direct") })
	s.waitUntilSettled(nodeCount - 2)
}

func startCluster(t *testing.T, nodeCount int) *scaleTest {
	directory := t.TempDir()
	executable := filepath.Join(directory, "qcommit")
	if output, err := exec.Command("go", "build", "-o", executable, "../../cmd/qcommit").CombinedOutput(); err != nil {
		t.Fatalf("build: %v: %s", err, output)
	}
	t.Setenv("GOMAXPROCS", "2") // Each process stands for a machine with two cores.
	start := time.Now()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Executable: executable, Directory: cmp.Or(os.Getenv("QCOMMIT_SCALE_DIRECTORY"),
			filepath.Join(directory, "cluster")),
		NodeCount: nodeCount, ZoneCount: 3, IsStoreInMemory: true,
		NodeArguments: []string{"--dead-node-timeout", "10s", "--client-routing", "gateway"},
	})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(cluster.Kill)
	t.Logf("%d nodes started, initialized and ready in %s", nodeCount, time.Since(start))
	t.Setenv("GOMAXPROCS", "")
	return &scaleTest{T: t, cluster: cluster, endpoint: cluster.Nodes[nodeCount-1].GRPCAddress}
}

func (s *scaleTest) runCommand(arguments ...string) []byte {
	s.Helper()
	output, err := s.cluster.RunCommand(s.Context(), append(arguments, "--json", "--endpoints", s.endpoint)...)
	if err != nil {
		s.Fatal(err)
	}
	return output
}

func (s *scaleTest) waitForStatus(description string, isExpected func(*pb.ClusterStatus) bool) *pb.ClusterStatus {
	s.Helper()
	for start := time.Now(); ; time.Sleep(250 * time.Millisecond) {
		status := &pb.ClusterStatus{}
		output, err := s.cluster.RunStatusCommand(s.Context(), "--json", "--endpoints", s.endpoint)
		if err == nil {
			err = protojson.Unmarshal(output, status)
		}
		if err != nil {
			s.Fatal(err)
		}
		if isExpected(status) {
			s.Logf("%s after %s, map version %d", description, time.Since(start).Round(time.Millisecond),
				status.Controller.MapVersion)
			return status
		}
		if time.Since(start) > statusTimeout {
			s.Fatalf("expected %s within %s, got %d nodes and problems %v",
				description, statusTimeout, len(status.Nodes), status.Problems)
		}
	}
}

func (s *scaleTest) waitUntilSettled(nodeCount int) *pb.ClusterStatus {
	s.Helper()
	return s.waitForStatus("a healthy cluster without moves", func(status *pb.ClusterStatus) bool {
		return status.IsHealthy && len(status.Nodes) == nodeCount &&
			!slices.ContainsFunc(status.Partitions, (*pb.PartitionStatus).GetIsMoving)
	})
}

func (s *scaleTest) checkBalance(status *pb.ClusterStatus) {
	s.Helper()
	getHighestLoad := func(status *pb.ClusterStatus) float64 {
		return slices.MaxFunc(status.Nodes, func(a, b *pb.NodeStatus) int {
			return cmp.Compare(a.RelativeLoad, b.RelativeLoad)
		}).RelativeLoad
	}
	if getHighestLoad(status) > maxRelativeLoad {
		status = s.waitForStatus("even load", func(status *pb.ClusterStatus) bool {
			return getHighestLoad(status) <= maxRelativeLoad
		})
	}
	peerCount := slices.MaxFunc(status.Nodes, func(a, b *pb.NodeStatus) int {
		return cmp.Compare(a.PeerCount, b.PeerCount)
	}).PeerCount
	s.Logf("%d partitions, highest load %.2f of the mean, at most %d peers",
		len(status.Partitions), getHighestLoad(status), peerCount)
}

// checkClientConnections uses every partition from one client.
func (s *scaleTest) checkClientConnections(minCount, maxCount float64) {
	initialCount := readProcessUsage(os.Getpid()).socketCount
	c, err := client.New(client.Options{Endpoints: []string{s.endpoint}})
	if err != nil {
		s.Fatal(err)
	}
	defer c.Close()
	nodeCount := len(s.cluster.Nodes)
	for index := range 5 * nodeCount {
		_, err := c.Commit(s.Context(), &client.CommitRequest{SessionId: "sockets/" + strconv.Itoa(index)})
		if err != nil {
			s.Fatal(err)
		}
	}
	if _, err := c.List(s.Context(), &client.ListRequest{}); err != nil {
		s.Fatal(err)
	}
	socketCount := readProcessUsage(os.Getpid()).socketCount - initialCount
	if socketCount < minCount || socketCount > maxCount {
		s.Errorf("the client has %.0f connections; expected %.0f to %.0f", socketCount, minCount, maxCount)
	}
	s.Logf("a client has %.0f connections", socketCount)
}

// runUnderLoad runs action during a benchmark, which then verifies every acknowledged commit.
func (s *scaleTest) runUnderLoad(name string, duration time.Duration, action func()) {
	s.Helper()
	var output []byte
	done := make(chan error, 1)
	go func() {
		var err error
		output, err = s.cluster.RunCommand(s.Context(), "bench", "--json", "--endpoints", s.endpoint, "--workload",
			"append",
			"--rate", cmp.Or(os.Getenv("QCOMMIT_SCALE_RATE"), "2000"), "--sessions",
			strconv.Itoa(20*len(s.cluster.Nodes)), "--warmup", "1s", "--duration", duration.String())
		done <- err
	}()
	time.Sleep(3 * time.Second)
	action()
	var report bench.Report
	if err := cmp.Or(<-done, json.Unmarshal(output, &report)); err != nil {
		s.Fatalf("%s: %v; violations: %s", name, err, strings.Join(report.Violations, "; "))
	}
	s.Logf("%s: %d acknowledged, %d messages verified, errors %v, %+v",
		name, report.AcknowledgedCount, report.ReadVerification.MessageCount, report.ErrorCounts, report.CommitFigures)
	if report.AcknowledgedCount == 0 || report.ReadVerification.MessageCount == 0 {
		s.Fatalf("%s: the benchmark verified nothing", name)
	}
}

// injectSingleFaults kills the controller leader, and empties and decommissions two other nodes. All
// three are in one zone, so no group loses two replicas.
func (s *scaleTest) injectSingleFaults(status *pb.ClusterStatus) {
	leaderIndex := slices.IndexFunc(s.cluster.Nodes, func(node *devcluster.Node) bool {
		return node.GRPCAddress == status.Controller.LeaderAddress
	})
	var sameZone []*devcluster.Node
	for index := leaderIndex % 3; index < len(s.cluster.Nodes); index += 3 {
		if index != leaderIndex {
			sameZone = append(sameZone, s.cluster.Nodes[index])
		}
	}
	killed, emptied, decommissioned := s.cluster.Nodes[leaderIndex], sameZone[0], sameZone[1]
	killed.Kill()
	if err := cmp.Or(emptied.RemoveData(), emptied.Start()); err != nil {
		s.Fatal(err)
	}
	s.waitForStatus("the replicas of the killed and the emptied node rebuilt", func(status *pb.ClusterStatus) bool {
		return len(status.Problems) == 1 && status.Problems[0].Code == "node_dead"
	})
	s.runCommand("split", "--session", "example")
	s.runCommand("decommission", decommissioned.GRPCAddress)
	s.runCommand("decommission", killed.GRPCAddress)
	decommissioned.Kill()
}

func (s *scaleTest) restartRunningNodes(routing string) {
	running := slices.DeleteFunc(slices.Clone(s.cluster.Nodes), func(node *devcluster.Node) bool {
		return node.GetExitError() != nil
	})
	s.cluster.KillNodes()
	start := time.Now()
	for _, node := range running {
		if err := node.Start("--client-routing", routing); err != nil {
			s.Fatal(err)
		}
	}
	startDuration := time.Since(start)
	for _, node := range running {
		if err := node.WaitUntilReady(s.Context()); err != nil {
			s.Fatal(err)
		}
	}
	s.Logf("all nodes killed, started in %s and ready in %s", startDuration, time.Since(start))
}
