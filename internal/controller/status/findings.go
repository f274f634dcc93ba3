package status

import (
	"fmt"
	"slices"
	"strings"

	"github.com/qcommit/qcommit/internal/controller/clustermap"
	"github.com/qcommit/qcommit/internal/objstore"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxNamedSubjects bounds the length of a problem's message.
const maxNamedSubjects = 5

// finding is one occurrence of a problem.
type finding struct {
	// ownerID is the formatted ID of the node or the group.
	ownerID string
	// subject is empty if the finding only marks its owner, because another one describes them all.
	subject string
	// detail is optional. Subjects with equal details share it in the message.
	detail string
}

// findings is keyed by problem code.
type findings map[string][]finding

func (f findings) addGroup(code, name, detail string) {
	f[code] = append(f[code], finding{ownerID: name, subject: name, detail: objstore.SummarizeError(detail)})
}

func (f findings) addNode(code string, node *clustermap.Node, detail string) {
	f[code] = append(f[code], finding{ownerID: clustermap.FormatID(node.Id), subject: node.Address, detail: detail})
}

func (f findings) addSubject(code, ownerID, format string, arguments ...any) {
	f[code] = append(f[code], finding{ownerID: ownerID, subject: fmt.Sprintf(format, arguments...)})
}

// applyToStatus sets the problems of status, and their codes on each node and partition.
func (f findings) applyToStatus(status *pb.ClusterStatus) {
	codesByOwner := map[string][]string{}
	for _, kind := range problemKinds {
		if len(f[kind.code]) == 0 {
			continue
		}
		message := kind.summary + ": " + formatFindings(f[kind.code]) + "."
		status.Problems = append(status.Problems, &pb.Problem{Code: kind.code, Message: message, Action: kind.action})
		for _, found := range f[kind.code] {
			codesByOwner[found.ownerID] = slices.Compact(append(codesByOwner[found.ownerID], kind.code))
		}
	}
	cannotReadStore := map[string]bool{}
	for _, node := range status.Nodes {
		node.ProblemCodes = codesByOwner[node.NodeId]
		if slices.Contains(node.ProblemCodes, "store_unreadable") {
			cannotReadStore[node.Address] = true
		}
	}
	for _, partition := range status.Partitions {
		partition.ProblemCodes = codesByOwner[partition.FirstHash]
		if cannotReadStore[partition.LeaderAddress] {
			partition.ProblemCodes = append(partition.ProblemCodes, "store_unreadable")
		}
	}
	status.IsHealthy = len(status.Problems) == 0
}

func formatFindings(all []finding) string {
	all = slices.DeleteFunc(slices.Clone(all), func(found finding) bool { return found.subject == "" })
	var details, parts []string
	subjectsByDetail := map[string][]string{}
	for _, found := range all[:min(len(all), maxNamedSubjects)] {
		if subjectsByDetail[found.detail] == nil {
			details = append(details, found.detail)
		}
		subjectsByDetail[found.detail] = append(subjectsByDetail[found.detail], found.subject)
	}
	for _, detail := range details {
		part := strings.Join(subjectsByDetail[detail], ", ")
		if detail != "" {
			part += " (" + detail + ")"
		}
		parts = append(parts, part)
	}
	if len(all) > maxNamedSubjects {
		parts = append(parts, fmt.Sprintf("and %d more", len(all)-maxNamedSubjects))
	}
	return strings.Join(parts, "; ")
}
