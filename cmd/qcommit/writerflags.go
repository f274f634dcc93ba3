package main

import (
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/client"
)

// writerFlags are the options of docs/writers.md.
type writerFlags struct {
	acquiresWriter, closesSession bool
	ttl                           time.Duration
}

func registerWriterEpoch(command *cobra.Command) {
	command.Flags().Uint64("writer-epoch", 0, "fail unless this is the session's current writer epoch")
}

func (f *writerFlags) registerWriterFlags(command *cobra.Command) {
	command.Flags().BoolVar(&f.acquiresWriter, "acquire-writer", false,
		"start a new writer, which fences the previous one, and print its epoch")
	registerWriterEpoch(command)
	command.Flags().Uint64("sequence", 0, "number of this commit within --writer-epoch, from 1; it is applied once")
	command.Flags().BoolVar(&f.closesSession, "close", false, "close the session after these messages")
	command.Flags().DurationVar(&f.ttl, "ttl", 0,
		"delete the session this long after its last commit; 0 removes the TTL")
}

func (f *writerFlags) setWriterFields(command *cobra.Command, request *client.CommitRequest) (err error) {
	request.AcquireWriter, request.Close = f.acquiresWriter, f.closesSession
	if f.ttl < 0 || f.ttl%time.Millisecond != 0 {
		return fmt.Errorf("--ttl is %v; expected whole milliseconds, and no negative value", f.ttl)
	} else if command.Flags().Changed("ttl") {
		request.TtlMs = new(uint64(f.ttl.Milliseconds()))
	}
	if request.WriterEpoch, err = getPositiveUint64(command, "writer-epoch"); err != nil {
		return err
	}
	request.Sequence, err = getPositiveUint64(command, "sequence")
	return err
}

// getPositiveUint64 returns 0 for an absent flag. It refuses an explicit 0, which would drop a condition.
func getPositiveUint64(command *cobra.Command, name string) (uint64, error) {
	value, _ := command.Flags().GetUint64(name)
	if value == 0 && command.Flags().Changed(name) {
		return 0, fmt.Errorf("--%s is 0; expected a positive integer", name)
	}
	return value, nil
}

// addNonzeroField adds a field to the JSON form of a result, and returns its name and value in format.
func addNonzeroField[T comparable](result map[string]any, format, name string, value T) string {
	if value == *new(T) {
		return ""
	}
	result[name] = value
	return fmt.Sprintf(format, name, value)
}
