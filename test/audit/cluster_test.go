package audit

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

var (
	roundCount = flag.Int("rounds", 0,
		"times that each fault is injected in each configuration; 0 divides one round between them")
	writerCount      = flag.Int("writers", 8, "concurrent writers")
	largeWriterCount = flag.Int("large-writers", 1, "concurrent writers of commits from 100 KiB to 16 MiB")
	backgroundRate   = flag.Int("background-rate", 0,
		"commits per second that \"qcommit bench\" adds during the local faults")
	runsSlow = flag.Bool("slow", false,
		"also wait for the server's timeouts, and enforce the exact erase deadline")
	clientRouting = flag.String("client-routing", "auto", "the nodes' --client-routing")
	binaryPath    = os.Getenv("QCOMMIT_TEST_BINARY")
)

func TestMain(m *testing.M) {
	os.Exit(buildAndRun(m))
}

func buildAndRun(m *testing.M) int {
	for name, value := range map[string]string{
		"AWS_ACCESS_KEY_ID": "fake", "AWS_SECRET_ACCESS_KEY": "fake", "AWS_EC2_METADATA_DISABLED": "true",
	} {
		_ = os.Setenv(name, value)
	}
	if binaryPath == "" {
		directory, err := os.MkdirTemp("", "qcommit-audit")
		if err != nil {
			panic(err)
		}
		defer os.RemoveAll(directory)
		binaryPath = filepath.Join(directory, "qcommit")
		build := exec.Command("go", "build", "-tags=faults", "-o", binaryPath, "../../cmd/qcommit")
		if output, err := build.CombinedOutput(); err != nil {
			fmt.Fprintf(os.Stderr, "build qcommit: %v\n%s", err, output)
			return 1
		}
	}
	return m.Run()
}

type node struct {
	GRPCAddress   string   `json:"grpc_address"`
	HTTPAddress   string   `json:"http_address"`
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// cluster is a running "qcommit dev", as described by its cluster.json.
type cluster struct {
	Store struct{ URL, Endpoint string }
	Nodes []*node

	t         *testing.T
	directory string
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntil(t *testing.T, timeout time.Duration, check func() error) {
	t.Helper()
	deadline := time.Now().Add(timeout)
	for err := check(); err != nil; err = check() {
		if time.Now().After(deadline) {
			t.Fatalf("after %v: %v", timeout, err)
		}
		time.Sleep(50 * time.Millisecond)
	}
}

func startProcess(t *testing.T, logPath string, stopSignal os.Signal, arguments ...string) int {
	logFile, err := os.OpenFile(logPath, os.O_CREATE|os.O_APPEND|os.O_WRONLY, 0o600)
	requireNoError(t, err)
	defer logFile.Close()
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Stdout, command.Stderr = logFile, logFile
	requireNoError(t, command.Start())
	exited := make(chan struct{})
	go func() {
		defer close(exited)
		err := command.Wait()
		t.Logf("%s the process of %s exited: %v", time.Now().Format(time.TimeOnly), filepath.Base(logPath), err)
	}()
	t.Cleanup(func() {
		_ = command.Process.Signal(stopSignal)
		<-exited
	})
	return command.Process.Pid
}

func startCluster(t *testing.T, nodeCount int, nodeFlags ...string) *cluster {
	directory, err := os.MkdirTemp("", "qcommit-audit")
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the logs and data are kept in %s", directory)
		} else {
			_ = os.RemoveAll(directory)
		}
	})
	c := &cluster{t: t, directory: directory}
	arguments := []string{
		binaryPath, "dev", "--nodes", strconv.Itoa(nodeCount), "--dir", directory, "--", "--test-faults",
	}
	arguments = append(arguments, "--client-routing", *clientRouting)
	startProcess(t, filepath.Join(directory, "dev.log"), syscall.SIGTERM, append(arguments, nodeFlags...)...)
	waitUntil(t, time.Minute, func() error {
		content, err := os.ReadFile(filepath.Join(directory, "cluster.json"))
		if err != nil {
			return err
		}
		return json.Unmarshal(content, c)
	})
	return c
}

func (c *cluster) startNode(n *node) {
	n.PID = startProcess(c.t, n.DataDirectory+".log", syscall.SIGKILL, n.Command...)
}

// stopNodes fails if a node has already exited by itself.
func (c *cluster) stopNodes(signal syscall.Signal, nodes ...*node) {
	for _, n := range nodes {
		requireNoError(c.t, syscall.Kill(n.PID, signal))
	}
	for _, n := range nodes {
		waitUntil(c.t, time.Minute, func() error {
			if syscall.Kill(n.PID, 0) == nil {
				return fmt.Errorf("process %d still runs after %v", n.PID, signal)
			}
			return nil
		})
	}
}

func (c *cluster) getEndpoints() (endpoints []string) {
	for _, n := range c.Nodes {
		endpoints = append(endpoints, n.GRPCAddress)
	}
	return endpoints
}

func (c *cluster) newClient(options client.Options) *client.Client {
	options.Endpoints = c.getEndpoints()
	sdk, err := client.New(options)
	requireNoError(c.t, err)
	c.t.Cleanup(func() { _ = sdk.Close() })
	return sdk
}

func (c *cluster) runCommand(arguments ...string) ([]byte, error) {
	var output []byte
	err := c.streamCommand(func(line []byte) { output = append(output, line...) }, arguments...)
	return output, err
}

func (c *cluster) streamCommand(handleLine func(line []byte), arguments ...string) error {
	ctx, cancel := context.WithTimeout(context.Background(), 2*time.Minute)
	defer cancel()
	var standardError bytes.Buffer
	command := exec.CommandContext(ctx, binaryPath, arguments...)
	command.Env = append(os.Environ(), "QCOMMIT_ENDPOINTS="+strings.Join(c.getEndpoints(), ","))
	command.Stderr = &standardError
	output, err := command.StdoutPipe()
	if err == nil {
		err = command.Start()
	}
	if err != nil {
		return err
	}
	for reader := bufio.NewReaderSize(output, 1<<20); err == nil; {
		var line []byte
		line, err = reader.ReadBytes('\n')
		if len(line) > 0 {
			handleLine(line)
		}
	}
	if err := command.Wait(); err != nil {
		return fmt.Errorf("qcommit %v: %w: %s", arguments, err, standardError.Bytes())
	}
	return nil
}

func sendHTTP(ctx context.Context, method, url, body string) (*http.Response, []byte, error) {
	request, err := http.NewRequestWithContext(ctx, method, url, strings.NewReader(body))
	if err != nil {
		return nil, nil, err
	}
	request.Header.Set("Content-Type", "application/json")
	response, err := httpClient.Do(request)
	if err != nil {
		return nil, nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	return response, content, err
}

var httpClient = &http.Client{
	Timeout: 2 * time.Minute, Transport: &http.Transport{MaxIdleConnsPerHost: 256, IdleConnTimeout: 5 * time.Second},
}

func (c *cluster) setFaults(method, url, settings string) {
	response, content, err := sendHTTP(context.Background(), method, url, settings)
	requireNoError(c.t, err)
	if response.StatusCode != http.StatusOK {
		c.t.Fatalf("%s %s: status %d: %s", method, url, response.StatusCode, content)
	}
}

func (c *cluster) setStoreFaults(settings string) {
	c.setFaults(http.MethodPut, c.Store.Endpoint+"/_fakestore/faults", settings)
}

func (c *cluster) setBlockedPeers(n *node, addresses ...string) {
	c.setFaults(http.MethodPost, "http://"+n.HTTPAddress+"/debug/faults",
		encodeJSON(map[string]any{"blocked_addresses": addresses}))
}

func encodeJSON(value any) string {
	content, err := json.Marshal(value)
	if err != nil {
		panic(err)
	}
	return string(content)
}

// requireFramedConnections detects that the SDK has fallen back to gRPC, which it does silently.
func (c *cluster) requireFramedConnections() {
	pattern := regexp.MustCompile(`(?m)^qcommit_(client_connections\{\S+|forwarded_requests_total) (\S+)$`)
	sums := map[string]float64{}
	for _, n := range c.Nodes {
		_, metrics, err := sendHTTP(context.Background(), http.MethodGet, "http://"+n.HTTPAddress+"/metrics", "")
		requireNoError(c.t, err)
		for _, match := range pattern.FindAllStringSubmatch(string(metrics), -1) {
			value, err := strconv.ParseFloat(match[2], 64)
			requireNoError(c.t, err)
			sums[match[1]] += value
		}
	}
	c.t.Logf("metrics of all nodes: %v", sums)
	if sums[`client_connections{protocol="stream"}`] <= sums[`client_connections{protocol="grpc"}`] {
		c.t.Error("most connections do not use the framed protocol")
	}
}

// waitUntilHealthy returns once every node is ready and reports neither a problem nor a move.
func (c *cluster) waitUntilHealthy() {
	c.t.Helper()
	waitUntil(c.t, 2*time.Minute, func() error {
		for _, n := range c.Nodes {
			response, content, err := sendHTTP(context.Background(), http.MethodGet, "http://"+n.HTTPAddress+"/readyz",
				"")
			if err != nil || response.StatusCode != http.StatusOK {
				return fmt.Errorf("%s is not ready: %s (%w)", n.HTTPAddress, content, err)
			}
			_, content, err = sendHTTP(context.Background(), http.MethodGet, "http://"+n.HTTPAddress+"/v1/status", "")
			var status struct {
				Problems   []struct{ Code string }
				Partitions []struct {
					IsMoving bool `json:"is_moving"`
				}
			}
			isHealthy := err == nil && json.Unmarshal(content, &status) == nil && len(status.Partitions) > 0
			for _, problem := range status.Problems {
				// Erasure lags on an overloaded machine. The search of the files checks it instead.
				isHealthy = isHealthy && problem.Code == "erasure_overdue"
			}
			for _, partition := range status.Partitions {
				isHealthy = isHealthy && !partition.IsMoving
			}
			if !isHealthy {
				return fmt.Errorf("status of %s: %s (%w)", n.HTTPAddress, content, err)
			}
		}
		return nil
	})
}
