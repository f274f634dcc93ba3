package main

import (
	"fmt"
	"path/filepath"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/security"
)

func init() { commandConstructors = append(commandConstructors, newCredentialsCommand) }

func newCredentialsCommand() *cobra.Command {
	var directory string
	var options security.NodeCertificateOptions
	command := &cobra.Command{
		Use:   "credentials",
		Short: "Generate a cluster's certificates and admin token, and manage tokens",
		Example: `  qcommit credentials --credentials-dir credentials --hosts 10.0.0.1,10.0.0.2,10.0.0.3
  qcommit credentials add-token agents --credentials-dir credentials --role read-write --prefix tenant-a/`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := security.Generate(directory, options); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), `Wrote %s:
  ca.crt, node.crt, node.key, tokens.json   copy to every node, and pass --credentials-dir
  ca.crt                                    copy to every client, and pass --tls-ca
  admin.token                               pass as --token-file; keep it off the nodes
  ca.key                                    renews node.crt; keep it off the nodes
`, directory)
			return err
		},
	}
	command.PersistentFlags().StringVar(&directory, "credentials-dir", "credentials", "`directory` of the credentials")
	registerCertificateFlags(command, &options)
	command.AddCommand(newAddTokenCommand(&directory), newRevokeTokenCommand(&directory),
		newListTokensCommand(&directory), newRenewCommand(&directory))
	return command
}

func registerCertificateFlags(command *cobra.Command, options *security.NodeCertificateOptions) {
	command.Flags().StringSliceVar(&options.Hosts, "hosts", nil,
		"DNS names (wildcards allowed) and IP addresses at which clients reach the nodes")
	command.Flags().DurationVar(&options.Validity, "validity", security.DefaultNodeValidity,
		"lifetime of the node certificate")
}

func newAddTokenCommand(directory *string) *cobra.Command {
	var principal security.Principal
	var lifetime time.Duration
	command := &cobra.Command{
		Use:   "add-token NAME",
		Short: "Add a token to tokens.json and print it",
		Args:  cobra.ExactArgs(1),
		RunE: func(command *cobra.Command, arguments []string) error {
			principal.Name = arguments[0]
			if lifetime > 0 {
				principal.ExpiryTime = time.Now().Add(lifetime).UTC().Round(time.Second)
			} else if command.Flags().Changed("expires-in") {
				return fmt.Errorf("--expires-in is %s; expected a positive duration", lifetime)
			}
			token, err := security.AddToken(*directory, principal)
			if err != nil {
				return err
			}
			_, err = fmt.Fprintln(command.OutOrStdout(), token)
			return err
		},
	}
	command.Flags().TextVar(&principal.Role, "role", security.RoleReadOnly,
		"`role`: metrics, read-only, read-write or admin")
	command.Flags().DurationVar(&lifetime, "expires-in", 0, "lifetime of the token, such as 90d; unlimited if omitted")
	command.Flags().StringVar(&principal.Prefix, "prefix", "",
		"limit the token to the session IDs that start with this")
	return command
}

func newRevokeTokenCommand(directory *string) *cobra.Command {
	return &cobra.Command{
		Use:   "revoke-token NAME",
		Short: "Remove a token from tokens.json",
		Args:  cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, arguments []string) error {
			return security.RevokeToken(*directory, arguments[0])
		},
	}
}

func newListTokensCommand(directory *string) *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "list-tokens",
		Short: "List the name, role, prefix and expiry of each token",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			principals, err := security.ListTokens(*directory)
			if err != nil {
				return err
			}
			if isJSON {
				return cli.PrintJSON(command.OutOrStdout(), principals)
			}
			table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
			fmt.Fprintln(table, "NAME\tROLE\tPREFIX\tEXPIRY")
			for _, principal := range principals {
				fmt.Fprintf(table, "%s\t%s\t%s\t%s\n",
					principal.Name, principal.Role, principal.Prefix, formatExpiry(principal.ExpiryTime))
			}
			return table.Flush()
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}

func formatExpiry(expiryTime time.Time) string {
	switch {
	case expiryTime.IsZero():
		return "never"
	case time.Now().After(expiryTime):
		return expiryTime.Format(time.RFC3339) + " (expired)"
	default:
		return expiryTime.Format(time.RFC3339)
	}
}

func newRenewCommand(directory *string) *cobra.Command {
	var options security.NodeCertificateOptions
	command := &cobra.Command{
		Use:   "renew",
		Short: "Issue node.crt again, with its current hosts and those of --hosts",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := security.RenewNodeCertificate(*directory, options); err != nil {
				return err
			}
			_, err := fmt.Fprintf(command.OutOrStdout(), "Wrote %s; copy it to every node.\n",
				filepath.Join(*directory, security.NodeCertificateFileName))
			return err
		},
	}
	registerCertificateFlags(command, &options)
	return command
}
