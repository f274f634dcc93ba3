package simulation

import (
	"context"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/devtools/history"
	"github.com/qcommit/qcommit/internal/router"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// policyPrefixes are nested, and each has some of the workload's sessions.
var policyPrefixes = []string{"a/", "a/3", "b/", "turn/"}

// policyChange is one set_policy of a hold or of read-only. It is repeated until it succeeds.
type policyChange struct {
	history.Call
	prefix                string
	isHold, isRestricting bool
}

// RunPolicySeed is RunSeed beside an administrator who sets and releases holds and read-only. It is a run of its own,
// because a hold suspends the removals and expirations that other checks wait for.
func RunPolicySeed(seed uint64, logOutput io.Writer) (Report, error) {
	return runScript(seed, logOutput, func(sim *simulatedCluster) {
		selectSpilling(&sim.settings, seed)
		selectRouting(&sim.settings, seed)
		sim.settings.oldBinaryProbability, sim.settings.removalProbability = 0, 0.2
		sim.settings.usesMetadata, sim.settings.usesTurns = true, true
		sim.startCluster()
		sim.startOperator()
		sim.startWorkload()
		var changes []*policyChange
		for _, prefix := range policyPrefixes {
			sim.startWorkloadTask(func() { sim.newClient().togglePolicies(prefix, &changes) })
		}
		sim.injectRandomFaults(sim.random.drawDuration(20*time.Second, 40*time.Second))
		_ = sim.workload.Wait() // the tasks return no errors
		sim.checkPolicyChanges(changes)
		sim.newClient().checkUsage()
	})
}

// togglePolicies ends without a restriction.
func (c *client) togglePolicies(prefix string, changes *[]*policyChange) {
	c.timeout = 5 * time.Second
	for c.isWorkloadRunning {
		isHold := c.random.drawChance(0.6)
		for _, isRestricting := range []bool{true, false} {
			change := &policyChange{Call: c.startCall(), prefix: prefix, isHold: isHold, isRestricting: isRestricting}
			request := &pb.SetPolicyRequest{Prefix: prefix, ReadOnly: &isRestricting}
			if isHold {
				request.Hold, request.ReadOnly = &isRestricting, nil
			}
			*changes = append(*changes, change)
			c.requirePolicy(request)
			change.Call = c.finishCall(change.Call)
			c.observePrefix(prefix)
			c.sleep(c.random.drawDuration(50*time.Millisecond, 6*time.Second))
			c.observePrefix(prefix)
		}
	}
}

func (c *client) requirePolicy(request *pb.SetPolicyRequest) {
	c.waitUntil(fmt.Sprintf("the policy {%v}", request), func() error {
		_, err := executeQuery(c, request, c.timeout, (*router.Router).SetPolicy, nil)
		return err
	})
}

// listSessionIDs returns those of the workload with prefix.
func (sim *simulatedCluster) listSessionIDs(prefix string) (sessionIDs []string) {
	for _, listed := range sim.sessions {
		sessionIDs = append(sessionIDs, listed.id)
	}
	for _, listed := range sim.turns {
		sessionIDs = append(sessionIDs, listed.id)
	}
	return slices.DeleteFunc(sessionIDs, func(sessionID string) bool { return !strings.HasPrefix(sessionID, prefix) })
}

// observePrefix records the state of the sessions at one instant, so that a late write shows as a change.
func (c *client) observePrefix(prefix string) {
	for _, sessionID := range c.listSessionIDs(prefix) {
		c.startWorkloadTask(func() { _, _ = c.statSession(sessionID, 1) })
	}
	c.sleep(20 * c.network.latency)
}

// checkPolicyChanges requires that each restriction holds from the return of its call to the start of its release,
// and that nothing is refused outside the time from its start to the return of its release.
func (sim *simulatedCluster) checkPolicyChanges(changes []*policyChange) {
	isExplained := make([]bool, len(sim.operations))
	for index, change := range changes {
		if !change.isRestricting {
			continue
		}
		later := changes[index+1:]
		hasSamePrefix := func(other *policyChange) bool { return other.prefix == change.prefix }
		release := later[slices.IndexFunc(later, hasSamePrefix)]
		var covered []*history.Operation
		for index := range sim.operations {
			operation := &sim.operations[index]
			if !strings.HasPrefix(operation.SessionID, change.prefix) {
				continue
			}
			if operation.CallTime > change.ReturnTime && operation.ReturnTime < release.CallTime {
				covered = append(covered, operation)
			}
			if operation.ReturnTime >= change.CallTime && operation.CallTime <= release.ReturnTime {
				isExplained[index] = isExplained[index] || change.isHold || operation.Kind == history.KindCommit
			}
		}
		sim.checkRestriction(change, covered)
	}
	for index, operation := range sim.operations {
		if operation.Error == pb.ErrorCode_ERROR_CODE_PERMISSION_DENIED.Name() {
			if sim.countEvent("refusal by a policy"); !isExplained[index] {
				sim.fail("policy: %+v was refused without a restriction", operation)
			}
		}
	}
}

// checkRestriction compares the states that the stats among operations have seen, all during change. That finds every
// kind of late write, also an expiry and one whose client has no response.
func (sim *simulatedCluster) checkRestriction(change *policyChange, operations []*history.Operation) {
	const notFound = "not_found"
	stats := slices.DeleteFunc(operations, func(operation *history.Operation) bool {
		return operation.Kind != history.KindStat || operation.Error != "" && operation.Error != notFound
	})
	for _, earlier := range stats {
		for _, later := range stats {
			if later.SessionID != earlier.SessionID || later.CallTime <= earlier.ReturnTime {
				continue
			}
			sim.countEvent("comparison under a policy")
			before, after := &earlier.Result, &later.Result
			isViolated := later.Error == "" && after.Version != before.Version
			if change.isHold {
				isViolated = earlier.Error == "" && (later.Error != "" || after.FirstIndex != before.FirstIndex ||
					after.NextIndex < before.NextIndex || before.Metadata != 0 && after.Metadata != before.Metadata ||
					before.SizeBytes != nil && after.SizeBytes != nil && *after.SizeBytes < *before.SizeBytes)
			}
			if isViolated {
				sim.fail("policy: %q has changed from %+v to %+v during %+v", earlier.SessionID, earlier, later, change)
			}
		}
	}
}

// checkUsage compares the usage of each prefix with its messages, once nothing changes them.
func (c *client) checkUsage() {
	c.timeout = 20 * time.Second
	c.waitForExpirations()
	for _, prefix := range policyPrefixes {
		c.waitUntil("the usage of "+prefix, func() error {
			request := &pb.GetUsageRequest{Prefix: prefix}
			usage, err := executeQuery(c, request, c.timeout, (*router.Router).GetUsage, nil)
			if err != nil {
				return err
			}
			// A delayed write or a repair of the bucket can still come between, so a difference is not final.
			expected, err := c.readUsage(prefix)
			if err == nil && (usage.SessionCount != expected.SessionCount || usage.SizeBytes != expected.SizeBytes) {
				return fmt.Errorf("it is {%v}, expected {%v}", usage, expected)
			}
			return err
		})
	}
}

func (c *client) readUsage(prefix string) (*pb.Usage, error) {
	usage := new(pb.Usage)
	for _, sessionID := range c.listSessionIDs(prefix) {
		page, err := c.getRouter().Read(context.Background(), &pb.ReadRequest{SessionId: sessionID})
		if isErrorCode(err, pb.ErrorCode_ERROR_CODE_NOT_FOUND) {
			continue
		} else if err != nil {
			return nil, err
		}
		usage.SessionCount++
		usage.SizeBytes += uint64(len(slices.Concat(page.Messages...)))
	}
	return usage, nil
}
