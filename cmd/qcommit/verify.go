package main

import (
	"fmt"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

func init() { commandConstructors = append(commandConstructors, newVerifyCommand) }

type verifyFlags struct {
	retryingStoreFlags
	isJSON bool
}

func newVerifyCommand() *cobra.Command {
	var flags verifyFlags
	command := &cobra.Command{
		Use:   "verify --store URL",
		Short: "Check every checksum and reference in the bucket",
		Long: "Read all published data and check every checksum and reference. No node is needed, " +
			"and a cluster may be running.\nThe exit status is 1 if anything is damaged or missing.",
		Example: "  qcommit verify --store s3://bucket/qcommit",
		Args:    withUsageHint(cobra.NoArgs),
		RunE:    func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.register(command)
	command.Flags().BoolVar(&flags.isJSON, "json", false, "print JSON")
	return command
}

func (f *verifyFlags) run(command *cobra.Command) error {
	store, err := f.openStore(command)
	if err != nil {
		return err
	}
	var verifiedBytes atomic.Int64
	stopProgress := startProgress(command.ErrOrStderr(), func() string {
		return statusview.FormatBytes(float64(verifiedBytes.Load())) + " verified"
	})
	report, err := bucket.Verify(command.Context(), sched.NewSystemRuntime(), store, func(partial bucket.VerifyReport) {
		verifiedBytes.Store(partial.VerifiedBytes)
	})
	stopProgress()
	if err != nil {
		return fmt.Errorf("the check is incomplete: %w", err)
	}
	report.Problems = append(report.Problems, f.outdatedPartitions...)
	output := command.OutOrStdout()
	if f.isJSON {
		err = cli.PrintJSON(output, report)
	} else {
		for _, problem := range report.Problems {
			fmt.Fprintln(output, problem)
		}
		for _, session := range report.DamagedSessions {
			fmt.Fprintf(output, "damaged session %q: %s\n", session.SessionID, session.Problem)
		}
		for _, sessionID := range report.OutdatedSessionIDs {
			printOutdatedSession(output, sessionID)
		}
		_, err = fmt.Fprintf(output, "%d partitions, %d sessions, %d messages, %s verified, %d problems\n",
			report.PartitionCount, report.SessionCount, report.MessageCount,
			statusview.FormatBytes(float64(report.VerifiedBytes)), len(report.Problems))
	}
	if len(report.Problems) > 0 {
		return fmt.Errorf("the bucket has %d problems", len(report.Problems))
	}
	return err
}
