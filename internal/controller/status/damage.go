package status

import (
	"fmt"
	"strconv"
	"strings"

	"github.com/qcommit/qcommit/internal/gen/controllerpb"
)

const damageAction = "Copy each object back from a backup or an earlier version, or delete the sessions. " +
	"qcommit verify lists all of them."

// inspectMaintenance adds the findings of a partition's background work. leader can be nil.
func (f findings) inspectMaintenance(name string, leader *controllerpb.GroupReport) {
	if damage := leader.GetDamage(); damage != nil {
		f.addSubject("data_damaged", name, "sessions %s in objects %s",
			formatNames(damage.SessionIds, damage.SessionCount), formatNames(damage.ObjectKeys, damage.ObjectCount))
	}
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

// formatNames quotes names, which are the first of totalCount.
func formatNames(names []string, totalCount uint32) string {
	quoted := make([]string, len(names))
	for index, name := range names {
		quoted[index] = strconv.Quote(name)
	}
	text := strings.Join(quoted, ", ")
	if omittedCount := int(totalCount) - len(names); omittedCount > 0 {
		text += fmt.Sprintf(" and %d more", omittedCount)
	}
	return text
}
