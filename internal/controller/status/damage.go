package status

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// maxNamedSessions bounds the session IDs in the message of data_damaged.
const maxNamedSessions = 20

const damageAction = "Copy each object back from a backup or an earlier version, or delete the sessions. " +
	"qcommit verify lists all of them."

// inspectMaintenance adds the findings of a partition's background work. leader can be nil.
func (f findings) inspectMaintenance(name string, leader *controllerpb.GroupReport) {
	for code, message := range map[string]string{
		"compaction_failing": leader.GetCompactionError(),
		"collection_failing": leader.GetCollectionError(),
		"scrub_failing":      leader.GetScrubError(),
	} {
		if message != "" {
			f.addGroup(code, name, message)
		}
	}
}

// inspectDamage describes the damage of all partitions together, so that its counts are those of the cluster.
func (f findings) inspectDamage(partitions []*pb.PartitionStatus) {
	var total pb.BucketDamage
	uninspectedCount := 0
	for _, partition := range partitions {
		damage := partition.Damage
		if damage == nil {
			continue
		}
		f.addSubject("data_damaged", partition.FirstHash, "")
		total.SessionCount += damage.SessionCount
		total.ObjectCount += damage.ObjectCount
		total.SessionIds = append(total.SessionIds, damage.SessionIds...)
		total.ObjectKeys = append(total.ObjectKeys, damage.ObjectKeys...)
		if damage.SessionCount == 0 {
			uninspectedCount++
		}
	}
	if total.SessionCount > 0 {
		f.addSubject("data_damaged", "", "%s",
			formatNames("session", total.SessionIds, total.SessionCount, maxNamedSessions))
	}
	if total.ObjectCount > 0 {
		f.addSubject("data_damaged", "", "%s",
			formatNames("object", total.ObjectKeys, total.ObjectCount, maxNamedSubjects))
	}
	if uninspectedCount > 0 {
		f.addSubject("data_damaged", "", "the affected sessions of %d partitions are not known yet", uninspectedCount)
	}
}

// formatNames states totalCount, and quotes at most limit of names, which are a selection.
func formatNames(noun string, names []string, totalCount uint32, limit int) string {
	names = names[:min(len(names), limit)]
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = strconv.Quote(name)
	}
	text := strings.Join(quoted, ", ")
	if omittedCount := int(totalCount) - len(names); omittedCount > 0 {
		text += fmt.Sprintf(" and %d more", omittedCount)
	}
	if totalCount > 1 {
		noun += "s"
	}
	return fmt.Sprintf("%d %s (%s)", totalCount, noun, text)
}
