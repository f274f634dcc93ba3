package e2e

import (
	"encoding/json"
	"os"
	"path/filepath"
	"testing"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/devcluster"
)

// keepRecordedAddresses gives a new cluster in directory the addresses of the old one, because a
// restore contacts those.
func keepRecordedAddresses(t *testing.T, directory string) {
	paths, err := filepath.Glob(filepath.Join(directory, "node-0", "cluster-map-*"))
	requireNoError(t, err)
	data, err := os.ReadFile(paths[0])
	requireNoError(t, err)
	clusterMap, err := (&clustermap.Map{}).ApplyEncodedUpdate(data)
	requireNoError(t, err)
	var nodes []devcluster.NodeAddresses
	for _, node := range clusterMap.Nodes {
		nodes = append(nodes, devcluster.NodeAddresses{GRPCAddress: node.Address})
	}
	layout, err := json.Marshal(map[string]any{"nodes": nodes})
	requireNoError(t, err, os.WriteFile(filepath.Join(directory, "layout.json"), layout, 0o600))
}
