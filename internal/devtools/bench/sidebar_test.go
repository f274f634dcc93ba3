package bench

import (
	"fmt"
	"slices"
	"testing"

	"github.com/qcommit/qcommit/client"
)

func TestSidebarCheckFindsWrongPages(t *testing.T) {
	var full []*client.SessionSummary
	for index := range sidebarLength {
		full = append(full,
			&client.SessionSummary{SessionId: fmt.Sprint("{u}/", index), Version: 5, UpdateTime: int64(100 - index)})
	}
	for name, test := range map[string]struct {
		sessions          []*client.SessionSummary
		cursor, sessionID string
		floor             sessionFloor
		isValid           bool
	}{
		"listed":       {full[:3], "", "{u}/2", sessionFloor{version: 5}, true},
		"older":        {full, "c", "{u}/x", sessionFloor{version: 5, commitTime: 50}, true},
		"outdated":     {full[:3], "", "{u}/2", sessionFloor{version: 6}, false},
		"omitted":      {full, "c", "{u}/x", sessionFloor{version: 5, commitTime: 90}, false},
		"missing":      {full, "", "{u}/x", sessionFloor{version: 5, commitTime: 50}, false},
		"short":        {full[:3], "c", "{u}/2", sessionFloor{version: 5}, false},
		"repeated":     {slices.Concat(full[:3], full[2:3]), "", "{u}/2", sessionFloor{version: 5}, false},
		"another user": {[]*client.SessionSummary{{SessionId: "{v}/1"}}, "", "{u}/2", sessionFloor{}, false},
	} {
		page := &client.ListResponse{Sessions: test.sessions, Cursor: test.cursor}
		if violation := checkSidebar(page, "{u}/", test.sessionID, test.floor); (violation == nil) != test.isValid {
			t.Errorf("%s: the violation is %v", name, violation)
		}
	}
}
