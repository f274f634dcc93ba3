package main

import (
	"fmt"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/security"
)

func init() {
	commandConstructors = append(commandConstructors, newIssueTokenCommand, newRevokeClusterTokenCommand,
		newListClusterTokensCommand)
}

func newIssueTokenCommand() *cobra.Command {
	var flags clientFlags
	var role security.Role
	var prefix string
	var ttl time.Duration
	command := &cobra.Command{
		Use:     "issue-token NAME",
		Short:   "Issue a token that every node accepts, and print it",
		Example: "  qcommit issue-token tenant-7 --role read-write --prefix tenant-7/ --ttl 90d",
		Args:    withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			if command.Flags().Changed("ttl") && ttl < time.Millisecond {
				return fmt.Errorf("--ttl is %s; expected at least 1ms", ttl)
			} else if command.Flags().Changed("prefix") && prefix == "" {
				return fmt.Errorf("--prefix is empty; omit it to give token %q every session", arguments[0])
			}
			return flags.withClient(func(cluster *client.Client) error {
				issued, err := cluster.IssueToken(command.Context(), &client.IssueTokenRequest{
					Name: arguments[0], Role: role.String(), Prefix: prefix, TtlMs: uint64(ttl.Milliseconds()),
				})
				if err != nil {
					return err
				}
				return flags.printResult(command, messagetext.ConvertIssuedToken(issued), "%s", issued.Token)
			})
		},
	}
	flags.register(command)
	command.Flags().TextVar(&role, "role", security.RoleReadOnly, "`role`: metrics, read-only, read-write or admin")
	command.Flags().StringVar(&prefix, "prefix", "", "limit the token to the session IDs that start with this")
	command.Flags().DurationVar(&ttl, "ttl", 0, "lifetime of the token, such as 90d; unlimited if omitted")
	return command
}

func newRevokeClusterTokenCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "revoke-token NAME",
		Short: "Revoke a token on every node",
		Args:  withUsageHint(cobra.ExactArgs(1)),
		RunE: func(command *cobra.Command, arguments []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				response, err := cluster.RevokeToken(command.Context(), &client.RevokeTokenRequest{Name: arguments[0]})
				if err != nil {
					return err
				}
				format := "revoked token %q"
				if !response.Revoked {
					format = "no token has the name %q"
				}
				return flags.printResult(command, map[string]any{"revoked": response.Revoked}, format, arguments[0])
			})
		},
	}
	flags.register(command)
	return command
}

func newListClusterTokensCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "list-tokens",
		Short: "List the name, role, prefix and expiry of the cluster's tokens",
		Args:  withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			return flags.withClient(func(cluster *client.Client) error {
				tokens, err := cluster.ListTokens(command.Context())
				if err != nil {
					return err
				} else if flags.isJSON {
					return cli.PrintJSON(command.OutOrStdout(), messagetext.ConvertTokens(tokens, ""))
				}
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintln(table, "NAME\tROLE\tPREFIX\tEXPIRY")
				for _, token := range tokens {
					var expiryTime time.Time
					if token.ExpiryTime != 0 {
						expiryTime = time.UnixMicro(token.ExpiryTime).UTC()
					}
					fmt.Fprintf(table, "%q\t%s\t%q\t%s\n",
						token.Name, token.Role, token.Prefix, formatExpiry(expiryTime))
				}
				return table.Flush()
			})
		},
	}
	flags.register(command)
	return command
}
