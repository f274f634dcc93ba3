package sdkconformance

import (
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"testing"
)

// driverCommand is a shell command, which runs in this directory.
var driverCommand = os.Getenv("QCOMMIT_SDK_DRIVER")

func TestMain(m *testing.M) {
	if driverCommand == "" {
		directory, err := os.MkdirTemp("", "qcommit-godriver-")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(directory)
		executable := filepath.Join(directory, "godriver")
		if output, err := exec.Command("go", "build", "-o", executable, "./godriver").CombinedOutput(); err != nil {
			panic(fmt.Sprintf("build the Go driver: %v\n%s", err, output))
		}
		driverCommand = fmt.Sprintf("%q", executable)
	}
	m.Run()
}

type result struct {
	ID            int
	Error, Detail string
	Messages      []string
	IsFenced      bool `json:"is_fenced"`
}

type driver struct {
	calls *json.Encoder
	// results is closed when the process has exited.
	results chan result
}

func startDriver(t *testing.T, endpoints []string, token string) *driver {
	configuration := map[string]any{"endpoints": endpoints}
	if token != "" {
		configuration["token"] = token
	}
	argument, err := json.Marshal(configuration)
	requireNoError(t, err)
	command := exec.CommandContext(t.Context(), "sh", "-c", "exec "+driverCommand+` "$0"`, string(argument))
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	requireNoError(t, err)
	output, err := command.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, command.Start())
	t.Cleanup(func() { _ = command.Wait() }) // The end of the test's context has killed it.
	d := &driver{calls: json.NewEncoder(input), results: make(chan result, 10_000)}
	go func() {
		defer close(d.results)
		for decoder := json.NewDecoder(output); ; {
			var next result
			if decoder.Decode(&next) != nil {
				return
			}
			d.results <- next
		}
	}()
	return d
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}
