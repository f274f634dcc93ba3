package daemon

import (
	"encoding/json"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/platform/sched"
)

const maxFaultRequestSize = 1 << 20

// faults injects the faults that a test cannot cause from outside the process without privileges.
type faults struct {
	network                *transport.TCP
	syncDelay, clockOffset atomic.Int64
}

// installFaults wraps the clock and the disk of config, and returns the handler that controls them.
func installFaults(config *node.Config, network *transport.TCP) http.Handler {
	f := &faults{network: network}
	config.Runtime, config.FS = offsetRuntime{config.Runtime, f}, slowFS{config.FS, f}
	return f
}

// ServeHTTP replaces all faults by those of the request.
func (f *faults) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var body struct {
		BlockedAddresses []string `json:"blocked_addresses"`
		SyncDelayMs      int64    `json:"sync_delay_ms"`
		ClockOffsetMs    int64    `json:"clock_offset_ms"`
	}
	decoder := json.NewDecoder(http.MaxBytesReader(response, request.Body, maxFaultRequestSize))
	decoder.DisallowUnknownFields()
	if err := decoder.Decode(&body); err != nil {
		http.Error(response, "decode faults: "+err.Error(), http.StatusBadRequest)
		return
	}
	f.network.SetBlockedAddresses(body.BlockedAddresses)
	f.syncDelay.Store(body.SyncDelayMs * int64(time.Millisecond))
	f.clockOffset.Store(body.ClockOffsetMs * int64(time.Millisecond))
}

type offsetRuntime struct {
	sched.Runtime
	faults *faults
}

func (r offsetRuntime) Now() time.Time {
	return r.Runtime.Now().Add(time.Duration(r.faults.clockOffset.Load()))
}

type slowFS struct {
	disk.FS
	faults *faults
}

func (s slowFS) Open(name string, flags disk.OpenFlags) (disk.File, error) {
	file, err := s.FS.Open(name, flags)
	if err != nil {
		return nil, err
	}
	return slowFile{file, s.faults}, nil
}

type slowFile struct {
	disk.File
	faults *faults
}

// Sync polls the delay, so that removing a long stall ends the syncs that are already waiting.
func (s slowFile) Sync() error {
	for start := time.Now(); time.Since(start) < time.Duration(s.faults.syncDelay.Load()); {
		time.Sleep(time.Millisecond)
	}
	return s.File.Sync()
}
