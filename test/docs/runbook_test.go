package docs

import (
	"regexp"
	"strings"
	"testing"
)

func TestRunbookNamesEveryAlert(t *testing.T) {
	runbook, alertPattern, alertCount := readFile(t, "docs/runbook.md"), regexp.MustCompile(`- alert: (\w+)`), 0
	for _, rulesPath := range listFiles(t, ".yml") {
		for _, alert := range alertPattern.FindAllStringSubmatch(readFile(t, rulesPath), -1) {
			if alertCount++; !strings.Contains(runbook, "`"+alert[1]+"`") {
				t.Errorf("docs/runbook.md#alerts lacks %s of %s", alert[1], rulesPath)
			}
		}
	}
	if alertCount == 0 {
		t.Error("found no alert rule")
	}
}

func TestRunbookSectionsNamedInAlertsExist(t *testing.T) {
	const rulesPath = "deploy/alerts.yml"
	references := regexp.MustCompile(`See ([\w ]+) in the runbook`).FindAllStringSubmatch(readFile(t, rulesPath), -1)
	if len(references) == 0 {
		t.Fatalf("%s names no section of the runbook", rulesPath)
	}
	for _, reference := range references {
		checkTarget(t, rulesPath, "docs/runbook.md", strings.ReplaceAll(strings.ToLower(reference[1]), " ", "-"))
	}
}
