package main

import (
	"context"
	"encoding/json"
	"io"
	"testing"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

func TestFakeStorePrintsItsEndpointAndAppliesFlags(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	reader, writer := io.Pipe()
	command := newRootCommand()
	command.SetArgs([]string{
		"fakestore", "--listen", "127.0.0.1:0", "--total-bandwidth", "5MB", "--faults", `{"down": true}`,
	})
	command.SetOut(writer)
	go func() { writer.CloseWithError(command.ExecuteContext(ctx)) }()
	var output struct{ Endpoint string }
	if err := json.NewDecoder(reader).Decode(&output); err != nil {
		t.Fatal(err)
	}
	expected := fakestore.DefaultFaults()
	expected.TotalBytesPerS, expected.Down = 5_000_000, true
	if actual, err := fakestore.NewClient(output.Endpoint).GetFaults(ctx); err != nil || actual != expected {
		t.Errorf("faults are %+v with error %v, expected %+v", actual, err, expected)
	}
	cancel()
	if _, err := io.ReadAll(reader); err != nil {
		t.Errorf("the command ended with %v", err)
	}
}
