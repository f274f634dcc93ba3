package main

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"github.com/qcommit/qcommit/internal/api/clustersettings"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// sizeSettings lists the settings in bytes, for which 0 means no limit of their own.
var sizeSettings = []struct {
	name, usage string
	getField    func(*clustersettings.Values) *byteSize
}{
	{
		"buffer-limit", "unflushed bytes on a node at which commits are refused; with 0, each node's flag applies",
		func(values *clustersettings.Values) *byteSize { return (*byteSize)(&values.BufferLimitOverride) },
	},
	{
		"index-limit", "index bytes on a node at which new sessions and own commit IDs are refused; " +
			"with 0, only the disk limits them",
		func(values *clustersettings.Values) *byteSize { return (*byteSize)(&values.IndexLimit) },
	},
}

func init() { commandConstructors = append(commandConstructors, newSettingsCommand) }

func newSettingsCommand() *cobra.Command {
	var flags clientFlags
	command := &cobra.Command{
		Use:   "settings",
		Short: "Show or change the cluster's retention, erase deadline, deduplication window and disk limits",
		Args:  withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			settings, err := fetchSettings(command.Context(), &flags.connectionFlags)
			if err != nil {
				return err
			}
			return flags.printMessage(command.OutOrStdout(), settings, func() {
				values := clustersettings.FromProto(settings)
				table := tabwriter.NewWriter(command.OutOrStdout(), 0, 0, 2, ' ', 0)
				fmt.Fprintf(table, "Revision %d\n", settings.Revision)
				for _, definition := range clustersettings.Definitions {
					value := clustersettings.FormatDuration(*definition.GetField(&values))
					fmt.Fprintf(table, "%s\t%s\t%s\n", definition.Name, value, definition.Description)
				}
				for _, setting := range sizeSettings {
					fmt.Fprintf(table, "%s\t%s\t%s\n", setting.name, setting.getField(&values), setting.usage)
				}
				table.Flush()
			})
		},
	}
	flags.register(command)
	command.AddCommand(newSettingsSetCommand())
	return command
}

func fetchSettings(ctx context.Context, flags *connectionFlags) (*pb.ClusterSettings, error) {
	ctx, cancel := context.WithTimeout(ctx, flags.requestTimeout)
	defer cancel()
	cluster, err := callAdmin(ctx, flags, pb.AdminClient.GetStatus, &pb.GetStatusRequest{})
	if err != nil {
		return nil, err
	}
	if cluster.Settings == nil {
		return nil, errors.New("the cluster has no settings yet; it adopts the nodes' flags at qcommit init, " +
			"or during an upgrade once most nodes and the controller leader run this version")
	}
	return cluster.Settings, nil
}

// formatSettings returns settings as one line.
func formatSettings(settings *pb.ClusterSettings) string {
	if settings == nil {
		return "not adopted yet"
	}
	values := clustersettings.FromProto(settings)
	var parts []string
	for _, definition := range clustersettings.Definitions {
		if value := *definition.GetField(&values); value == 0 {
			parts = append(parts, definition.Name+" unlimited")
		} else {
			parts = append(parts, definition.Name+" "+clustersettings.FormatDuration(value))
		}
	}
	for _, setting := range sizeSettings {
		if limit := setting.getField(&values); *limit != 0 {
			parts = append(parts, setting.name+" "+limit.String())
		}
	}
	return strings.Join(parts, ", ")
}

// registerSettingFlags adds one flag for each setting, with the default in values.
func registerSettingFlags(flags *pflag.FlagSet, values *clustersettings.Values, usagePrefix string) {
	for _, definition := range clustersettings.Definitions {
		field := definition.GetField(values)
		flags.DurationVar(field, definition.Name, *field, usagePrefix+definition.Description)
	}
}

// listExplicitSettings returns the names of the settings whose flags are set.
func listExplicitSettings(flags *pflag.FlagSet) (names []string) {
	for _, definition := range clustersettings.Definitions {
		if flags.Changed(definition.Name) {
			names = append(names, definition.Name)
		}
	}
	return names
}
