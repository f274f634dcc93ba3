package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os/exec"
	"time"

	"github.com/qcommit/qcommit/internal/api/grpcwire"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

const statusPollInterval = 200 * time.Millisecond

// GetStatus returns the cluster's status as the node reports it.
func (n *Node) GetStatus(ctx context.Context) (*pb.ClusterStatus, error) {
	connection, err := grpcwire.Dial(n.GRPCAddress, n.access.tls, n.access.adminToken)
	if err != nil {
		return nil, err
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	return pb.NewAdminClient(connection).GetStatus(ctx, &pb.GetStatusRequest{})
}

// RunStatusCommand runs qcommit status. A status with problems is no error.
func (c *Cluster) RunStatusCommand(ctx context.Context, arguments ...string) ([]byte, error) {
	output, err := c.RunCommand(ctx, append([]string{"status"}, arguments...)...)
	if exit, isExit := errors.AsType[*exec.ExitError](err); isExit && exit.ExitCode() == 2 && len(output) > 0 {
		return output, nil
	}
	return output, err
}

// WaitUntilRepaired waits until nodes are ready and are the only members of the cluster, every
// partition has a leader and three voters, no replica is moving, and the status has no problem.
func WaitUntilRepaired(ctx context.Context, nodes []*Node) error {
	for {
		for _, node := range nodes {
			if err := node.WaitUntilReady(ctx); err != nil {
				return err
			}
		}
		err := CheckRepaired(ctx, nodes)
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("wait for repair: %w; last status: %w", context.Cause(ctx), err)
		case <-time.After(statusPollInterval):
		}
	}
}

// CheckRepaired returns the parts of the status that keep WaitUntilRepaired waiting, or nil.
func CheckRepaired(ctx context.Context, nodes []*Node) error {
	status, err := nodes[0].GetStatus(ctx)
	if err != nil {
		return err
	}
	var problems []error
	for _, problem := range status.Problems {
		problems = append(problems, errors.New(problem.Message))
	}
	if len(status.Nodes) != len(nodes) {
		problems = append(problems, fmt.Errorf("the cluster has %d nodes; expected %d", len(status.Nodes), len(nodes)))
	}
	for _, partition := range status.Partitions {
		if partition.IsMoving || partition.LeaderAddress == "" || len(partition.Addresses) != MinNodeCount {
			problems = append(problems, fmt.Errorf("partition %s has leader %q and voters %v; moving: %t",
				partition.FirstHash, partition.LeaderAddress, partition.Addresses, partition.IsMoving))
		}
	}
	return errors.Join(problems...)
}
