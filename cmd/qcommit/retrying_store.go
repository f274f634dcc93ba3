package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/bucket"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/sched"
)

// retryingStoreFlags selects the bucket of a command that reads for a long time.
type retryingStoreFlags struct {
	storeFlags
	outageTimeout time.Duration
}

func (f *retryingStoreFlags) register(command *cobra.Command) {
	f.storeFlags.register(command)
	command.Flags().DurationVar(&f.outageTimeout, "outage-timeout", 30*time.Minute,
		"how long to retry once the store has answered and then fails")
}

func (f *retryingStoreFlags) openStore(command *cobra.Command) (objstore.Store, error) {
	if f.outageTimeout < 0 {
		return nil, fmt.Errorf("--outage-timeout is %v; expected 0 or more", f.outageTimeout)
	}
	store, err := f.storeFlags.openStore(command)
	if err != nil {
		return nil, err
	}
	return &bucket.RetryingStore{
		Store: store, Runtime: sched.NewSystemRuntime(), Timeout: f.outageTimeout,
		OnOutage: func(err error) {
			fmt.Fprintf(command.ErrOrStderr(), "retrying for up to %v: %v\n", f.outageTimeout, err)
		},
	}, nil
}
