package main

import (
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/objstore/contract"
)

func init() { commandConstructors = append(commandConstructors, newCheckStoreCommand) }

// errStoreUnsuitable has its own exit status, so that a script can tell it from a store that was not reached.
var errStoreUnsuitable = errors.New("the store has failed a check")

func newCheckStoreCommand() *cobra.Command {
	var flags storeFlags
	var options contract.Options
	var isJSON bool
	command := &cobra.Command{
		Use:   "check-store",
		Short: "Check that a bucket has the behavior and the settings that qcommit requires",
		Long: "Check that a bucket has the behavior and the settings that qcommit requires.\n" +
			"It writes about 1,000 small objects and 10 MB under " + contract.ScratchPrefix + " in the store's " +
			"prefix, and deletes them, so a cluster may be running there.\n" +
			"The exit status is 0 without a failed check, 2 with one, and 1 if the checks could not run.",
		Example: "  qcommit check-store --store s3://bucket/prefix",
		Args:    withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			if _, err := openStoreURL(command, "store", flags.storeURL); err != nil {
				return err
			}
			var results []contract.Result
			options.StoreURL, options.Report = flags.storeURL, func(result contract.Result) {
				if results = append(results, result); !isJSON {
					line := fmt.Sprintf("%-8s %-17s %s", result.Status, result.Name, result.Detail)
					fmt.Fprintln(command.OutOrStdout(), strings.TrimSpace(line))
				}
			}
			err := contract.CheckBucket(command.Context(), options)
			hasFailed := slices.ContainsFunc(results, func(result contract.Result) bool {
				return result.Status == contract.Failed
			})
			if err == nil && isJSON {
				err = cli.PrintJSON(command.OutOrStdout(), map[string]any{"is_suitable": !hasFailed, "checks": results})
			}
			if err == nil && hasFailed {
				return errStoreUnsuitable
			}
			return err
		},
	}
	flags.register(command)
	command.Flags().BoolVar(&options.AllowsVersioning, "allow-versioned-bucket", false,
		"confirm that a lifecycle rule expires the bucket's noncurrent versions")
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
