package node

import (
	"errors"
	"fmt"
	"slices"
	"strings"
)

const (
	logDirectory     = "wal"
	retiredLogPrefix = "retired-wal-"
)

// retire sets the log aside, which holds the node's identity, and returns ErrRetired. The log may
// hold the last copy of some commits, so it stays until the cluster has replaced its replicas.
func (n *Node) retire(cause error) error {
	fs, name := n.config.FS, fmt.Sprintf("%s%016x", retiredLogPrefix, n.config.Runtime.Uint64())
	n.config.Logger.Error("the disk is old or damaged; rejoining as a new node", "cause", cause, "retired_directory", name)
	if err := errors.Join(fs.Rename(logDirectory, name), fs.SyncDirectory(".")); err != nil {
		return fmt.Errorf("set the log aside after %q: %w", cause.Error(), err)
	}
	return fmt.Errorf("%w: %w", ErrRetired, cause)
}

// removeRetiredLogs waits until no group has a replica of the node that wrote them.
func (n *Node) removeRetiredLogs() error {
	names, err := n.config.FS.List(".")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, retiredLogPrefix) })
	if err != nil || len(names) == 0 {
		return err
	}
	if err := n.agent.WaitUntilPredecessorIsReplaced(n.ctx); err != nil {
		return err
	}
	for _, name := range names {
		if err := n.config.FS.Remove(name); err != nil {
			return err
		}
		n.config.Logger.Info("removed a retired log", "directory", name)
	}
	return nil
}
