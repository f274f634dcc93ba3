// Package devcluster runs a cluster of real processes on one machine, for development and tests.
//
// The cluster's directory holds cluster.json while the cluster is ready, layout.json for resuming it,
// the data directories node-N and store, and a log file for each of them.
package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/internal/security"
)

const (
	// MinNodeCount is the replica count.
	MinNodeCount = 3
	// MaxNodeCount keeps the ports well within their range.
	MaxNodeCount = 4000
	// startConcurrency bounds the nodes that are starting or being polled at once.
	startConcurrency = 32
)

// Options configure Start.
type Options struct {
	// Executable is the path of the qcommit binary.
	Executable string
	Directory  string
	// NodeCount 0 keeps the size of an existing cluster, and gives a new one MinNodeCount nodes.
	NodeCount int
	// ZoneCount is the number of zones that the nodes are spread over; 0 sets no zone.
	ZoneCount int
	// StoreURL selects an external store instead of the fake store.
	StoreURL        string
	IsStoreInMemory bool
	// IsSecure turns on TLS and tokens. RunCommand then has admin rights.
	IsSecure bool
	// These arguments are appended to the commands.
	NodeArguments, StoreArguments, InitArguments []string
	// ShardCount, unless 0, replaces the default of the nodes. Releases without shards ignore it.
	ShardCount int
	// NodeCPUs are assigned to the nodes in rotation. Empty lists pin nothing.
	NodeCPUs  [][]int
	StoreCPUs []int
	// Network gives each node of a new cluster its own network namespace; nil uses loopback.
	Network *Network
}

// Cluster is a running cluster. AddNode and Stop must not run concurrently with other methods.
type Cluster struct {
	// Nodes are in the order of their creation.
	Nodes []*Node
	// Store is nil with an external store.
	Store    *FakeStore
	StoreURL string
	// CredentialsDirectory is empty unless Options.IsSecure is set.
	CredentialsDirectory string

	access      access
	options     Options
	layout      layout
	ports       PortReservations
	environment []string
}

// Start creates the cluster in options.Directory or resumes it, and returns when every node is
// ready. ctx bounds only the start. After an error no process remains.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	// A local cluster has no load balancer that must notice a shutdown, and is often in a temporary directory.
	defaults := []string{"QCOMMIT_SHUTDOWN_DELAY=0", "QCOMMIT_ALLOW_TMPFS=true"}
	if options.ShardCount != 0 {
		defaults = append(defaults, fmt.Sprint("QCOMMIT_SHARDS=", options.ShardCount))
	}
	cluster := &Cluster{options: options, environment: append(defaults, os.Environ()...)}
	if err := cluster.prepareLayout(); err != nil {
		cluster.ports.ReleaseAll()
		return nil, err
	}
	if err := cluster.startProcesses(ctx); err != nil {
		cluster.Kill()
		return nil, err
	}
	return cluster, nil
}

// prepareLayout loads or creates the layout and reserves its addresses.
func (c *Cluster) prepareLayout() (err error) {
	c.options.Directory, err = filepath.Abs(c.options.Directory)
	if err != nil {
		return err
	}
	c.layout, err = readLayout(c.options.Directory)
	if err != nil {
		return err
	}
	// A shell that uses the cluster has QCOMMIT_STORE set to the URL of its fake store.
	if c.options.StoreURL == formatFakeStoreURL("http://"+c.layout.FakeStoreAddress) {
		c.options.StoreURL, c.layout.ExternalStoreURL = "", ""
	}
	if c.options.NodeCount == 0 {
		c.options.NodeCount = max(MinNodeCount, len(c.layout.Nodes))
	}
	if err := c.validateOptions(); err != nil {
		return err
	}
	if c.options.StoreURL != "" || !c.layout.IsInitialized {
		c.layout.ExternalStoreURL = c.options.StoreURL
	}
	c.layout.IsStoreInMemory = c.options.IsStoreInMemory
	addresses := []*string{&c.layout.FakeStoreAddress}
	c.layout.Nodes = append(c.layout.Nodes, make([]NodeAddresses, c.options.NodeCount-len(c.layout.Nodes))...)
	for index := range c.layout.Nodes {
		addresses = append(addresses, &c.layout.Nodes[index].GRPCAddress, &c.layout.Nodes[index].HTTPAddress)
	}
	if err := c.reserveAddresses(addresses...); err != nil {
		return err
	}
	if err := os.MkdirAll(c.options.Directory, 0o755); err != nil {
		return err
	}
	return errors.Join(c.removeDescription(), c.saveLayout())
}

func (c *Cluster) validateOptions() error {
	options := c.options
	switch {
	case options.NodeCount < MinNodeCount || options.NodeCount > MaxNodeCount:
		return fmt.Errorf("node count is %d; expected %d to %d", options.NodeCount, MinNodeCount, MaxNodeCount)
	case options.NodeCount < len(c.layout.Nodes):
		return fmt.Errorf("node count is %d, but the cluster in %s has %d nodes",
			options.NodeCount, options.Directory, len(c.layout.Nodes))
	case options.ZoneCount < 0:
		return fmt.Errorf("zone count is %d; expected 0 or more", options.ZoneCount)
	case options.StoreURL != "" && (options.IsStoreInMemory || len(options.StoreArguments) > 0):
		return errors.New("options of the fake store cannot be combined with a store URL")
	case c.layout.IsInitialized && c.layout.IsStoreInMemory:
		return fmt.Errorf("the cluster in %s cannot resume, because its store was in memory; use a new directory",
			options.Directory)
	case c.layout.IsInitialized && options.IsStoreInMemory:
		return fmt.Errorf("the cluster in %s already has a store, so its store cannot be in memory", options.Directory)
	}
	return nil
}

// reserveAddresses reserves each address, after allocating those that are empty.
func (c *Cluster) reserveAddresses(addresses ...*string) (err error) {
	for _, address := range addresses {
		if *address == "" {
			*address, err = c.ports.AllocateAddress()
			if err != nil {
				return err
			}
		} else if err := c.ports.reserveAddress(*address); err != nil {
			return fmt.Errorf("the cluster in %s needs %s; is it still running? %w", c.options.Directory, *address, err)
		}
	}
	return nil
}

func (c *Cluster) saveLayout() error {
	return writeJSONFile(filepath.Join(c.options.Directory, layoutFileName), c.layout)
}

func (c *Cluster) removeDescription() error {
	if err := os.Remove(filepath.Join(c.options.Directory, DescriptionFileName)); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

func (c *Cluster) startProcesses(ctx context.Context) (err error) {
	if c.options.IsSecure {
		c.CredentialsDirectory = filepath.Join(c.options.Directory, "credentials")
		c.access, err = prepareCredentials(c.CredentialsDirectory)
		if err != nil {
			return err
		}
		c.environment = append(c.environment, c.GetCredentialVariables()...)
	}
	c.StoreURL = c.layout.ExternalStoreURL
	if c.StoreURL == "" {
		address := c.layout.FakeStoreAddress
		if c.options.Network != nil {
			address = replaceHost(address, bridgeAddress)
		}
		c.Store = newFakeStore(c.options, address)
		c.StoreURL = formatFakeStoreURL(c.Store.Endpoint)
		c.environment = append(c.environment, FakeStoreEnvironment...)
		if err := c.Store.Start(); err != nil {
			return err
		}
		if err := c.Store.WaitUntilReady(ctx); err != nil {
			return err
		}
	}
	for index := range c.layout.Nodes {
		c.Nodes = append(c.Nodes, c.newNode(index))
	}
	err = c.visitNodes(ctx, func(ctx context.Context, node *Node) error {
		if err := node.Start(); err != nil {
			return err
		}
		return node.waitForURL(ctx, c.access.formatURL(node.HTTPAddress, "/healthz"))
	})
	if err != nil {
		return err
	}
	if err := c.initializeOnce(ctx); err != nil {
		return err
	}
	if err := c.WaitUntilReady(ctx); err != nil {
		return err
	}
	return writeJSONFile(filepath.Join(c.options.Directory, DescriptionFileName), c.Describe())
}

func formatFakeStoreURL(endpoint string) string { return "s3://qcommit/dev?endpoint=" + endpoint }

func (c *Cluster) getNodeAddresses(index int) NodeAddresses {
	addresses := c.layout.Nodes[index]
	if c.options.Network != nil {
		addresses.GRPCAddress = replaceHost(addresses.GRPCAddress, formatHostAddress(index))
		addresses.HTTPAddress = replaceHost(addresses.HTTPAddress, formatHostAddress(index))
	}
	return addresses
}

func (c *Cluster) newNode(index int) *Node {
	name := fmt.Sprintf("node-%d", index)
	node := &Node{NodeAddresses: c.getNodeAddresses(index), DataDirectory: filepath.Join(c.options.Directory, name)}
	var seeds []string
	for seedIndex := range MinNodeCount {
		seeds = append(seeds, c.getNodeAddresses(seedIndex).GRPCAddress)
	}
	command := []string{
		c.options.Executable, "node", "--data-dir", node.DataDirectory, "--store", c.StoreURL,
		"--listen", node.GRPCAddress, "--http-listen", node.HTTPAddress, "--join", strings.Join(seeds, ","),
	}
	if c.options.ZoneCount > 0 {
		command = append(command, "--zone", fmt.Sprintf("zone-%d", index%c.options.ZoneCount))
	}
	if c.options.IsSecure {
		command = append(command, "--credentials-dir", c.CredentialsDirectory)
	}
	if c.options.Network != nil {
		// The addresses are not loopback addresses, but only this process and its children can reach them.
		command = slices.Concat([]string{"ip", "netns", "exec", formatNamespaceName(index)}, command,
			[]string{"--insecure"})
	}
	node.Process = Process{
		access:      c.access,
		name:        name,
		logPath:     node.DataDirectory + ".log",
		command:     OverrideFlags(command, c.options.NodeArguments...),
		environment: c.environment,
	}
	if len(c.options.NodeCPUs) > 0 {
		node.cpus = c.options.NodeCPUs[index%len(c.options.NodeCPUs)]
	}
	return node
}

func (c *Cluster) initializeOnce(ctx context.Context) error {
	if c.layout.IsInitialized {
		return nil
	}
	arguments := slices.Concat([]string{"init", "--endpoints", strings.Join(c.GetEndpoints(), ",")},
		c.options.InitArguments)
	// An earlier release ignores the variable, but would refuse the flag.
	environment := append(slices.Clone(c.environment), fmt.Sprint("QCOMMIT_NEW_STORE=", c.Store != nil))
	if _, err := c.runBinary(ctx, environment, arguments); err != nil {
		// An earlier Start may have been interrupted after its init.
		if status, statusError := c.Nodes[0].GetStatus(ctx); statusError != nil || status.ClusterId == "" {
			return err
		}
	}
	c.layout.IsInitialized = true
	return c.saveLayout()
}

// visitNodes calls visit concurrently for the nodes, and cancels the other calls at the first error.
func (c *Cluster) visitNodes(ctx context.Context, visit func(context.Context, *Node) error) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(startConcurrency)
	for _, node := range c.Nodes {
		group.Go(func() error {
			if ctx.Err() != nil {
				return context.Cause(ctx)
			}
			return visit(ctx, node)
		})
	}
	return group.Wait()
}

// WaitUntilReady waits until every node is ready. It fails if a node is not running.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	return c.visitNodes(ctx, func(ctx context.Context, node *Node) error { return node.WaitUntilReady(ctx) })
}

// RunCommand runs the qcommit binary with the nodes' environment and returns its standard output.
func (c *Cluster) RunCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	return c.runBinary(ctx, c.environment, arguments)
}

func (c *Cluster) runBinary(ctx context.Context, environment, arguments []string) ([]byte, error) {
	command := exec.CommandContext(ctx, c.options.Executable, arguments...)
	var standardError strings.Builder
	command.Env, command.Stderr = environment, &standardError
	output, err := command.Output()
	if err != nil {
		return output, fmt.Errorf("qcommit %s: %w: %s", arguments[0], err, strings.TrimSpace(standardError.String()))
	}
	return output, nil
}

// AddNode starts one more node and waits until it has joined.
func (c *Cluster) AddNode(ctx context.Context) (*Node, error) {
	var addresses NodeAddresses
	if err := c.reserveAddresses(&addresses.GRPCAddress, &addresses.HTTPAddress); err != nil {
		return nil, err
	}
	c.layout.Nodes = append(c.layout.Nodes, addresses)
	node := c.newNode(len(c.Nodes))
	c.Nodes = append(c.Nodes, node)
	if err := errors.Join(c.saveLayout(), node.Start()); err != nil {
		return nil, err
	}
	return node, node.WaitUntilReady(ctx)
}

// GetCredentialVariables returns the environment variables that give client commands admin access.
func (c *Cluster) GetCredentialVariables() []string {
	if !c.options.IsSecure {
		return nil
	}
	return []string{
		"QCOMMIT_TLS_CA=" + filepath.Join(c.CredentialsDirectory, security.AuthorityFileName),
		"QCOMMIT_TOKEN_FILE=" + filepath.Join(c.CredentialsDirectory, security.AdminTokenFileName),
	}
}

// GetStatusPageURL returns the URL of the first node's status page.
func (c *Cluster) GetStatusPageURL() string {
	return c.access.formatURL(c.Nodes[0].HTTPAddress, "/")
}

// GetEndpoints returns the gRPC addresses of all nodes.
func (c *Cluster) GetEndpoints() []string {
	endpoints := make([]string, len(c.Nodes))
	for index, node := range c.Nodes {
		endpoints[index] = node.GRPCAddress
	}
	return endpoints
}

// Describe returns the current addresses and process IDs.
func (c *Cluster) Describe() Description {
	description := Description{Store: StoreDescription{URL: c.StoreURL}}
	if c.Store != nil {
		description.Store.Endpoint, description.Store.PID = c.Store.Endpoint, c.Store.PID()
	}
	for _, node := range c.Nodes {
		description.Nodes = append(description.Nodes, NodeDescription{
			NodeAddresses: node.NodeAddresses, PID: node.PID(), DataDirectory: node.DataDirectory,
			// The caller's shell lacks the environment in which Start has set this flag.
			Command: OverrideFlags(node.command, "--allow-tmpfs"),
		})
	}
	return description
}

// Stop terminates the nodes gracefully, and then the store.
func (c *Cluster) Stop() error {
	stopErrors := make([]error, len(c.Nodes), len(c.Nodes)+2)
	var group sync.WaitGroup
	for index, node := range c.Nodes {
		group.Go(func() { stopErrors[index] = node.Stop() })
	}
	group.Wait()
	if c.Store != nil {
		stopErrors = append(stopErrors, c.Store.Stop())
	}
	c.ports.ReleaseAll()
	return errors.Join(append(stopErrors, c.removeDescription())...)
}

// KillNodes sends SIGKILL to all nodes before it waits for any of them.
func (c *Cluster) KillNodes() {
	var group sync.WaitGroup
	for _, node := range c.Nodes {
		group.Go(node.Kill)
	}
	group.Wait()
}

// Kill is Stop without the graceful shutdown.
func (c *Cluster) Kill() {
	c.KillNodes()
	if c.Store != nil {
		c.Store.Kill()
	}
	_ = c.Stop() // Only the removal of cluster.json can fail, and the next Start repeats it.
}
