package rollout

import (
	"strconv"
	"strings"
	"testing"
)

// newSnapshot takes one word per zone, and in it one letter per pod. A lowercase letter marks an outdated pod.
//
//	R ready, U running and not ready, C crashed, T terminating, M missing
//
// Every pod is a member, and safe to stop unless unsafeNames has its name.
func newSnapshot(layout string, desiredCount int, unsafeNames string) *snapshot {
	s := &snapshot{isMemberSafe: map[string]bool{}}
	for index, letters := range strings.Fields(layout) {
		set := &statefulSet{Metadata: metadata{
			Name:        string(rune('a' + index)),
			Annotations: map[string]string{nodeCountAnnotation: strconv.Itoa(desiredCount)},
		}}
		set.Spec.Replicas, set.Status.UpdateRevision = len(letters), "new"
		s.sets = append(s.sets, set)
		for ordinal, letter := range strings.Split(letters, "") {
			p, state := &pod{Metadata: metadata{Name: set.formatPodName(ordinal)}}, strings.ToUpper(letter)
			s.isMemberSafe[p.Metadata.Name] = !strings.Contains(unsafeNames, p.Metadata.Name)
			if state == letter {
				p.Metadata.Labels = map[string]string{"controller-revision-hash": "new"}
			}
			p.Status.ContainerStatuses = []containerStatus{{Name: "qcommit"}}
			if state != "C" {
				p.Status.ContainerStatuses[0].State.Running = &struct{}{}
			}
			switch state {
			case "R":
				p.Status.Conditions = []condition{{"Ready", "True"}}
				set.Status.AvailableReplicas++
			case "T":
				p.Metadata.DeletionTimestamp = "now"
			case "M":
				continue
			}
			s.pods = append(s.pods, p)
		}
	}
	return s
}

func getRestartedName(s *snapshot) string {
	if p, _ := s.chooseRestart(); p != nil {
		return p.Metadata.Name
	}
	return ""
}

func TestRestartAndBudgetFollowThePodsAndTheQuorums(t *testing.T) {
	for _, test := range []struct {
		layout, unsafeNames, expectedRestart string
		desiredCount, expectedMinAvailable   int
	}{
		{"R R R", "", "", 1, 2},
		{"R r r", "", "b-0", 1, 2},
		{"r r r", "a-0 b-0", "", 1, 3}, // The host of c-0 has failed, and Kubernetes does not know it yet.
		{"r r u", "a-0 b-0", "c-0", 1, 2},
		{"r r u", "a-0 c-0", "", 1, 3},
		{"r r c", "a-0 b-0", "c-0", 1, 2},
		{"r r U", "", "", 1, 2},
		{"r r t", "", "", 1, 2},
		{"r r m", "", "", 1, 2},
		{"C c u", "c-0", "", 1, 3}, // The new revision is broken, and b-0 returns with its own.
		{"c c c", "a-0 b-0 c-0", "a-0", 1, 2},
		{"R R R", "", "", 2, 5},
		{"RR RR RR", "", "", 1, 5},
	} {
		s := newSnapshot(test.layout, test.desiredCount, test.unsafeNames)
		name, minAvailable := getRestartedName(s), s.getMinAvailable()
		if name != test.expectedRestart || minAvailable != test.expectedMinAvailable {
			t.Errorf("%+v: the restart is %q and minAvailable is %d", test, name, minAvailable)
		}
	}
}

func TestNothingRunningStopsWithoutTheAnswerOfAMember(t *testing.T) {
	for _, layout := range []string{"r r r", "u u u"} {
		s := newSnapshot(layout, 1, "")
		s.isMemberSafe, s.isUninitialized = nil, map[string]bool{"c-0": true} // That node has lost its disk.
		if name, minAvailable := getRestartedName(s), s.getMinAvailable(); name != "" || minAvailable != 3 {
			t.Errorf("%s: the restart is %q and minAvailable is %d, expected none and 3", layout, name, minAvailable)
		}
	}
}

func TestBudgetCountsRemovedPodUntilItIsGone(t *testing.T) {
	s := newSnapshot("RR R R", 1, "")
	s.sets[0].Spec.Replicas = 1
	if minAvailable := s.getMinAvailable(); minAvailable != 3 {
		t.Errorf("minAvailable is %d, expected 3", minAvailable)
	}
}

func TestDecommissionedPodRestartsOnlyIfItIsStillDesired(t *testing.T) {
	for desiredCount, expected := range map[int]string{1: "", 2: "a-1"} {
		s := newSnapshot("RR RR RR", desiredCount, "")
		delete(s.isMemberSafe, "a-1")
		if name := getRestartedName(s); name != expected {
			t.Errorf("desiredCount %d: the restart is %q, expected %q", desiredCount, name, expected)
		}
	}
}
