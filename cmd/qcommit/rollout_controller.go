package main

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"

	"github.com/spf13/cobra"

	"github.com/qcommit/qcommit/internal/controller/rollout"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func init() { commandConstructors = append(commandConstructors, newRolloutControllerCommand) }

func newRolloutControllerCommand() *cobra.Command {
	var flags connectionFlags
	var serviceAccountDirectory string
	selectNode := func(address string) *connectionFlags {
		selected := flags
		selected.endpoints = []string{address}
		return &selected
	}
	controller := rollout.Controller{
		CheckStop: func(ctx context.Context, address string, request *pb.CheckStopRequest) (
			*pb.CheckStopResponse, error,
		) {
			return callAdmin(ctx, selectNode(address), pb.AdminClient.CheckStop, request)
		},
		Decommission: func(ctx context.Context, address string, request *pb.DecommissionRequest) error {
			_, err := callAdmin(ctx, selectNode(address), pb.AdminClient.Decommission, request)
			return err
		},
	}
	command := &cobra.Command{
		Use:     "rollout-controller",
		Short:   "Restart and scale the pods of the Helm chart, which runs this command",
		Example: "  qcommit rollout-controller --namespace default --release qcommit",
		Args:    withUsageHint(cobra.NoArgs),
		RunE: func(command *cobra.Command, _ []string) (err error) {
			host, port := os.Getenv("KUBERNETES_SERVICE_HOST"), os.Getenv("KUBERNETES_SERVICE_PORT")
			if host == "" || controller.Namespace == "" || controller.Release == "" {
				return errors.New("--namespace, --release and a pod's variable KUBERNETES_SERVICE_HOST are required")
			}
			if _, err := flags.loadOptions(); err != nil {
				return err
			}
			if controller.API, err = rollout.NewAPI(net.JoinHostPort(host, port), serviceAccountDirectory); err != nil {
				return fmt.Errorf("--service-account-dir: %w", err)
			}
			controller.Logger = slog.New(slog.NewJSONHandler(command.ErrOrStderr(), nil))
			controller.Run(command.Context())
			return nil
		},
	}
	flags.register(command)
	command.Flags().Lookup("endpoints").Hidden = true // The pods' names replace it.
	command.Flags().StringVar(&controller.Namespace, "namespace", "", "namespace of the release")
	command.Flags().StringVar(&controller.Release, "release", "", "name of the Helm release")
	command.Flags().StringVar(&serviceAccountDirectory, "service-account-dir",
		"/var/run/secrets/kubernetes.io/serviceaccount", "`directory` with the API server's ca.crt and a token")
	return command
}
