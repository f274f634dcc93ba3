package main

import (
	"encoding/json"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/devtools/fakestore"
)

func init() { commandConstructors = append(commandConstructors, newFakeStoreCommand) }

func newFakeStoreCommand() *cobra.Command {
	options := fakestore.Options{Faults: fakestore.DefaultFaults()}
	var faultsJSON string
	command := &cobra.Command{
		Use:   "fakestore",
		Short: "Run an S3 server with latency, throttling and faults, for tests",
		Long: "Run an S3 server with latency, throttling and faults, for tests. It accepts any credentials, " +
			"and prints its\n" +
			"endpoint as one JSON line when it is ready.\n\n" +
			"GET /_fakestore/stats returns the counters, and GET /_fakestore/faults all fault settings.\n" +
			"PUT /_fakestore/faults changes the settings that its JSON body names.",
		Example: `  qcommit fakestore --dir store --faults '{"hang_rate": 0.01}'
  curl -X PUT -d '{"down": true}' http://127.0.0.1:9000/_fakestore/faults`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			if err := options.Faults.ApplyJSON([]byte(faultsJSON)); err != nil {
				return err
			}
			server, err := fakestore.Start(options)
			if err != nil {
				return err
			}
			defer server.Close()
			if err := json.NewEncoder(command.OutOrStdout()).Encode(map[string]string{
				"endpoint": server.Endpoint(), "url": server.URL(),
			}); err != nil {
				return err
			}
			<-command.Context().Done()
			return nil
		},
	}
	flags, faults := command.Flags(), &options.Faults
	flags.StringVar(&options.Listen, "listen", "127.0.0.1:9000", "TCP address; port 0 selects a free port")
	flags.StringVar(&options.Directory, "dir", "", "directory for the objects (default: keep them in memory)")
	flags.StringVar(&options.Bucket, "bucket", fakestore.DefaultBucket, "bucket to create at start")
	flags.Float64Var(&faults.LatencyMs, "latency-ms", faults.LatencyMs, "mean latency of a call, without the slow tail")
	flags.Float64Var(&faults.FailureRate, "failure-rate", faults.FailureRate,
		"fraction of calls that get 500 InternalError")
	flags.Var((*byteSize)(&faults.ConnectionBytesPerS), "connection-bandwidth",
		"bytes per second of each transfer; 0 is unlimited")
	flags.Var((*byteSize)(&faults.TotalBytesPerS), "total-bandwidth",
		"bytes per second of all uploads, and of all downloads; 0 is unlimited")
	flags.StringVar(&faultsJSON, "faults", "{}", "JSON object with any fault settings; overrides the other flags")
	return command
}
