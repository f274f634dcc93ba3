package main

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/security"
)

// securityFlags selects a node's credentials.
type securityFlags struct {
	directory  string
	isInsecure bool
}

func (f *securityFlags) register(command *cobra.Command) {
	command.Flags().StringVar(&f.directory, "credentials-dir", "",
		"`directory` made by \"qcommit credentials\"; enables TLS and tokens")
	command.Flags().BoolVar(&f.isInsecure, "insecure", false, "allow listening beyond loopback without TLS and tokens")
}

// load returns the credentials, or nil if the node may run without them on listenAddresses.
func (f *securityFlags) load(listenAddresses ...string) (*security.Config, error) {
	if f.directory != "" {
		if f.isInsecure {
			return nil, errors.New("--credentials-dir and --insecure are mutually exclusive")
		}
		config, err := security.Load(f.directory)
		if err != nil {
			return nil, fmt.Errorf("--credentials-dir: %w", err)
		}
		return config, nil
	}
	for _, address := range listenAddresses {
		if !f.isInsecure && !security.IsLoopback(address) {
			return nil, fmt.Errorf("listen address %q is not a loopback address; pass --credentials-dir "+
				"(see \"qcommit credentials\"), or --insecure to give everyone who can connect full access", address)
		}
	}
	return nil, nil
}
