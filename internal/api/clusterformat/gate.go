package clusterformat

import (
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
)

// maxRefusalCount bounds the refused peers that a Gate remembers.
const maxRefusalCount = 64

// ErrFinalizedDisk is the error of a start on a disk whose prepared version the binary does not support.
var ErrFinalizedDisk = errors.New("an upgrade was finalized, so start the node with the release of that upgrade")

// Refusal is the error for a peer that does not support the active version.
type Refusal struct {
	Address             string
	Announced, Required Version
	expiry              time.Duration
}

func (r *Refusal) Error() string {
	if r.Announced < Oldest {
		return fmt.Sprintf("node %s is refused, because it runs a release before 0.4.0; upgrade every node to 0.4.0 "+
			"first, or stop all nodes and start them with this release", r.Address)
	}
	return fmt.Sprintf("node %s is refused, because it supports format version %d and the cluster is finalized at "+
		"version %d; start it with the release that the other nodes run", r.Address, r.Announced, r.Required)
}

// Gate holds a node's active version, and applies it to peers. It is safe for concurrent use.
type Gate struct {
	supported        Version
	prepared, active atomic.Uint32
	getElapsed       func() time.Duration
	logger           *slog.Logger

	mutex    sync.Mutex // guards refusals and the writes to prepared and active
	refusals []*Refusal
}

// NewGate returns a gate at version Oldest, for a binary whose newest version is supported.
func NewGate(supported Version, getElapsed func() time.Duration, logger *slog.Logger) *Gate {
	g := &Gate{supported: supported, getElapsed: getElapsed, logger: logger}
	g.RaiseVersions(Oldest, Oldest)
	return g
}

// GetSupportedVersion returns the version that the node announces.
func (g *Gate) GetSupportedVersion() Version { return g.supported }

// GetActiveVersion returns the newest version that the node may write.
func (g *Gate) GetActiveVersion() Version { return Version(g.active.Load()) }

// IsActive reports whether the node may write what version adds. Once true, the result never changes.
func (g *Gate) IsActive(version Version) bool { return g.GetActiveVersion() >= version }

// GetPreparedVersion returns the version that a binary must support to open the node's disk.
func (g *Gate) GetPreparedVersion() Version { return Version(g.prepared.Load()) }

// RaiseVersions lowers neither version. The caller has made both durable.
func (g *Gate) RaiseVersions(prepared, active Version) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.prepared.Store(uint32(max(g.GetPreparedVersion(), prepared, active)))
	g.active.Store(uint32(max(g.GetActiveVersion(), active)))
}

// AdmitPeer returns a *Refusal if the node at address has announced less than the active version.
func (g *Gate) AdmitPeer(address string, announced Version) error {
	required := g.GetActiveVersion()
	if announced >= required {
		return nil
	}
	refusal := &Refusal{strings.Clone(address), announced, required, g.getElapsed() + timeouts.PeerRefusalExpiry}
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removeExpiredLocked()
	if index := slices.IndexFunc(g.refusals, func(r *Refusal) bool { return r.Address == address }); index >= 0 {
		g.refusals[index] = refusal
	} else if len(g.refusals) < maxRefusalCount {
		g.refusals = append(g.refusals, refusal)
		g.logger.Error("refused a peer", "error", refusal)
	}
	return refusal
}

// ListRefusals returns the peers that were refused within timeouts.PeerRefusalExpiry.
func (g *Gate) ListRefusals() []*Refusal {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.removeExpiredLocked()
	return slices.Clone(g.refusals)
}

func (g *Gate) removeExpiredLocked() {
	now := g.getElapsed()
	g.refusals = slices.DeleteFunc(g.refusals, func(r *Refusal) bool { return now >= r.expiry })
}
