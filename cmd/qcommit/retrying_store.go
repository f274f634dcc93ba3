package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/transfer/backup"
)

// retryingStoreFlags selects the bucket of a command that reads for a long time.
type retryingStoreFlags struct {
	storeFlags
	outageFlags
	backupID string
	// outdatedPartitions are those of the backup that openStore has opened.
	outdatedPartitions []string
}

func (f *retryingStoreFlags) register(command *cobra.Command) {
	f.storeFlags.register(command)
	f.outageFlags.register(command)
	command.Flags().StringVar(&f.backupID, "backup", "", "read the backup with this `ID`, or latest, from --store")
}

// openStore replaces "latest" in f.backupID by the ID of that backup.
func (f *retryingStoreFlags) openStore(command *cobra.Command) (objstore.Store, error) {
	store, err := f.openRetryingStore(command, "store", f.storeURL)
	if err != nil {
		return nil, err
	} else if f.backupID == "" {
		return store, nil
	}
	view, summary, err := openBackup(command, store, f.backupID)
	f.backupID, f.outdatedPartitions = summary.ID, summary.OutdatedPartitions
	return view, err
}

// openBackup prints the outdated partitions, which a reader cannot detect: a backup has no unpublished index files.
func openBackup(command *cobra.Command, repository objstore.Store, id string) (objstore.Store, backup.Summary, error) {
	view, summary, err := backup.OpenBackup(command.Context(), repository, id)
	for _, description := range summary.OutdatedPartitions {
		fmt.Fprintf(command.ErrOrStderr(), "warning: backup %s is outdated: %s\n", summary.ID, description)
	}
	return view, summary, err
}

// outageFlags opens stores whose failed calls are repeated.
type outageFlags struct{ outageTimeout time.Duration }

func (f *outageFlags) register(command *cobra.Command) {
	command.Flags().DurationVar(&f.outageTimeout, "outage-timeout", 30*time.Minute,
		"how long to retry once the store has answered and then fails")
}

func (f *outageFlags) openRetryingStore(command *cobra.Command, flagName, url string) (*bucket.RetryingStore, error) {
	if f.outageTimeout < 0 {
		return nil, fmt.Errorf("--outage-timeout is %v; expected 0 or more", f.outageTimeout)
	}
	store, err := openStoreURL(command, flagName, url)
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
