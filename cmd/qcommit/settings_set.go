package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/spf13/cobra"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/cmd/internal/cli"
	"github.com/qcommit/qcommit/internal/api/clustersettings"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

type settingsSetFlags struct {
	clientFlags
	values   clustersettings.Values
	isDryRun bool
	// explicitNames and isConfirmed come from the command line only.
	explicitNames []string
	isConfirmed   bool
}

func newSettingsSetCommand() *cobra.Command {
	var flags settingsSetFlags
	command := &cobra.Command{
		Use:   "set",
		Short: "Change settings for the whole cluster",
		Long: "Change the given settings for the whole cluster, without a restart.\n" +
			"A new or shorter retention first counts the sessions that it would delete, and needs confirmation.",
		Example: "  qcommit settings set --retention 30d --dry-run\n  qcommit settings set --erase-deadline 12h",
		Args:    withUsageHint(cobra.MatchAll(cobra.NoArgs, flags.readCommandLine)),
		RunE:    func(command *cobra.Command, _ []string) error { return flags.changeSettings(command) },
	}
	flags.register(command)
	registerSettingFlags(command.Flags(), &flags.values, "")
	for _, setting := range sizeSettings {
		command.Flags().Var(setting.getField(&flags.values), setting.name, setting.usage)
	}
	command.Flags().BoolVar(&flags.isDryRun, "dry-run", false, "print the effect and change nothing")
	command.Flags().Bool("yes", false, "confirm a new or shorter retention without a prompt")
	return command
}

// readCommandLine runs before the environment is applied, so a QCOMMIT_RETENTION that was set for a node
// never changes the cluster.
func (f *settingsSetFlags) readCommandLine(command *cobra.Command, _ []string) (err error) {
	f.explicitNames = listExplicitSettings(command.Flags())
	for _, setting := range sizeSettings {
		if command.Flags().Changed(setting.name) {
			f.explicitNames = append(f.explicitNames, setting.name)
		}
	}
	if len(f.explicitNames) == 0 {
		return errors.New("expected --retention, --erase-deadline, --dedup-window, --buffer-limit or --index-limit " +
			"on the command line")
	}
	f.isConfirmed, err = command.Flags().GetBool("yes")
	return err
}

// applyFlags returns the revision after current, or current itself if the flags change no value.
func (f *settingsSetFlags) applyFlags(current *pb.ClusterSettings) (*pb.ClusterSettings, error) {
	values := clustersettings.FromProto(current)
	for _, definition := range clustersettings.Definitions {
		if slices.Contains(f.explicitNames, definition.Name) {
			*definition.GetField(&values) = *definition.GetField(&f.values)
		}
	}
	for _, setting := range sizeSettings {
		if slices.Contains(f.explicitNames, setting.name) {
			*setting.getField(&values) = *setting.getField(&f.values)
		}
	}
	if values == clustersettings.FromProto(current) {
		return current, nil
	}
	return values.ToProto(current.Revision + 1), values.Validate()
}

func (f *settingsSetFlags) changeSettings(command *cobra.Command) error {
	current, err := fetchSettings(command.Context(), &f.connectionFlags)
	if err != nil {
		return err
	}
	next, err := f.applyFlags(current)
	if err != nil {
		return err
	}
	result := map[string]any{"settings": messagetext.ConvertProtobuf(next), "dry_run": f.isDryRun}
	retention := clustersettings.FromProto(next).Retention
	isDeleting := clustersettings.IsRetentionShorter(retention, clustersettings.FromProto(current).Retention)
	if isDeleting {
		expiredCount, sessionCount, err := f.countExpiredSessions(command, retention)
		if err != nil {
			return fmt.Errorf("count the sessions that --retention would delete: %w; nothing was changed", err)
		}
		result["expired_session_count"], result["session_count"] = expiredCount, sessionCount
		fmt.Fprintf(command.ErrOrStderr(),
			"A retention of %s permanently deletes %d of %d sessions now: those without a commit since %s.\n",
			clustersettings.FormatDuration(retention), expiredCount, sessionCount,
			time.Now().Add(-retention).UTC().Format(time.RFC3339))
	}
	if f.isDryRun {
		return f.printResult(command, result, "dry run: would set %s", formatSettings(next))
	}
	if isDeleting && !f.isConfirmed && !promptForConfirmation(command) {
		return errors.New("nothing was changed; confirm the retention with --yes")
	}
	request := &pb.ChangeSettingsRequest{
		Settings: next, IsDeletionConfirmed: isDeleting, IsLimitRemovalConfirmed: true,
	}
	if err := f.sendChange(command.Context(), request); err != nil {
		return err
	}
	return f.printResult(command, result, "revision %d: %s", next.Revision, formatSettings(next))
}

// sendChange distinguishes a refusal from a call that ended after the node may have received it.
func (f *settingsSetFlags) sendChange(ctx context.Context, request *pb.ChangeSettingsRequest) error {
	var code codes.Code
	_, err := callAdmin(ctx, &f.connectionFlags, func(
		admin pb.AdminClient, ctx context.Context, request *pb.ChangeSettingsRequest, options ...grpc.CallOption,
	) (*pb.ClusterSettings, error) {
		settings, err := admin.ChangeSettings(ctx, request, options...)
		code = status.Code(err)
		return settings, err
	}, request)
	isInterrupted := code == codes.Unavailable || code == codes.DeadlineExceeded || code == codes.Canceled
	if isInterrupted && !errors.Is(err, errUnreachable) {
		return fmt.Errorf("%w\nthe change can take effect despite this error; check it with qcommit settings", err)
	}
	return err
}

func (f *settingsSetFlags) countExpiredSessions(
	command *cobra.Command, retention time.Duration,
) (expiredCount, sessionCount int64, err error) {
	var listedCount atomic.Int64
	stopProgress := startProgress(command.ErrOrStderr(), func() string {
		return fmt.Sprintf("listed %d sessions", listedCount.Load())
	})
	defer stopProgress()
	cutoff := time.Now().Add(-retention).UnixMicro()
	err = f.withClient(func(cluster *client.Client) error {
		for session, err := range cluster.ListAll(command.Context(), "") {
			if err != nil {
				return err
			}
			listedCount.Add(1)
			if max(session.UpdateTime, session.WriteTime) < cutoff { // The retention ignores original times.
				expiredCount++
			}
		}
		return nil
	})
	return expiredCount, listedCount.Load(), err
}

// promptForConfirmation returns false without a prompt unless the input is a terminal.
func promptForConfirmation(command *cobra.Command) bool {
	if !cli.IsTerminal(command.InOrStdin()) {
		return false
	}
	fmt.Fprint(command.ErrOrStderr(), "Type yes to continue: ")
	answers := make(chan string, 1)
	go func() {
		answer, _ := bufio.NewReader(command.InOrStdin()).ReadString('\n') // A failed read is no confirmation.
		answers <- answer
	}()
	select {
	case answer := <-answers:
		return strings.TrimSpace(answer) == "yes"
	case <-command.Context().Done():
		return false
	}
}
