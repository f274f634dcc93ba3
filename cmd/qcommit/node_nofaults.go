//go:build !faults

package main

import (
	"github.com/spf13/pflag"

	"github.com/qcommit/qcommit/internal/node/daemon"
)

func registerFaultFlags(*pflag.FlagSet, *daemon.FaultOptions) {}
