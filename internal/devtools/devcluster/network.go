package devcluster

import (
	"bytes"
	"fmt"
	"os/exec"
	"strings"
)

const (
	// subnetPrefix is from the range that RFC 2544 reserves for benchmarks.
	subnetPrefix  = "198.18.0."
	bridgeAddress = subnetPrefix + "254"
	bridgeName    = "qcommit"
	maxHostCount  = 253
)

// Network is a bridge with one network namespace per node. The kernel can then drop all packets of one
// node, and no proxy is in the data path.
type Network struct{}

// CreateNetwork creates the namespaces of hostCount nodes with iproute2. Nothing removes them, so the
// process must run in network and mount namespaces of its own, with a private /run.
func CreateNetwork(hostCount int) (*Network, error) {
	if hostCount > maxHostCount {
		return nil, fmt.Errorf("host count is %d; expected at most %d", hostCount, maxHostCount)
	}
	commands := []string{
		// Without a fixed MAC address, a bridge takes that of a port and changes it when the port is removed.
		"link add name " + bridgeName + " address 02:00:00:00:00:01 up type bridge",
		"address add " + bridgeAddress + "/24 dev " + bridgeName,
	}
	for index := range hostCount {
		name := formatNamespaceName(index)
		commands = append(commands,
			"netns add "+name,
			// A port outside of the bridge would otherwise answer ARP requests for bridgeAddress.
			"link add name "+name+" master "+bridgeName+" arp off up type veth peer name eth0 netns "+name,
			"-netns "+name+" address add "+formatHostAddress(index)+"/24 dev eth0",
			"-netns "+name+" link set dev eth0 up",
			"-netns "+name+" link set dev lo up")
	}
	for _, command := range commands {
		if err := runIPCommand(command); err != nil {
			return nil, err
		}
	}
	return &Network{}, nil
}

// DisconnectNode drops every packet from and to the node with index, without an error for the sender.
func (*Network) DisconnectNode(index int) error {
	return runIPCommand("link set dev " + formatNamespaceName(index) + " nomaster")
}

// ConnectNode reverses DisconnectNode.
func (*Network) ConnectNode(index int) error {
	return runIPCommand("link set dev " + formatNamespaceName(index) + " master " + bridgeName)
}

func runIPCommand(arguments string) error {
	output, err := exec.Command("ip", strings.Fields(arguments)...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("ip %s: %w: %s", arguments, err, bytes.TrimSpace(output))
	}
	return nil
}

// formatNamespaceName returns the name of a node's namespace, and of its port on the bridge.
func formatNamespaceName(index int) string { return fmt.Sprint("node-", index) }

func formatHostAddress(index int) string { return fmt.Sprint(subnetPrefix, index+1) }

func replaceHost(address, host string) string {
	return host + address[strings.LastIndexByte(address, ':'):]
}
