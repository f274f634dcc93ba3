package main

import (
	"context"
	"errors"
	"net/http"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/transfer/backup"
)

func newBackupMonitorCommand() *cobra.Command {
	var repositoryURL, address string
	command := &cobra.Command{
		Use:   "monitor --from URL",
		Short: "Serve the time and the damage of the newest backup as Prometheus metrics",
		Args:  withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) error {
			repository, err := openStoreURL(command, "from", repositoryURL)
			if err != nil {
				return err
			}
			registry, routes := prometheus.NewRegistry(), http.NewServeMux()
			registry.MustRegister(backup.NewMetricsCollector(repository))
			routes.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{MaxRequestsInFlight: 4}))
			server := &http.Server{Addr: address, Handler: routes, ReadTimeout: 10 * time.Second}
			context.AfterFunc(command.Context(), func() { server.Close() })
			if err := server.ListenAndServe(); !errors.Is(err, http.ErrServerClosed) {
				return err
			}
			return nil
		},
	}
	command.Flags().StringVar(&repositoryURL, "from", "", repositoryUsage)
	command.Flags().StringVar(&address, "metrics-listen", "127.0.0.1:7402",
		"TCP address of /metrics, which has no authentication")
	return command
}
