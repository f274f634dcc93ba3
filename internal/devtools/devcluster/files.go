package devcluster

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
)

const (
	// DescriptionFileName is the file that exists while the cluster runs, from the time it is ready.
	DescriptionFileName = "cluster.json"
	layoutFileName      = "layout.json"
)

// Description is the content of DescriptionFileName.
type Description struct {
	Store StoreDescription  `json:"store"`
	Nodes []NodeDescription `json:"nodes"`
}

// StoreDescription locates the store. An external store has only a URL.
type StoreDescription struct {
	URL      string `json:"url"`
	Endpoint string `json:"endpoint"`
	PID      int    `json:"pid"`
}

// NodeDescription locates a node and gives the command that starts it.
type NodeDescription struct {
	NodeAddresses
	PID           int      `json:"pid"`
	DataDirectory string   `json:"data_dir"`
	Command       []string `json:"command"`
}

// NodeAddresses are the addresses that a node listens on.
type NodeAddresses struct {
	GRPCAddress string `json:"grpc_address"`
	HTTPAddress string `json:"http_address"`
}

// layout is what a later Start needs to resume the cluster.
type layout struct {
	ExternalStoreURL string          `json:"external_store_url,omitempty"`
	FakeStoreAddress string          `json:"fake_store_address,omitempty"`
	IsStoreInMemory  bool            `json:"is_store_in_memory"`
	IsInitialized    bool            `json:"is_initialized"`
	Nodes            []NodeAddresses `json:"nodes"`
}

// readLayout returns the zero layout for a new cluster.
func readLayout(directory string) (result layout, err error) {
	path := filepath.Join(directory, layoutFileName)
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return layout{}, nil
	}
	if err == nil {
		err = json.Unmarshal(content, &result)
	}
	if err != nil {
		return layout{}, fmt.Errorf("read %s: %w", path, err)
	}
	return result, nil
}

// writeJSONFile replaces path atomically.
func writeJSONFile(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	if err := os.WriteFile(path+".tmp", append(content, '\n'), 0o644); err != nil {
		return err
	}
	return os.Rename(path+".tmp", path)
}
