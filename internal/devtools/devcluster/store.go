package devcluster

import (
	"context"
	"os"
	"path/filepath"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
)

// FakeStoreEnvironment lets an S3 client reach the fake store without using real credentials or
// asking the instance metadata service.
var FakeStoreEnvironment = []string{
	"AWS_ACCESS_KEY_ID=qcommit", "AWS_SECRET_ACCESS_KEY=qcommit", "AWS_SESSION_TOKEN=", "AWS_PROFILE=",
	"AWS_REGION=us-east-1", "AWS_EC2_METADATA_DISABLED=true",
}

// FakeStore is the `qcommit fakestore` process.
type FakeStore struct {
	Process
	*fakestore.Client
	// Endpoint is the base URL of the server.
	Endpoint string
	// Directory holds the objects, unless the store is in memory.
	Directory string
}

func newFakeStore(options Options, address string) *FakeStore {
	store := &FakeStore{Endpoint: "http://" + address}
	store.Client = fakestore.NewClient(store.Endpoint)
	command := []string{options.Executable, "fakestore", "--listen", address}
	if !options.IsStoreInMemory {
		store.Directory = filepath.Join(options.Directory, "store")
		command = append(command, "--dir", store.Directory)
	}
	store.Process = Process{
		name:        "the fake store",
		logPath:     filepath.Join(options.Directory, "store.log"),
		command:     OverrideFlags(command, options.StoreArguments...),
		environment: os.Environ(),
		cpus:        options.StoreCPUs,
	}
	return store
}

// WaitUntilReady waits until the store answers.
func (s *FakeStore) WaitUntilReady(ctx context.Context) error {
	return s.waitForURL(ctx, s.Endpoint+"/_fakestore/stats")
}

// OpenStore returns the cluster's store.
func (c *Cluster) OpenStore(ctx context.Context) (objstore.Store, error) {
	var options objstore.Options
	if c.Store != nil {
		options.Credentials = fakestore.Credentials
	}
	return objstore.Open(ctx, c.StoreURL, options)
}
