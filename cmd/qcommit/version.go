package main

import (
	"fmt"
	"runtime"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/platform/buildinfo"
)

func init() { commandConstructors = append(commandConstructors, newVersionCommand) }

// buildVersion describes the binary. Revision is empty unless it was built from a Git checkout.
type buildVersion struct {
	Version   string `json:"version"`
	Revision  string `json:"revision"`
	GoVersion string `json:"go_version"`
	Platform  string `json:"platform"`
}

func getBuildVersion() buildVersion {
	return buildVersion{
		Version: buildinfo.GetVersion(), Revision: buildinfo.GetRevision(),
		GoVersion: runtime.Version(), Platform: runtime.GOOS + "/" + runtime.GOARCH,
	}
}

func newVersionCommand() *cobra.Command {
	var isJSON bool
	command := &cobra.Command{
		Use:   "version",
		Short: "Print the version of this binary",
		Args:  cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			version := getBuildVersion()
			if isJSON {
				return cli.PrintJSON(command.OutOrStdout(), version)
			}
			_, err := fmt.Fprintln(command.OutOrStdout(), "qcommit", version.Version, version.GoVersion,
				version.Platform)
			return err
		},
	}
	command.Flags().BoolVar(&isJSON, "json", false, "print JSON")
	return command
}
