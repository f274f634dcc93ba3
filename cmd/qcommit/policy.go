package main

import (
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/api/messagetext"
)

func init() {
	commandConstructors = append(commandConstructors, newSetPolicyCommand, newGetPolicyCommand)
}

func newGetPolicyCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "get-policy PREFIX",
		Short: "Show the policy of a prefix, and those that it inherits",
		Args:  withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				policy, err := cluster.GetPolicy(command.Context(), &client.GetPolicyRequest{Prefix: arguments[0]})
				if err != nil {
					return err
				}
				return printPolicy(command, &flags, policy)
			})
		},
	}
	flags.register(command)
	return command
}

type setPolicyFlags struct {
	clientFlags
	retention time.Duration
	maxBytes  byteSize
	// request and isConfirmed come from the command line only.
	request     *client.SetPolicyRequest
	isConfirmed bool
}

func newSetPolicyCommand() *cobra.Command {
	var flags setPolicyFlags
	command := &cobra.Command{
		Use:   "set-policy PREFIX",
		Short: "Change the retention, hold, read-only state or quotas of a prefix",
		Long: "Change the given parts of a prefix's policy, and keep the others. 0 and false remove a part.\n" +
			"A new or shorter retention needs confirmation.",
		Example: "  qcommit set-policy tenant-7/ --max-bytes 10GB --max-commits-per-s 200\n" +
			"  qcommit set-policy tenant-7/ --hold=false",
		Args: withUsageHint(cobra.MatchAll(cobra.ExactArgs(1), flags.readCommandLine)),
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.withClient(func(cluster *client.Client) error { return flags.setPolicy(command, cluster) })
		},
	}
	flags.register(command)
	command.Flags().DurationVar(&flags.retention, "retention", 0, "delete a session this long after its last commit")
	command.Flags().Bool("read-only", false, "refuse commits, and allow deletes")
	command.Flags().Bool("hold", false, "refuse every removal, and suspend expiry")
	command.Flags().Var(&flags.maxBytes, "max-bytes", "quota for the uncompressed size of the messages")
	command.Flags().Uint64("max-commits-per-s", 0, "quota for the rate of commits")
	command.Flags().Bool("yes", false, "confirm a new or shorter retention without a prompt")
	return command
}

// readCommandLine runs before the environment is applied, so a QCOMMIT_RETENTION that was set for a node never
// becomes a policy.
func (f *setPolicyFlags) readCommandLine(command *cobra.Command, arguments []string) error {
	getOptionalBool := func(name string) *bool {
		if value, _ := command.Flags().GetBool(name); command.Flags().Changed(name) {
			return &value
		}
		return nil
	}
	f.isConfirmed, _ = command.Flags().GetBool("yes")
	f.request = &client.SetPolicyRequest{
		Prefix: arguments[0], ReadOnly: getOptionalBool("read-only"), Hold: getOptionalBool("hold"),
		MaxCommitsPerS: getOptionalUint64(command, "max-commits-per-s"),
	}
	if command.Flags().Changed("max-bytes") {
		f.request.MaxBytes = new(uint64(f.maxBytes))
	}
	if command.Flags().Changed("retention") {
		if f.retention != 0 && f.retention < time.Second {
			return fmt.Errorf("--retention is %s; expected 0, or at least 1s", f.retention)
		}
		f.request.RetentionMs = new(uint64((f.retention + time.Millisecond - 1).Milliseconds()))
	}
	return nil
}

func (f *setPolicyFlags) setPolicy(command *cobra.Command, cluster *client.Client) error {
	if f.request.GetRetentionMs() != 0 && !f.isConfirmed {
		current, err := cluster.GetPolicy(command.Context(), &client.GetPolicyRequest{Prefix: f.request.Prefix})
		if err != nil {
			return err
		}
		if clustersettings.IsRetentionShorter(f.retention, time.Duration(current.RetentionMs)*time.Millisecond) {
			fmt.Fprintf(command.ErrOrStderr(),
				"This permanently deletes the sessions with the prefix %q that have had no commit for %s.\n",
				f.request.Prefix, clustersettings.FormatDuration(f.retention))
			if isConfirmed := promptForConfirmation(command); !isConfirmed {
				return errors.New("nothing was changed; confirm the retention with --yes")
			}
		}
	}
	policy, err := cluster.SetPolicy(command.Context(), f.request)
	if err != nil {
		return err
	}
	return printPolicy(command, &f.clientFlags, policy)
}

func printPolicy(command *cobra.Command, flags *clientFlags, policy *client.Policy) error {
	if flags.isJSON {
		return cli.PrintJSON(command.OutOrStdout(), messagetext.ConvertPolicy(policy))
	}
	text := formatPolicy(policy) + "\n"
	for _, inherited := range policy.Inherited {
		text += "inherited from " + formatPolicy(inherited) + "\n"
	}
	_, err := fmt.Fprint(command.OutOrStdout(), text)
	return err
}

func formatPolicy(policy *client.Policy) string {
	var parts []string
	if retention := time.Duration(policy.RetentionMs) * time.Millisecond; retention != 0 {
		parts = append(parts, "retention "+clustersettings.FormatDuration(retention))
	}
	if policy.ReadOnly {
		parts = append(parts, "read-only")
	}
	if policy.Hold {
		parts = append(parts, "hold")
	}
	if maxBytes := byteSize(policy.MaxBytes); maxBytes != 0 {
		parts = append(parts, "max-bytes "+maxBytes.String())
	}
	if policy.MaxCommitsPerS != 0 {
		parts = append(parts, fmt.Sprint("max-commits-per-s ", policy.MaxCommitsPerS))
	}
	if len(parts) == 0 {
		parts = []string{"no policy"}
	}
	return fmt.Sprintf("%q: %s", policy.Prefix, strings.Join(parts, ", "))
}
