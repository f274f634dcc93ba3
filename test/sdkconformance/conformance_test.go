package sdkconformance

import (
	"bytes"
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"go.yaml.in/yaml/v3"

	_ "github.com/qcommit/qcommit/client" // A change of the SDK must invalidate the cached test result.
	"github.com/qcommit/qcommit/internal/devtools/fakecluster"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const stepTimeout = 45 * time.Second

func TestScenarios(t *testing.T) {
	files, err := os.ReadDir("scenarios")
	requireNoError(t, err)
	for _, file := range files {
		data, err := os.ReadFile(filepath.Join("scenarios", file.Name()))
		requireNoError(t, err)
		var scenarios []scenario
		decoder := yaml.NewDecoder(bytes.NewReader(data))
		decoder.KnownFields(true)
		requireNoError(t, decoder.Decode(&scenarios))
		for _, s := range scenarios {
			t.Run(strings.TrimSuffix(file.Name(), ".yaml")+"/"+s.Name, func(t *testing.T) {
				t.Parallel()
				runScenario(t, s)
			})
		}
	}
}

type runner struct {
	t       *testing.T
	cluster *fakecluster.Cluster
	driver  *driver
	// calls is indexed by ID. resultCount of them have been checked.
	calls       []call
	resultCount int
	stepNumber  int
}

func runScenario(t *testing.T, s scenario) {
	cluster := fakecluster.Start(t, 1)
	if s.IgnoresWatches {
		cluster.IgnoreWatches()
	}
	var endpoints []string
	for index, address := range cluster.Addresses {
		if s.Endpoints == nil || slices.Contains(s.Endpoints, index) {
			endpoints = append(endpoints, address)
		}
	}
	r := &runner{t: t, cluster: cluster, driver: startDriver(t, endpoints, s.Token)}
	if !s.IsCold {
		r.runStep(step{Run: &call{Session: "first"}})
	}
	cluster.RecordTraffic()
	for _, next := range s.Steps {
		r.stepNumber++
		r.runStep(next)
	}
	if r.resultCount < len(r.calls) {
		r.failStep("the scenario ends without wait_for_results")
	}
}

func (r *runner) failStep(format string, arguments ...any) {
	r.t.Helper()
	r.t.Fatalf("step %d: %s", r.stepNumber, fmt.Sprintf(format, arguments...))
}

func (r *runner) runStep(s step) {
	switch {
	case s.Run != nil:
		r.startCalls(*s.Run)
		r.waitForResults(false, 0)
	case s.Start != nil:
		r.startCalls(*s.Start)
	case s.WaitForResults != nil:
		r.waitForResults(s.WaitForResults.InCallOrder, s.WaitForResults.PendingCount)
	case s.WaitForAttemptCount > 0 || s.WaitForWatchCount > 0:
		r.waitForTraffic(s.WaitForAttemptCount, s.WaitForWatchCount)
	case s.WaitForSubscriptions != nil:
		r.waitForSubscriptions(s.WaitForSubscriptions)
	case s.Sleep > 0:
		time.Sleep(s.Sleep)
	case s.ExpectTraffic != nil:
		r.checkTraffic(*s.ExpectTraffic, r.cluster.GetTraffic())
		r.cluster.RecordTraffic()
	default:
		r.changeCluster(s)
	}
}

func (r *runner) changeCluster(s step) {
	switch cluster := r.cluster; {
	case s.Respond != nil:
		cluster.SetInterceptor(newScriptInterceptor(s.Respond))
	case s.SetLeader != nil:
		cluster.SetLeader(*s.SetLeader)
	case s.SetReplicas != nil:
		cluster.SetReplicas(s.SetReplicas)
	case s.SetPartitionCount > 0:
		cluster.SetPartitionCount(s.SetPartitionCount)
	case s.Kill != nil:
		cluster.Kill(*s.Kill)
	case s.Pause != nil:
		cluster.Pause(*s.Pause)
	case s.HoldRequests != nil:
		cluster.HoldRequests(*s.HoldRequests)
	case s.ReleaseRequests != nil:
		cluster.ReleaseRequests(*s.ReleaseRequests)
	case s.CloseConnections != nil:
		cluster.CloseConnections(*s.CloseConnections)
	case s.DropConnections != nil:
		cluster.DropConnections(*s.DropConnections)
	case s.ReplaceNodes != nil:
		for _, nodeIndex := range s.ReplaceNodes.Nodes {
			identity := fakecluster.Identity{ClusterID: s.ReplaceNodes.ClusterID, OriginID: s.ReplaceNodes.OriginID}
			cluster.ReplaceWithForeignNode(nodeIndex, identity)
		}
	case s.MisrouteConnection != nil:
		cluster.MisrouteConnection(s.MisrouteConnection.From, s.MisrouteConnection.To)
	case s.Apply != nil:
		r.applyWrite(*s.Apply)
	case s.EndSubscriptions:
		cluster.EndSubscriptions()
	case s.IgnoreSubscriptions:
		cluster.IgnoreSubscriptions()
	case s.RestoreCluster:
		cluster.Restore()
	case s.RequireToken != "":
		cluster.RequireToken(s.RequireToken)
	default:
		r.failStep("the step is empty")
	}
}

func (r *runner) startCalls(template call) {
	for index := range max(template.Count, 1) {
		next := template
		next.ID = len(r.calls)
		next.Operation, next.TimeoutMs = cmp.Or(next.Operation, "commit"), cmp.Or(next.TimeoutMs, 30_000)
		next.Session = strings.ReplaceAll(cmp.Or(next.Session, "s"), "#", fmt.Sprint(index))
		next.Message = strings.ReplaceAll(next.Message, "#", fmt.Sprint(index))
		r.calls = append(r.calls, next)
		requireNoError(r.t, r.driver.calls.Encode(next))
	}
}

func (r *runner) waitForResults(inCallOrder bool, pendingCount int) {
	for timeout := time.After(stepTimeout); r.resultCount < len(r.calls)-pendingCount; r.resultCount++ {
		select {
		case <-timeout:
			r.failStep("%d calls have no result after %v", len(r.calls)-r.resultCount, stepTimeout)
		case actual, isRunning := <-r.driver.results:
			switch expected := r.calls[actual.ID]; {
			case !isRunning:
				r.failStep("the driver has exited")
			case actual.Error != expected.ExpectedError || !expected.acceptsMessages(actual.Messages):
				r.failStep("result = %+v; expected the error %q and the messages %q",
					actual, expected.ExpectedError, expected.ExpectedMessages)
			case actual.IsFenced != expected.IsFenced:
				r.failStep("result = %+v; expected is_fenced to be %t", actual, expected.IsFenced)
			case inCallOrder && actual.ID != r.resultCount:
				r.failStep("call %d completed before call %d", actual.ID, r.resultCount)
			}
		}
	}
}

func newScriptInterceptor(script []scriptedResponse) fakecluster.Interceptor {
	var mutex sync.Mutex
	return func(_ int, _ *pb.Request, execute func() *pb.Response) *pb.Response {
		mutex.Lock()
		defer mutex.Unlock()
		if len(script) == 0 {
			return execute()
		}
		next := script[0]
		if !next.IsRepeated {
			script = script[1:]
		}
		if next.Error == "" && !next.IsLost {
			response := execute()
			if next.WithholdsCredit {
				response.WithholdsCredit = true
			}
			return response
		}
		if next.IsApplied {
			execute()
		}
		if next.IsLost {
			return nil
		}
		return &pb.Response{Error: &pb.Error{
			Code:         pb.ErrorCode(pb.ErrorCode_value["ERROR_CODE_"+strings.ToUpper(next.Error)]),
			Message:      cmp.Or(next.Message, "scripted"),
			RetryAfterMs: next.RetryAfterMs, CurrentVersion: next.CurrentVersion, IsExpired: next.IsExpired,
		}}
	}
}
