package fakecluster

import pb "github.com/qcommit/qcommit/proto/qcommitv1"

// Kill closes the listener and the connections of a node.
func (c *Cluster) Kill(nodeIndex int) { c.nodes[nodeIndex].stop() }

// Pause makes a node ignore every later handshake and batch, pings included.
func (c *Cluster) Pause(nodeIndex int) { c.update(func() { c.nodes[nodeIndex].isPaused = true }) }

// CloseConnections closes the current connections of a node, which still accepts new ones.
func (c *Cluster) CloseConnections(nodeIndex int) { c.nodes[nodeIndex].closeConnections() }

// DropConnections makes the current connections of a node silent without closing them, as a firewall can.
func (c *Cluster) DropConnections(nodeIndex int) {
	for _, connection := range c.nodes[nodeIndex].getConnections() {
		c.update(func() { connection.isDropped = true })
	}
}

// HoldRequests makes a node delay all requests until ReleaseRequests. It still answers pings and watches.
func (c *Cluster) HoldRequests(nodeIndex int) {
	c.update(func() { c.nodes[nodeIndex].isHolding = true })
}

// ReleaseRequests answers the requests that a node has held.
func (c *Cluster) ReleaseRequests(nodeIndex int) {
	c.update(func() { c.nodes[nodeIndex].isHolding = false })
	for _, connection := range c.nodes[nodeIndex].getConnections() {
		var requests []*pb.Request
		c.update(func() {
			if !connection.isSilentLocked() {
				requests, connection.heldRequests = connection.heldRequests, nil
			}
		})
		if len(requests) > 0 {
			connection.answerRequests(requests)
		}
	}
}

// ReplaceWithForeignNode gives the address of a node to a node of another cluster.
func (c *Cluster) ReplaceWithForeignNode(nodeIndex int, identity Identity) {
	c.update(func() { c.nodes[nodeIndex].foreignIdentity = &identity })
	c.CloseConnections(nodeIndex)
}

// Restore replaces the cluster with a restore of it that has the same addresses.
func (c *Cluster) Restore() {
	c.update(func() { c.identity.ClusterID++ })
	for nodeIndex := range c.nodes {
		c.CloseConnections(nodeIndex)
	}
}

// MisrouteConnection closes the connections of the node fromIndex. The next connection to its address reaches the node
// toIndex, as after a stale name resolution.
func (c *Cluster) MisrouteConnection(fromIndex, toIndex int) {
	c.update(func() { c.nodes[fromIndex].nextReceiver = c.nodes[toIndex] })
	c.CloseConnections(fromIndex)
}
