package node

import (
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/sched"
)

const (
	erasurePollInterval = 500 * time.Millisecond
	// leavingEraseInterval replaces the erase interval on a decommissioned node, which serves nothing.
	leavingEraseInterval = time.Second
	// quarantinedLogInfix is in the name of each directory that holds a former log of this node.
	quarantinedLogInfix = "-" + logDirectory + "-"
)

// diskErasure selects the erase interval.
type diskErasure struct {
	mutex     sync.Mutex // orders the calls of updateEraseInterval
	isLeaving atomic.Bool
}

// updateEraseInterval bounds the time for which the disk keeps bytes that the node no longer uses.
func (n *Node) updateEraseInterval() {
	n.erasure.mutex.Lock()
	defer n.erasure.mutex.Unlock()
	interval := n.getEraseInterval()
	if n.erasure.isLeaving.Load() {
		interval = leavingEraseInterval
	}
	n.log.SetEraseInterval(interval)
	n.cache.SetMaxAge(interval)
	n.diskCache.SetMaxAge(interval)
	n.trees.SetEraseInterval(interval)
}

// waitUntil polls isDone until it returns true or the node stops.
func (n *Node) waitUntil(isDone func() bool) error {
	for !isDone() {
		if err := sched.Sleep(n.ctx, n.config.Runtime, erasurePollInterval); err != nil {
			return err
		}
	}
	return nil
}

// reportQuarantinedLogs keeps erasures pending for as long as the disk has a former log, which nothing erases.
func (n *Node) reportQuarantinedLogs() error {
	return n.waitUntil(func() bool {
		names, err := n.config.FS.List(".")
		exists := slices.ContainsFunc(names, func(name string) bool {
			return strings.Contains(name, quarantinedLogInfix)
		})
		mayExist := exists || err != nil
		n.agent.SetHasQuarantinedLog(mayExist)
		return !mayExist
	})
}

// eraseDiskWhenLeaving removes all messages and session IDs once a decommissioning has moved the last replica.
func (n *Node) eraseDiskWhenLeaving() error {
	for {
		if err := n.waitUntil(n.agent.NeedsDiskErasure); err != nil {
			return err
		}
		// A move that started before the decommissioning can still create a replica.
		createdGroupCount := n.log.GetCreatedGroupCount()
		if err := n.eraseDisk(); err != nil {
			return err
		}
		if n.log.GetCreatedGroupCount() == createdGroupCount {
			n.agent.RecordDiskErasure()
			n.config.Logger.Info("erased all sessions from the disk")
		}
	}
}

// eraseDisk waits until the log has no group, and erases what the earlier groups have stored.
func (n *Node) eraseDisk() error {
	if err := n.waitUntil(func() bool { return len(n.log.Groups()) == 0 }); err != nil {
		return err
	}
	n.setLeaving(true)
	defer n.setLeaving(false)
	if err := n.log.WaitUntilErased(n.ctx); err != nil {
		return err
	}
	return n.waitUntil(func() bool {
		n.trees.RemoveUnused()
		return n.trees.IsEmpty() && n.spillTables.IsEmpty() && n.cache.IsEmpty() && n.diskCache.IsEmpty() &&
			(n.config.HasPendingOverwrites == nil || !n.config.HasPendingOverwrites())
	})
}

func (n *Node) setLeaving(isLeaving bool) {
	n.erasure.isLeaving.Store(isLeaving)
	n.updateEraseInterval()
}
