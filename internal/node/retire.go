package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/controller"
	"github.com/qcommit/qcommit/internal/controller/bootstrap"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/raftlog/logstore"
	"github.com/qcommit/qcommit/internal/replication"
)

const (
	logDirectory = "wal"
	// abandonedLogInterval is the period at which the node checks whether an operator has removed its abandoned logs.
	abandonedLogInterval = 2 * time.Second
)

// The kinds of logs that a node quarantines. The directory is KIND-wal-RANDOM-CLUSTER, followed by -NODE
// for a retiredLog that was an old copy.
const (
	// A retiredLog stays until its cluster has replaced its replicas, and then becomes one of the other kinds. In
	// another cluster it is abandoned.
	retiredLog = "retired"
	// A flushedLog holds nothing that the bucket and the cluster lack, and stays until the node has joined.
	flushedLog = "flushed"
	// An abandonedLog may hold the only copy of acknowledged commits. Only an operator removes it.
	abandonedLog = "abandoned"
	// A divergedLog is an abandoned log whose node rejoins the same cluster.
	divergedLog = "diverged"
)

// oldLog is a directory with the log of an earlier identity of the node.
type oldLog struct {
	name, kind string
	// clusterID is 0 if it is unknown.
	clusterID uint64
}

// retire quarantines the log, which holds the node's identity, and returns ErrRetired.
func (n *Node) retire(cause error) error {
	kind, message := retiredLog, "the disk is old or damaged; rejoining as a new node"
	if abandoned, ok := errors.AsType[*bootstrap.AbandonedError](cause); ok {
		kind, message = flushedLog, "leaving the cluster to continue from the bucket"
		if abandoned.HasUnflushedWrites {
			kind = abandonedLog
		}
	} else if errors.Is(cause, replication.ErrDivergedLog) ||
		errors.Is(cause, replication.ErrUnflushedWrites) && n.verifier.MayBeDeclaredLost() {
		kind, message = divergedLog, "the log differs from the cluster's; keeping it and rejoining as a new node"
	} else if errors.Is(cause, controller.ErrDecommissioned) {
		message = "the node was decommissioned before this start; joining as a new node"
	}
	var clusterID uint64
	if n.host != nil {
		clusterID = n.host.ClusterID()
	}
	fs, name := n.config.FS, fmt.Sprintf("%s-wal-%016x-%016x", kind, n.config.Runtime.Uint64(), clusterID)
	if kind == retiredLog && errors.Is(cause, replication.ErrOldDisk) {
		name += fmt.Sprintf("-%016x", n.host.NodeID())
	}
	n.config.Logger.Error(message, "cause", cause, "retired_directory", name)
	if err := errors.Join(fs.Rename(logDirectory, name), fs.SyncDirectory(".")); err != nil {
		return fmt.Errorf("quarantine the log after %q: %w", cause.Error(), err)
	}
	return fmt.Errorf("%w: %w", ErrRetired, cause)
}

// needsRetirement reports whether failure ends the node's identity.
func needsRetirement(failure error) bool {
	_, isAbandoned := errors.AsType[*bootstrap.AbandonedError](failure)
	isUnusable := errors.Is(failure, replication.ErrOldDisk) || errors.Is(failure, logstore.ErrCorrupt)
	return isAbandoned || isUnusable || errors.Is(failure, replication.ErrDivergedLog) ||
		errors.Is(failure, controller.ErrDecommissioned)
}

// listRetiredNodeIDs returns the identities that this data directory has given up because it was an old copy.
func (n *Node) listRetiredNodeIDs() (nodeIDs []uint64, err error) {
	names, err := n.config.FS.List(".")
	for _, name := range names {
		var nodeID uint64
		if _, err := fmt.Sscanf(name, retiredLog+"-wal-%x-%x-%x", new(uint64), new(uint64), &nodeID); err == nil {
			nodeIDs = append(nodeIDs, nodeID)
		}
	}
	return nodeIDs, err
}

// loadOldLogs lists the logs that were quarantined, and passes them to the agent.
func (n *Node) loadOldLogs() (logs []oldLog, err error) {
	names, err := n.config.FS.List(".")
	var summary bootstrap.OldLogs
	for _, name := range names {
		kind, suffix, _ := strings.Cut(name, "-wal-")
		if suffix == "" || !slices.Contains([]string{retiredLog, flushedLog, abandonedLog, divergedLog}, kind) {
			continue
		}
		log := oldLog{name: name, kind: kind}
		_, _ = fmt.Sscanf(suffix, "%x-%x", new(uint64), &log.clusterID) // Release 73c4f65 omits the cluster.
		currentID := n.host.ClusterID()
		if kind == retiredLog && currentID != 0 && log.clusterID != 0 && log.clusterID != currentID {
			log.kind = abandonedLog
		}
		if log.kind == retiredLog || log.kind == divergedLog {
			summary.HasRetiredLog = true
		} else {
			summary.AbandonedClusterIDs = append(summary.AbandonedClusterIDs, log.clusterID)
		}
		if log.isAbandoned() {
			summary.AbandonedNames = append(summary.AbandonedNames, name)
		}
		logs = append(logs, log)
	}
	n.agent.SetOldLogs(summary)
	return logs, err
}

func (l oldLog) isAbandoned() bool { return l.kind == abandonedLog || l.kind == divergedLog }

// removeRetiredLogs waits until no group has a replica of the node that wrote them. It then keeps the
// status of the abandoned logs current.
func (n *Node) removeRetiredLogs() error {
	logs, err := n.loadOldLogs()
	if err != nil || len(logs) == 0 {
		return err
	}
	if err := n.agent.WaitUntilFormerIdentityIsReplaced(n.ctx, n.isDiskFull); err != nil {
		return err
	}
	for {
		logs, err = n.loadOldLogs()
		if err != nil || len(logs) == 0 {
			return err
		}
		for _, log := range slices.DeleteFunc(logs, oldLog.isAbandoned) {
			if err := n.removeOrKeepLog(log); err != nil {
				return err
			}
		}
		if err := sched.Sleep(n.ctx, n.config.Runtime, abandonedLogInterval); err != nil {
			return err
		}
	}
}

// removeOrKeepLog is the only deletion of a quarantined log. It renames one that may be the last copy of a commit.
func (n *Node) removeOrKeepLog(log oldLog) error {
	fs, kind := n.config.FS, log.kind
	if kind == retiredLog {
		var err error
		if kind, err = n.classifyRetiredLog(log.name); err != nil {
			n.config.Logger.Warn("cannot inspect a retired log; will retry", "directory", log.name, "error", err)
			return nil
		}
	}
	if kind != flushedLog {
		name := kind + strings.TrimPrefix(log.name, retiredLog)
		n.config.Logger.Error("keeping a retired log that may hold commits which the cluster lacks", "directory", name)
		return errors.Join(fs.Rename(log.name, name), fs.SyncDirectory("."))
	}
	if err := fs.Remove(log.name); err != nil {
		return err
	}
	n.config.Logger.Info("removed a retired log", "directory", log.name)
	return nil
}
