package status

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

// inspectProcesses finds the problems of the nodes' credentials and of the bucket's configuration.
func (f findings) inspectProcesses(input Input) {
	getProcess := func(node *clustermap.Node) *controllerpb.ProcessReport {
		return input.Observations.GetNodeReport(node.Id).GetProcess()
	}
	var nodes []*clustermap.Node
	nodeCountsByDigest := map[uint64]int{}
	for _, node := range input.Map.Nodes {
		process := getProcess(node)
		if process == nil {
			continue
		}
		nodes = append(nodes, node)
		nodeCountsByDigest[process.TokenSetDigest]++
		if process.CredentialsError != "" {
			f.addNode("credentials_invalid", node, process.CredentialsError)
		}
		if process.DiskError != "" {
			f.addNode("disk_failing", node, process.DiskError)
		}
		if process.HasUnexpectedVersioning {
			f.addNode("bucket_versioned", node, "")
		}
	}
	if len(nodeCountsByDigest) < 2 {
		return
	}
	// The message names only the first nodes, so those with the rarest token set come first.
	slices.SortStableFunc(nodes, func(a, b *clustermap.Node) int {
		return cmp.Compare(
			nodeCountsByDigest[getProcess(a).TokenSetDigest], nodeCountsByDigest[getProcess(b).TokenSetDigest])
	})
	for _, node := range nodes {
		process := getProcess(node)
		f.addNode("tokens_differ", node,
			fmt.Sprintf("%d tokens with digest %016x", process.TokenCount, process.TokenSetDigest))
	}
}
