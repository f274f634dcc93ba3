//go:build faults

package daemon

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/platform/slowdisk"
)

const maxFaultRequestSize = 1 << 20

// faults injects the faults that a test cannot cause from outside the process without privileges.
type faults struct {
	network                *transport.TCP
	syncDelay, clockOffset atomic.Int64
	hidesCPUUsage          atomic.Bool
}

// FaultOptions select the faults that a test injects.
type FaultOptions struct {
	// SyncDelay is added to each sync of a file.
	SyncDelay time.Duration
	// ServesFaults enables POST /debug/faults.
	ServesFaults bool
}

// installFaults wraps the clock, disk and CPU meter of config. It returns the handler that controls them, or nil.
func (o FaultOptions) installFaults(config *node.Config, network *transport.TCP) (http.Handler, error) {
	if o.SyncDelay < 0 {
		return nil, fmt.Errorf("--test-sync-delay is %v, but the minimum is 0", o.SyncDelay)
	}
	if o == (FaultOptions{}) {
		return nil, nil
	}
	f := &faults{network: network}
	getSyncDelay := func() time.Duration { return o.SyncDelay + time.Duration(f.syncDelay.Load()) }
	config.FS = slowdisk.FS{FS: config.FS, Runtime: config.Runtime, GetSyncDelay: getSyncDelay}
	if !o.ServesFaults {
		return nil, nil
	}
	config.Runtime = offsetRuntime{config.Runtime, f}
	measureCPU := config.MeasureCPU
	config.MeasureCPU = func() float64 {
		if f.hidesCPUUsage.Load() {
			return 0
		}
		return measureCPU()
	}
	return f, nil
}

// ServeHTTP replaces all faults by those of the request.
func (f *faults) ServeHTTP(response http.ResponseWriter, request *http.Request) {
	var body struct {
		BlockedAddresses []string `json:"blocked_addresses"`
		SyncDelayMs      int64    `json:"sync_delay_ms"`
		ClockOffsetMs    int64    `json:"clock_offset_ms"`
		HidesCPUUsage    bool     `json:"hides_cpu_usage"`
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
	f.hidesCPUUsage.Store(body.HidesCPUUsage)
}

type offsetRuntime struct {
	sched.Runtime
	faults *faults
}

func (r offsetRuntime) Now() time.Time {
	return r.Runtime.Now().Add(time.Duration(r.faults.clockOffset.Load()))
}
