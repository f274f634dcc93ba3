package daemon

import (
	"context"
	"log/slog"
	"os"
	"strings"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/node"
	"github.com/qcommit/qcommit/internal/objstore/s3test"
)

func TestDataDirectoryOnTmpfsNeedsPermission(t *testing.T) {
	s3test.SetCredentials(t)
	directory, err := os.MkdirTemp("/dev/shm", "qcommit")
	if err != nil {
		t.Skip(err)
	}
	defer os.RemoveAll(directory)
	store, err := fakestore.Start(fakestore.Options{})
	if err != nil {
		t.Fatal(err)
	}
	defer store.Close()
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	options := Options{
		DataDirectory: directory, StoreURL: store.URL(), ListenAddress: "127.0.0.1:0", HTTPListenAddress: "127.0.0.1:0",
		Logger: slog.New(slog.DiscardHandler), Settings: node.GetDefaultSettings(),
	}
	if err := runNode(ctx, options, 0); err == nil || !strings.Contains(err.Error(), "--allow-tmpfs") {
		t.Errorf("error is %v, expected a refusal that names --allow-tmpfs", err)
	}
	options.AllowsTmpfs = true
	if err := runNode(ctx, options, 0); err != nil {
		t.Errorf("error with --allow-tmpfs: %v", err)
	}
}
