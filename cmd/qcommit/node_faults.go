//go:build faults

package main

import (
	"github.com/spf13/pflag"

	"github.com/qcommit/qcommit/internal/node/daemon"
)

func registerFaultFlags(flags *pflag.FlagSet, options *daemon.FaultOptions) {
	flags.DurationVar(&options.SyncDelay, "test-sync-delay", 0, "for tests: latency added to each sync")
	flags.BoolVar(&options.ServesFaults, "test-faults", false, "for tests: serve POST /debug/faults to administrators")
}
