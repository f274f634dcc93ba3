package node

import (
	"cmp"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

// A node is ready if it is a current voter of every group that depends on it, and can commit in each.
// So if all nodes are ready, any one of them can be stopped or lose its disk. Readiness does not depend on
// a single other node, because one failure would then remove all nodes from a load balancer.

const (
	// The periods of the check while it succeeds and while it fails.
	readyCheckInterval, unreadyCheckInterval = time.Second, 200 * time.Millisecond
	// readinessLifetime is the time for which a successful check counts. It spans an election or a split.
	readinessLifetime = 3 * time.Second
)

var (
	errStarting     = errors.New("the node is starting")
	errShuttingDown = errors.New("the node is shutting down")
	errUnresponsive = errors.New("the event loop does not respond")
)

// readiness is safe for concurrent use.
type readiness struct {
	isShuttingDown atomic.Bool
	// expiresAt is the monotonic time until which the node is ready.
	expiresAt atomic.Int64
	lastError atomic.Pointer[error]
}

// GetReadiness returns why the node is not ready, or nil. It does not block.
func (n *Node) GetReadiness() error {
	switch lastError := n.readiness.lastError.Load(); {
	case n.readiness.isShuttingDown.Load() || n.ctx.Err() != nil:
		return errShuttingDown
	case n.config.Runtime.Elapsed() < time.Duration(n.readiness.expiresAt.Load()):
		return nil
	case lastError == nil:
		return errStarting
	default:
		return cmp.Or(*lastError, errUnresponsive)
	}
}

// monitorReadiness runs until the node stops.
func (n *Node) monitorReadiness() error {
	for {
		startTime, interval := n.config.Runtime.Elapsed(), unreadyCheckInterval
		err := n.checkReplicas()
		if err == nil && n.GetReadiness() != nil {
			err = n.checkCaughtUp()
		}
		if err == nil {
			n.readiness.expiresAt.Store(int64(startTime + readinessLifetime))
			interval = readyCheckInterval
		} else if refusals := n.formats.ListRefusals(); len(refusals) > 0 {
			err = fmt.Errorf("%w; %w", err, refusals[0])
		}
		n.readiness.lastError.Store(&err)
		if err := sched.Sleep(n.ctx, n.config.Runtime, interval); err != nil {
			return err
		}
	}
}

func (n *Node) checkReplicas() error {
	if err := n.agent.CheckMembership(); err != nil {
		return err
	}
	return n.queryLoop(func() error {
		voters := n.agent.LocalVoters()
		return cmp.Or(voters.CheckReplicas(), n.partitionShards.CheckWritable(voters.ListVotingGroups()))
	})
}

// checkCaughtUp returns nil if each voter applies its leader's whole log within unreadyCheckInterval.
func (n *Node) checkCaughtUp() error {
	leaderIndexes, err := n.agent.LocalVoters().QueryLeaderIndexes(n.ctx)
	if err != nil {
		return err
	}
	compareIndexes := func() error {
		for _, group := range n.agent.LocalVoters().ListVotingGroups() {
			name := clustermap.FormatGroupID(group.ID())
			leaderIndex, hasAnswered := leaderIndexes[group.ID()]
			if !hasAnswered {
				return fmt.Errorf("group %s: the leader has not reported its log index", name)
			}
			if group.AppliedIndex() < leaderIndex {
				return fmt.Errorf("group %s: the replica lags by %d entries", name, leaderIndex-group.AppliedIndex())
			}
		}
		return nil
	}
	if n.queryLoop(compareIndexes) == nil {
		return nil
	}
	if err := sched.Sleep(n.ctx, n.config.Runtime, unreadyCheckInterval); err != nil {
		return err
	}
	return n.queryLoop(compareIndexes)
}
