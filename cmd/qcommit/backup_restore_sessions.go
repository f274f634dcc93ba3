package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/transfer/backup"
	"github.com/qcommit/qcommit/internal/transfer/exporter"
	"github.com/qcommit/qcommit/internal/transfer/importer"
)

// restoreParallelism is the number of sessions that are written concurrently.
const restoreParallelism = 256

type restoreSessionsFlags struct {
	clientFlags
	outageFlags
	storeFlags
	asOf                                                  asOfFlag
	sessions                                              sessionListFlags
	repositoryURL, backupID, prefix, addedPrefix          string
	omitsLease, allowsTrimmed, mergesCommits              bool
	selectsAll, isInPlace, discardsLater, includesExpired bool
}

func newBackupRestoreSessionsCommand() *cobra.Command {
	var flags restoreSessionsFlags
	command := &cobra.Command{
		Use: "restore-sessions {--from URL --backup ID | --store URL --as-of TIME} " +
			"{--session ID | --sessions-file FILE | --prefix PREFIX | --all}",
		Short: "Write sessions of a backup, or of an earlier time, to a running cluster",
		Long: `Write sessions of a backup, or of an earlier time, to a running cluster. Messages, indexes, commit times,
metadata, closing and TTLs are kept, but versions are new. Repeating the command resumes it.

A deleted session is created again, and one that has only gained messages is unchanged. Any other session that differs
is reported: replace it with --in-place, or restore it under another ID with --add-prefix.`,
		Example: "  qcommit backup restore-sessions --from s3://backups/qcommit --backup latest --prefix tenant-7/\n" +
			"  qcommit backup restore-sessions --store s3://bucket/qcommit --as-of 2027-01-08T14:30:00Z --all",
		Args: withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error { return flags.run(command) },
	}
	flags.clientFlags.register(command)
	flags.outageFlags.register(command)
	flags.storeFlags.register(command)
	flags.asOf.register(command, "restore")
	flags.sessions.register(command, "restore")
	registerLeaseFlag(command, &flags.omitsLease)
	registerTrimmedFlag(command, &flags.allowsTrimmed)
	registerMergeFlag(command, &flags.mergesCommits)
	command.Flags().StringVar(&flags.backupID, "backup", "", backupIDUsage)
	command.Flags().StringVar(&flags.repositoryURL, "from", "", repositoryUsage)
	command.Flags().StringVar(&flags.prefix, "prefix", "", "restore the sessions whose ID starts with this")
	command.Flags().BoolVar(&flags.selectsAll, "all", false, "restore every session")
	command.Flags().StringVar(&flags.addedPrefix, "add-prefix", "", "prepend this to every restored session ID")
	command.Flags().BoolVar(&flags.isInPlace, "in-place", false,
		"delete each session that has lost or changed anything, with its later messages, and restore it")
	command.Flags().BoolVar(&flags.discardsLater, "discard-later", false,
		"with --in-place, also replace the sessions that have only gained messages")
	command.Flags().BoolVar(&flags.includesExpired, "include-expired", false,
		"with --as-of, also restore the sessions whose TTL or retention, counted from that state, has ended")
	return command
}

func (f *restoreSessionsFlags) validateFlags(command *cobra.Command) error {
	selections := []bool{f.sessions.isSet(), f.prefix != "", f.selectsAll}
	switch {
	case len(slices.DeleteFunc(selections, func(isSet bool) bool { return !isSet })) != 1:
		return errors.New("expected one of --session, --sessions-file, --prefix and --all; usage: " +
			command.UseLine())
	case (f.backupID == "") == f.asOf.time.IsZero():
		return errors.New("expected either --backup or --as-of; usage: " + command.UseLine())
	case f.discardsLater && !f.isInPlace:
		return errors.New("--discard-later requires --in-place")
	}
	return nil
}

// sessionSource is a backup or an earlier state of a bucket.
type sessionSource struct {
	pastState
	name       string
	isOutdated bool
	release    func()
}

func (f *restoreSessionsFlags) openSource(command *cobra.Command) (source sessionSource, err error) {
	if f.backupID == "" {
		store, err := f.openRetryingStore(command, "store", f.storeURL)
		if err != nil {
			return source, err
		}
		source.name, source.release = "the state of "+formatMicroseconds(f.asOf.time.UnixMicro()), func() {}
		source.pastState, err = f.asOf.openState(command, store)
		if err == nil && !f.includesExpired {
			source.cutoff.OmitsSession, err = bucket.LoadExpiryCheck(command.Context(), sched.NewSystemRuntime(), store)
		}
		return source, err
	}
	repository, err := f.openRetryingStore(command, "from", f.repositoryURL)
	if err != nil {
		return source, err
	}
	source.release, err = backup.AcquireRestoreLease(command.Context(), repository, f.backupID, f.omitsLease)
	if err != nil {
		return source, err
	}
	view, summary, err := openBackup(command, repository, f.backupID)
	if err != nil {
		source.release()
	}
	source.view, source.name, source.isOutdated = view, "backup "+summary.ID, len(summary.OutdatedPartitions) > 0
	return source, err
}

// sessionRestore is one run of restore-sessions.
type sessionRestore struct {
	*restoreSessionsFlags
	command  *cobra.Command
	source   sessionSource
	progress importer.Progress
	// isAbsent has the listed sessions that the source has not delivered.
	isAbsent map[string]bool
	// expiredCount counts the sessions that the source has omitted because they have expired.
	expiredCount atomic.Int64
}

func (r *sessionRestore) countExpiredSessions() {
	if isExpired := r.source.cutoff.OmitsSession; isExpired != nil {
		r.source.cutoff.OmitsSession = func(sessionID string, head format.Head) bool {
			isOmitted := isExpired(sessionID, head)
			if isOmitted {
				r.expiredCount.Add(1)
			}
			return isOmitted
		}
	}
}

func (r *sessionRestore) describeProgress() string {
	p := &r.progress
	text := fmt.Sprintf("%d sessions created, ", p.CreatedSessionCount.Load()-p.ReplacedSessionCount.Load())
	if r.isInPlace {
		text += fmt.Sprintf("%d replaced, ", p.ReplacedSessionCount.Load())
	}
	return text + fmt.Sprintf("%d messages restored, %d already stored or since trimmed",
		p.ImportedMessageCount.Load(), p.ExistingMessageCount.Load()+p.TrimmedMessageCount.Load())
}

func (f *restoreSessionsFlags) run(command *cobra.Command) error {
	sessionIDs, err := f.sessions.readSessionIDs()
	if err = cmp.Or(f.validateFlags(command), err); err != nil {
		return err
	}
	r := &sessionRestore{restoreSessionsFlags: f, command: command, isAbsent: map[string]bool{}}
	for _, sessionID := range sessionIDs {
		r.isAbsent[sessionID] = true
	}
	if r.source, err = f.openSource(command); err != nil {
		return err
	}
	defer r.source.release()
	r.countExpiredSessions()
	reduceGarbageCollection()
	stopProgress := startProgress(command.ErrOrStderr(), r.describeProgress)
	err = f.withClient(func(cluster *client.Client) error { return r.restoreSessions(cluster, sessionIDs) })
	stopProgress()
	if err != nil {
		return fmt.Errorf("%w; %s", err, r.describeProgress())
	}
	return r.reportResult(sessionIDs)
}

func (r *sessionRestore) reportResult(sessionIDs []string) error {
	progress := &r.progress
	absentIDs := slices.DeleteFunc(sessionIDs, func(sessionID string) bool { return !r.isAbsent[sessionID] })
	for _, sessionID := range absentIDs {
		fmt.Fprintf(r.command.ErrOrStderr(), "%s has no session that matches %q\n", r.source.name, sessionID)
	}
	if count := r.expiredCount.Load(); count > 0 {
		fmt.Fprintf(r.command.ErrOrStderr(), "omitted %d sessions whose TTL or retention has ended since; "+
			"--include-expired restores them too\n", count)
	}
	switch {
	case progress.ErrorCount.Load() > 0:
		return fmt.Errorf("%d sessions were not restored; pass --in-place or --add-prefix, or delete them first; %s",
			progress.ErrorCount.Load(), r.describeProgress())
	case len(absentIDs) > 0:
		return fmt.Errorf("%d sessions are not in %s; %s", len(absentIDs), r.source.name, r.describeProgress())
	case progress.ReadBytes.Load() == 0:
		return fmt.Errorf("%s has no session that matches %q", r.source.name, r.prefix)
	case r.source.isOutdated:
		return fmt.Errorf("the restored sessions can be outdated, because %s lacks flushed commits or deletes; %s",
			r.source.name, r.describeProgress())
	}
	result := map[string]any{
		"created_session_count":  progress.CreatedSessionCount.Load() - progress.ReplacedSessionCount.Load(),
		"replaced_session_count": progress.ReplacedSessionCount.Load(),
		"expired_session_count":  r.expiredCount.Load(),
		"restored_message_count": progress.ImportedMessageCount.Load(),
		"existing_message_count": progress.ExistingMessageCount.Load() + progress.TrimmedMessageCount.Load(),
	}
	var partitions []any
	for _, partition := range r.source.partitions {
		partitions = append(partitions, messagetext.ConvertProtobuf(partition))
		result["partitions"] = partitions
	}
	return r.printResult(r.command, result, "%s", r.describeProgress())
}

// restoreSessions imports the selected sessions. With --in-place, a second import replaces those that differ, because a
// difference can show only at the end of a session that does not fit into memory.
func (r *sessionRestore) restoreSessions(cluster *client.Client, sessionIDs []string) error {
	errorOutput := r.command.ErrOrStderr()
	options := importer.Options{
		Format: importer.FormatExport, Prefix: r.addedPrefix, Parallelism: restoreParallelism, Progress: &r.progress,
		AllowsTrimmed: r.allowsTrimmed, MergesCommits: r.mergesCommits,
		ReportError:   func(err error) { fmt.Fprintln(errorOutput, err) },
		ReportWarning: func(warning string) { fmt.Fprintln(errorOutput, warning) },
	}
	var differingIDs []string
	comparison := options
	if r.isInPlace {
		comparison.RejectsLaterMessages = r.discardsLater
		comparison.ReportDifference = func(sessionID string) {
			differingIDs = append(differingIDs, strings.TrimPrefix(sessionID, r.addedPrefix))
		}
	}
	err := r.copySessions(cluster, sessionIDs, comparison)
	if len(differingIDs) == 0 || err != nil && !errors.Is(err, bucket.ErrDamageSkipped) {
		return err
	}
	slices.Sort(differingIDs)
	check := replacementCheck{cluster: cluster, source: r.source.pastState, addedPrefix: r.addedPrefix}
	if err := check.checkPolicies(r.command.Context(), differingIDs); err != nil {
		return fmt.Errorf("no session was replaced: %w", err)
	}
	options.DeleteSession = func(ctx context.Context, sessionID string) error {
		_, err := cluster.Delete(ctx, &client.DeleteRequest{SessionId: sessionID})
		return err
	}
	return cmp.Or(r.copySessions(cluster, differingIDs, options), err)
}

// observedOutput removes the sessions that it writes from isAbsent.
type observedOutput struct {
	exporter.Output
	isAbsent map[string]bool
}

func (o observedOutput) WriteLines(sessionID string, lines []byte) error {
	delete(o.isAbsent, sessionID)
	return o.Output.WriteLines(sessionID, lines)
}

// copySessions pipes an export of the source into an import.
func (r *sessionRestore) copySessions(cluster *client.Client, sessionIDs []string, options importer.Options) error {
	ctx, cancel := context.WithCancel(r.command.Context())
	reader, writer := io.Pipe()
	exportResult := make(chan error, 1)
	go func() {
		output := exporter.NewStreamOutput(writer)
		err := exporter.Export(ctx, r.source.view, observedOutput{output, r.isAbsent}, exporter.Options{
			Prefix: r.prefix, SessionIDs: sessionIDs, Cutoff: r.source.cutoff, Progress: &exporter.Progress{},
			OnSkip: func(sessionID string, damage error) {
				printSkippedSession(r.command.ErrOrStderr(), sessionID, damage)
			},
		})
		exportResult <- errors.Join(err, output.Close(), writer.Close())
	}()
	source := importer.Source{Name: "backup", Open: func() (io.ReadCloser, error) { return reader, nil }}
	err := importer.Import(ctx, cluster, []importer.Source{source}, options)
	cancel()
	reader.Close()
	return cmp.Or(err, <-exportResult)
}
