// Package rollout is the Kubernetes controller of the Helm chart. It alone replaces outdated pods, sets the replicas of
// the StatefulSets, and sets the disruption budget, so that applying the chart stops no node.
//
// It keeps no state. A ready pod stops only by an eviction, which the API server counts against the same budget as
// those of drains, so a second instance or a concurrent drain cannot stop another one.
package rollout

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net/http"
	"net/url"
	"slices"
	"time"

	"github.com/qcommit/qcommit/internal/platform/timeouts"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Controller manages the nodes of one release of the chart.
type Controller struct {
	API                *API
	Namespace, Release string
	// CheckStop and Decommission call the node at address.
	CheckStop    func(ctx context.Context, address string, request *pb.CheckStopRequest) (*pb.CheckStopResponse, error)
	Decommission func(ctx context.Context, address string, request *pb.DecommissionRequest) error
	Logger       *slog.Logger
}

type object = map[string]any

// Run returns when ctx ends. It logs an error once, however long that lasts.
func (c *Controller) Run(ctx context.Context) {
	for lastMessage := ""; ctx.Err() == nil; {
		err := c.reconcile(ctx)
		if message := fmt.Sprint(err); message != lastMessage {
			if lastMessage = message; err != nil {
				c.Logger.Warn("waiting", "reason", message)
			}
		}
		select {
		case <-time.After(timeouts.RolloutInterval):
		case <-ctx.Done():
		}
	}
}

func (c *Controller) reconcile(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, timeouts.RolloutIteration)
	defer cancel()
	state, err := c.takeSnapshot(ctx)
	if err != nil {
		return err
	}
	// The budget must count new pods before they exist.
	if err := c.updateBudget(ctx, state.getMinAvailable()); err != nil {
		return err
	}
	return errors.Join(c.resize(ctx, state), c.restartNextPod(ctx, state))
}

func (c *Controller) formatPath(group, resource string) string {
	return group + "/namespaces/" + c.Namespace + "/" + resource
}

func (c *Controller) takeSnapshot(ctx context.Context) (*snapshot, error) {
	query := "?labelSelector=" + url.QueryEscape("app.kubernetes.io/name=qcommit,app.kubernetes.io/component=node,"+
		"app.kubernetes.io/instance="+c.Release)
	var sets struct{ Items []*statefulSet }
	var pods struct{ Items []*pod }
	err := errors.Join(
		c.API.Call(ctx, http.MethodGet, c.formatPath("/apis/apps/v1", "statefulsets"+query), nil, &sets),
		c.API.Call(ctx, http.MethodGet, c.formatPath("/api/v1", "pods"+query), nil, &pods))
	if err != nil {
		return nil, err
	}
	if len(sets.Items) != zoneCount {
		return nil, fmt.Errorf("release %s has %d StatefulSets, expected %d", c.Release, len(sets.Items), zoneCount)
	}
	state := &snapshot{sets: sets.Items, pods: pods.Items, isUninitialized: map[string]bool{}}
	c.queryNodes(ctx, state)
	return state, nil
}

// queryNodes takes the answer of the first member, and asks the ready pods first. The map of any other node is stale.
func (c *Controller) queryNodes(ctx context.Context, state *snapshot) {
	for _, isReady := range []bool{true, false} {
		for _, p := range state.pods {
			if p.isReady() != isReady || !p.isRunning() {
				continue
			}
			address := p.getAddress()
			isCalledNode := func(member *pb.MemberStopResult) bool { return member.Address == address }
			callContext, cancel := context.WithTimeout(ctx, timeouts.RolloutStopCheck)
			response, err := c.CheckStop(callContext, address, &pb.CheckStopRequest{Nodes: []string{address}})
			cancel()
			switch {
			case err != nil:
				c.Logger.Debug("a node has not answered", "address", address, "error", err)
			case response.ClusterId == "":
				state.isUninitialized[address] = true
			case slices.ContainsFunc(response.Members, isCalledNode):
				state.memberAddress, state.isMemberSafe = address, map[string]bool{}
				for _, member := range response.Members {
					state.isMemberSafe[member.Address] = member.IsSafeToStop
				}
				return
			}
		}
	}
}

func (c *Controller) updateBudget(ctx context.Context, minAvailable int) error {
	var budget disruptionBudget
	path := c.formatPath("/apis/policy/v1", "poddisruptionbudgets/"+c.Release)
	if err := c.API.Call(ctx, http.MethodGet, path, nil, &budget); err != nil {
		return err
	}
	if budget.Spec.MinAvailable == minAvailable {
		return nil
	}
	c.Logger.Info("setting the disruption budget", "min_available", minAvailable)
	return c.API.Call(ctx, http.MethodPatch, path, object{"spec": object{"minAvailable": minAvailable}}, nil)
}

// resize adds all missing pods at once. It removes one at a time, after its node has left the cluster.
func (c *Controller) resize(ctx context.Context, state *snapshot) error {
	for _, set := range state.sets {
		if count := set.getDesiredCount(); count > set.Spec.Replicas {
			if err := c.setReplicas(ctx, set, count); err != nil {
				return err
			}
		}
	}
	switch set, last := state.findSurplus(); {
	case set == nil:
		return nil
	case last != nil && state.isOutsideCluster(last):
		return c.setReplicas(ctx, set, set.Spec.Replicas-1)
	case last == nil || state.isMemberSafe == nil:
		return fmt.Errorf("%s cannot shrink without its last pod and the answer of a member", set.Metadata.Name)
	default:
		request := &pb.DecommissionRequest{Node: last.getAddress()}
		if err := c.Decommission(ctx, state.memberAddress, request); err != nil {
			return fmt.Errorf("decommission %s: %w", last.getAddress(), err)
		}
		return fmt.Errorf("%s is being decommissioned", last.getAddress())
	}
}

// setReplicas fails if set has changed since it was read.
func (c *Controller) setReplicas(ctx context.Context, set *statefulSet, count int) error {
	c.Logger.Info("scaling", "stateful_set", set.Metadata.Name, "replicas", count)
	return c.API.Call(ctx, http.MethodPatch, c.formatPath("/apis/apps/v1", "statefulsets/"+set.Metadata.Name+"/scale"),
		object{"metadata": object{"resourceVersion": set.Metadata.ResourceVersion}, "spec": object{"replicas": count}},
		nil)
}

// restartNextPod deletes a pod that is not ready, which the budget does not count. Both calls fail if the pod has
// changed since it was read.
func (c *Controller) restartNextPod(ctx context.Context, state *snapshot) error {
	next, err := state.chooseRestart()
	if next == nil {
		return err
	}
	path := c.formatPath("/api/v1", "pods/"+next.Metadata.Name)
	options := object{"preconditions": object{"resourceVersion": next.Metadata.ResourceVersion}}
	if next.isReady() {
		err = c.API.Call(ctx, http.MethodPost, path+"/eviction", object{
			"apiVersion": "policy/v1", "kind": "Eviction",
			"metadata": object{"name": next.Metadata.Name}, "deleteOptions": options,
		}, nil)
	} else {
		err = c.API.Call(ctx, http.MethodDelete, path, options, nil)
	}
	if err == nil {
		c.Logger.Info("replacing a pod", "pod", next.Metadata.Name)
	}
	return err
}
