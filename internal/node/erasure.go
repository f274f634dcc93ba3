package node

import (
	"slices"
	"strings"
	"time"

	"github.com/qcommit/qcommit/internal/sched"
)

const (
	erasurePollInterval = 500 * time.Millisecond
	// leavingEraseInterval replaces the erase interval on a decommissioned node, which serves nothing.
	leavingEraseInterval = time.Second
	// setAsideLogInfix is in the name of each directory that holds a former log of this node.
	setAsideLogInfix = "-" + logDirectory + "-"
)

// setEraseInterval bounds the time for which the disk keeps bytes that the node no longer uses.
func (n *Node) setEraseInterval(interval time.Duration) {
	n.log.SetEraseInterval(interval)
	n.cache.SetMaxAge(interval)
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

// reportSetAsideLogs keeps erasures pending for as long as the disk has a former log, which nothing erases.
func (n *Node) reportSetAsideLogs() error {
	return n.waitUntil(func() bool {
		names, err := n.config.FS.List(".")
		exists := slices.ContainsFunc(names, func(name string) bool { return strings.Contains(name, setAsideLogInfix) })
		mayExist := exists || err != nil
		n.agent.SetHasSetAsideLog(mayExist)
		return !mayExist
	})
}

// eraseDiskWhenLeaving removes all messages and session IDs once a decommissioning has moved the last replica.
func (n *Node) eraseDiskWhenLeaving() error {
	for {
		if err := n.waitUntil(n.agent.NeedsDiskErasure); err != nil {
			return err
		}
		n.setEraseInterval(leavingEraseInterval)
		if err := n.log.WaitUntilErased(n.ctx); err != nil {
			return err
		}
		if err := n.waitUntil(func() bool {
			n.trees.RemoveUnused()
			return n.trees.IsEmpty() && n.cache.IsEmpty()
		}); err != nil {
			return err
		}
		n.setEraseInterval(n.getEraseInterval())
		n.agent.RecordDiskErasure()
		n.config.Logger.Info("erased all sessions from the disk")
	}
}
