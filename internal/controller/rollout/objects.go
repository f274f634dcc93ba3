package rollout

import (
	"fmt"
	"slices"
	"strconv"
)

// The annotations that the chart sets.
const (
	// nodeCountAnnotation is the desired replicas of a StatefulSet.
	nodeCountAnnotation = "qcommit.io/node-count"
	// addressSuffixAnnotation follows the name of a pod in the address that its node advertises.
	addressSuffixAnnotation = "qcommit.io/address-suffix"
)

// These types have the fields of the Kubernetes objects that the controller reads.
type (
	metadata struct {
		Name, ResourceVersion, DeletionTimestamp string
		Generation                               int64
		Labels, Annotations                      map[string]string
	}
	statefulSet struct {
		Metadata metadata
		Spec     struct{ Replicas int }
		Status   struct {
			ObservedGeneration int64
			UpdateRevision     string
			AvailableReplicas  int
		}
	}
	pod struct {
		Metadata metadata
		Status   struct {
			Conditions        []condition
			ContainerStatuses []containerStatus
		}
	}
	condition       struct{ Type, Status string }
	containerStatus struct {
		Name  string
		State struct{ Running *struct{} }
	}
	disruptionBudget struct {
		Metadata metadata
		Spec     struct{ MinAvailable int }
	}
)

// getDesiredCount keeps the present size if the annotation is not a positive number.
func (s *statefulSet) getDesiredCount() int {
	if count, err := strconv.Atoi(s.Metadata.Annotations[nodeCountAnnotation]); err == nil && count > 0 {
		return count
	}
	return s.Spec.Replicas
}

func (s *statefulSet) formatPodName(ordinal int) string {
	return fmt.Sprintf("%s-%d", s.Metadata.Name, ordinal)
}

func (p *pod) getAddress() string {
	return p.Metadata.Name + p.Metadata.Annotations[addressSuffixAnnotation]
}

func (p *pod) isTerminating() bool { return p.Metadata.DeletionTimestamp != "" }

func (p *pod) isReady() bool {
	return !p.isTerminating() && slices.Contains(p.Status.Conditions, condition{"Ready", "True"})
}

func (p *pod) isRunning() bool {
	return slices.ContainsFunc(p.Status.ContainerStatuses, func(container containerStatus) bool {
		return container.Name == "qcommit" && container.State.Running != nil
	})
}

func (p *pod) isOutdated(owner *statefulSet) bool {
	return p.Metadata.Labels["controller-revision-hash"] != owner.Status.UpdateRevision
}
