package rollout

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
)

// zoneCount is the number of StatefulSets in the chart.
const zoneCount = 3

// snapshot is what one iteration knows. Its methods decide without I/O.
type snapshot struct {
	sets []*statefulSet
	pods []*pod
	// isMemberSafe has the result of status --safe-to-stop for each member's address. It is nil if no member answered.
	isMemberSafe map[string]bool
	// memberAddress is that of the member that has answered.
	memberAddress string
	// isUninitialized has the addresses of the nodes that have answered that they belong to no cluster.
	isUninitialized map[string]bool
}

// findPod returns nil if the pod does not exist.
func (s *snapshot) findPod(name string) *pod {
	if index := slices.IndexFunc(s.pods, func(p *pod) bool { return p.Metadata.Name == name }); index >= 0 {
		return s.pods[index]
	}
	return nil
}

// isOutsideCluster reports whether p is known to be no member: it has not joined, or was decommissioned.
func (s *snapshot) isOutsideCluster(p *pod) bool {
	if s.isMemberSafe == nil {
		return s.isUninitialized[p.getAddress()]
	}
	_, isMember := s.isMemberSafe[p.getAddress()]
	return !isMember
}

func (s *snapshot) isSafeToStop(p *pod) bool {
	return s.isMemberSafe[p.getAddress()] || s.isOutsideCluster(p)
}

// getMinAvailable allows the eviction of one pod if each pod that could then be evicted is safe to stop, and otherwise
// of none. It is a number of pods, because with maxUnavailable, Kubernetes forgets a StatefulSet that has no pod.
func (s *snapshot) getMinAvailable() (count int) {
	for _, set := range s.sets {
		podCount := 0
		for _, p := range s.pods {
			if strings.HasPrefix(p.Metadata.Name, set.Metadata.Name+"-") {
				podCount++
			}
		}
		count += max(set.Spec.Replicas, set.getDesiredCount(), podCount)
	}
	// Beside a pod that is missing or not ready, the budget protects those that are ready by itself.
	areAllReady := len(s.pods) == count && !slices.ContainsFunc(s.pods, func(p *pod) bool { return !p.isReady() })
	for _, p := range s.pods {
		isEvictable := areAllReady || !p.isReady() && !p.isTerminating() && p.isRunning()
		if isEvictable && !s.isSafeToStop(p) {
			return count
		}
	}
	return count - 1
}

// findSurplus returns the StatefulSet that shrinks next and its last pod, or nil. The largest goes first, so that the
// zones stay even.
func (s *snapshot) findSurplus() (*statefulSet, *pod) {
	getSurplus := func(set *statefulSet) int { return set.Spec.Replicas - set.getDesiredCount() }
	set := slices.MaxFunc(s.sets, func(a, b *statefulSet) int { return cmp.Compare(getSurplus(a), getSurplus(b)) })
	if getSurplus(set) <= 0 {
		return nil, nil
	}
	return set, s.findPod(set.formatPodName(set.Spec.Replicas - 1))
}

// chooseRestart returns the next pod to replace, or nil. Its error says what a pending replacement waits for.
//
// No pod is replaced while one with the new revision is not ready, not even a crashed one: that would return with its
// own revision, and the new one may be broken.
func (s *snapshot) chooseRestart() (*pod, error) {
	var pending []*pod
	var obstacle error
	areAllAvailable := true
	for _, set := range s.sets {
		if set.Status.ObservedGeneration != set.Metadata.Generation {
			return nil, nil
		}
		areAllAvailable = areAllAvailable && set.Status.AvailableReplicas == set.Spec.Replicas
		for ordinal := range set.Spec.Replicas {
			switch p := s.findPod(set.formatPodName(ordinal)); {
			case p == nil || p.isTerminating():
				obstacle = fmt.Errorf("pod %s is being replaced", set.formatPodName(ordinal))
			case p.isOutdated(set):
				pending = append(pending, p)
			case !p.isReady() && !s.isUninitialized[p.getAddress()]:
				obstacle = fmt.Errorf("pod %s has the new revision and is not ready", p.Metadata.Name)
			case p.isReady() && s.isOutsideCluster(p) && ordinal < set.getDesiredCount():
				pending = append(pending, p) // A decommissioned node joins again only after a restart.
			}
		}
	}
	if len(pending) == 0 {
		return nil, nil
	}
	if obstacle != nil {
		return nil, obstacle
	}
	if index := slices.IndexFunc(pending, func(p *pod) bool { return !p.isReady() }); index >= 0 {
		pending = pending[index:]
	} else if !areAllAvailable {
		return nil, errors.New("a pod has been ready for less than minReadySeconds")
	}
	if next := pending[0]; next.isRunning() && !s.isSafeToStop(next) {
		return nil, fmt.Errorf("see qcommit status --safe-to-stop %s", next.getAddress())
	}
	return pending[0], nil
}
