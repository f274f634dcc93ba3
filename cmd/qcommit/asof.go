package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/api/backend"
	"github.com/qcommit/qcommit/internal/api/messagetext"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/platform/sched"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// asOfFlag selects an earlier state within the history window. Its time is zero without the flag.
type asOfFlag struct{ time time.Time }

func (f *asOfFlag) register(command *cobra.Command, verb string) {
	usage := verb + " the state at this `TIME` within the history window, such as 2027-01-08T14:30:00Z"
	command.Flags().Func("as-of", usage, func(text string) (err error) {
		if f.time, err = time.Parse(time.RFC3339, text); err != nil || f.time.UnixMicro() <= 0 {
			return errors.New("expected an RFC 3339 time with its zone, such as 2027-01-08T14:30:00Z")
		}
		return nil
	})
}

// pastState is a bucket as it was at the time of an asOfFlag.
type pastState struct {
	view       objstore.Store
	cutoff     bucket.Cutoff
	partitions []*pb.RestoredPartition
}

// openState also prints the state that it has selected.
func (f *asOfFlag) openState(command *cobra.Command, store objstore.Store) (state pastState, err error) {
	states, err := bucket.LoadStatesAsOf(command.Context(), sched.NewSystemRuntime(), store, f.time)
	if err != nil {
		return state, fmt.Errorf("--as-of: %w", err)
	}
	for _, selected := range states {
		state.partitions = append(state.partitions, selected.Describe())
	}
	printPartitionStates(command.ErrOrStderr(), state.partitions)
	fmt.Fprintf(command.ErrOrStderr(),
		"a session also has its changes in the next flush, unless one of them is after %s\n",
		formatMicroseconds(f.time.UnixMicro()))
	state.view, state.cutoff, err = bucket.OpenStatesForExport(command.Context(), store, states, f.time)
	return state, err
}

func formatMicroseconds(microseconds int64) string {
	return string(messagetext.AppendTime(nil, microseconds))
}

func printPartitionStates(output io.Writer, partitions []*pb.RestoredPartition) {
	for _, partition := range partitions {
		content := "no change"
		if partition.LastCommitTime != 0 {
			content = "every change up to " + formatMicroseconds(partition.LastCommitTime)
		}
		if partition.NewestCommitTime > partition.LastCommitTime {
			content += ", without those up to " + formatMicroseconds(partition.NewestCommitTime)
		}
		fmt.Fprintf(output, "partition %s has %s (%s)\n", partition.FirstHash, content, partition.ManifestKey)
	}
}

// sessionListFlags select sessions by their IDs.
type sessionListFlags struct {
	sessionIDs []string
	path       string
}

func (f *sessionListFlags) register(command *cobra.Command, verb string) {
	command.Flags().StringArrayVar(&f.sessionIDs, "session", nil, verb+" the session with this `ID`; can be repeated")
	command.Flags().StringVar(&f.path, "sessions-file", "", verb+" the sessions whose IDs are the lines of this `FILE`")
}

func (f *sessionListFlags) isSet() bool { return len(f.sessionIDs) > 0 || f.path != "" }

// readSessionIDs returns the distinct IDs, sorted, or nil without the flags.
func (f *sessionListFlags) readSessionIDs() ([]string, error) {
	sessionIDs := slices.Clone(f.sessionIDs)
	if f.path != "" {
		file, err := os.Open(f.path)
		if err != nil {
			return nil, fmt.Errorf("--sessions-file: %w", err)
		}
		defer file.Close()
		lines := bufio.NewScanner(file)
		for lines.Scan() {
			if lines.Text() != "" {
				sessionIDs = append(sessionIDs, lines.Text())
			}
		}
		if lines.Err() != nil || len(sessionIDs) == len(f.sessionIDs) {
			return nil, fmt.Errorf("--sessions-file %s: %w", f.path,
				cmp.Or(lines.Err(), errors.New("it has no session ID")))
		}
	}
	for _, sessionID := range sessionIDs {
		if err := backend.ValidateSessionID(sessionID); err != nil {
			return nil, fmt.Errorf("session %.80q: %s", sessionID, err.Message)
		}
	}
	slices.SortFunc(sessionIDs, strings.Compare)
	return slices.Compact(sessionIDs), nil
}
