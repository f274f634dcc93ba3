package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/objstore"
)

// storeFlags selects the bucket of a command that needs no node.
type storeFlags struct{ storeURL string }

func (f *storeFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.storeURL, "store", "", "store URL: s3://bucket/prefix?endpoint=...")
}

func openStoreURL(command *cobra.Command, flagName, url string) (objstore.Store, error) {
	if url == "" {
		return nil, fmt.Errorf("--%s is required, for example: %s --%[1]s s3://bucket/prefix",
			flagName, command.CommandPath())
	}
	return objstore.Open(command.Context(), url, objstore.Options{})
}
