// Command networkdelay runs a command in a private network namespace in which all IPv4 loopback traffic has a
// given round-trip time. It needs neither netem nor any support in the measured programs:
//
//	networkdelay --round-trip 1ms -- benchmarks/local.sh --workload fleet
package main

import (
	"errors"
	"log"
	"os"
	"os/exec"
	"os/signal"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/spf13/pflag"

	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

// commandCPUsVariable is set once the process runs in its own network namespace, and on the CPUs of the relays. It has
// the CPUs that the process had before.
const commandCPUsVariable = "NETWORK_DELAY_COMMAND_CPUS"

func main() {
	log.SetFlags(0)
	log.SetPrefix("networkdelay: ")
	roundTrip := pflag.Duration("round-trip", time.Millisecond, "time added to each round trip, half in each direction")
	cpuList := pflag.String("cpus", "0", "the CPUs that relay packets; each is busy for the whole run")
	pflag.Parse()
	cpus, err := devcluster.ParseCPUList(*cpuList)
	switch {
	case err != nil:
		log.Fatalf("--cpus: %v", err)
	case *roundTrip < 0:
		log.Fatalf("--round-trip is %v; expected at least 0", *roundTrip)
	case pflag.NArg() == 0:
		log.Fatal("the command is missing; expected networkdelay [flags] -- COMMAND...")
	case os.Getenv(commandCPUsVariable) == "":
		log.Fatal(restartInNamespace(*cpuList))
	}
	histograms := make([]latenessHistogram, len(cpus))
	if err := startRelays(*roundTrip/2, histograms); err != nil {
		log.Fatal(err)
	}
	err = runCommand(append([]string{"taskset", "--cpu-list", os.Getenv(commandCPUsVariable)}, pflag.Args()...))
	log.Print(describeLateness(histograms))
	if exit, hasExited := errors.AsType[*exec.ExitError](err); hasExited {
		os.Exit(exit.ExitCode())
	} else if err != nil {
		log.Fatal(err)
	}
}

// restartInNamespace pins the whole process, so that none of its threads disturbs the measured programs. A relay that
// is locked to a pinned thread would also stall for up to milliseconds whenever the Go runtime preempts it.
func restartInNamespace(relayCPUs string) error {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		return err
	}
	_, rest, _ := strings.Cut(string(status), "Cpus_allowed_list:")
	prefix := []string{
		"env", commandCPUsVariable + "=" + strings.Fields(rest)[0], "taskset", "--cpu-list", relayCPUs,
		"unshare", "--map-root-user", "--net",
	}
	return syscall.Exec("/usr/bin/env", slices.Concat(prefix, os.Args), os.Environ())
}

// runCommand forwards signals instead of exiting, because the command needs the relays until it has shut down.
func runCommand(arguments []string) error {
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdin, command.Stdout, command.Stderr = os.Stdin, os.Stdout, os.Stderr
	signals := make(chan os.Signal, 1)
	signal.Notify(signals, syscall.SIGINT, syscall.SIGTERM)
	if err := command.Start(); err != nil {
		return err
	}
	go func() {
		for received := range signals {
			_ = command.Process.Signal(received) // It fails only if the command has exited.
		}
	}()
	return command.Wait()
}
