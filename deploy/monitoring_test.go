package deploy

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// checkMonitoring scrapes the documented cluster with a metrics token.
func checkMonitoring(t *testing.T, s *shell) {
	const tokenCurl = curl + `-H "Authorization: Bearer $(cat prometheus.token)" https://`
	const metricsCurl = tokenCurl + "127.0.0.1:7401"
	s.expectSuccess("qcommit credentials add-token prometheus --role metrics --expires-in 90d > prometheus.token", "")
	// Each node reloads the tokens on its own schedule, and the commands below go to any leader.
	for _, address := range []string{"127.0.0.1:7411", "127.0.0.1:7421", "127.0.0.1:7451"} {
		s.expectSuccess("until "+tokenCurl+address+"/metrics; do sleep 0.1; done", "")
	}
	metrics := s.expectSuccess("until "+metricsCurl+"/metrics; do sleep 0.1; done", "")
	s.expectFailure(metricsCurl+`/v1/read -d '{"session_id":"tenant-a/chat-1"}'`, "permission_denied")
	s.expectFailure(metricsCurl+"/v1/status", "permission_denied")
	for _, command := range []string{"read tenant-a/chat-1", "stat a", "list", "commit a b", "flush", "status"} {
		s.expectFailure("qcommit "+command+" --token-file prometheus.token"+clientFlags, "permission_denied")
	}
	s.expectFailure("qcommit credentials add-token invalid --expires-in 0s", "expected a positive duration")

	queries := readFile(t, "alerts.yml") + strings.Join(readDashboardQueries(t), "\n")
	for _, name := range regexp.MustCompile(`(qcommit|process)_\w+`).FindAllString(queries, -1) {
		if !strings.Contains(metrics, "# TYPE "+strings.TrimSuffix(name, "_bucket")+" ") {
			t.Errorf("an alert or the dashboard uses %s, which the node does not export", name)
		}
	}
}

func readDashboardQueries(t *testing.T) (queries []string) {
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	if err := json.Unmarshal([]byte(readFile(t, "grafana-dashboard.json")), &dashboard); err != nil {
		t.Fatal(err)
	}
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			queries = append(queries, strings.ReplaceAll(target.Expr, "$__rate_interval", "1m"))
		}
	}
	if len(queries) == 0 {
		t.Fatal("the dashboard has no queries")
	}
	return queries
}

func runPromtool(t *testing.T, arguments ...string) {
	if _, err := exec.LookPath("promtool"); err != nil {
		t.Skip("promtool is not installed")
	}
	if output, err := exec.Command("promtool", arguments...).CombinedOutput(); err != nil {
		t.Errorf("promtool: %v\n%s", err, output)
	}
}

func TestAlertRulesAreValid(t *testing.T) {
	runPromtool(t, "check", "rules", "alerts.yml")
}

func TestAlertsFireInTime(t *testing.T) {
	runPromtool(t, "test", "rules", "alerts_test.yml")
}

func TestDashboardQueriesAreValid(t *testing.T) {
	rules := "groups:\n- name: dashboard\n  rules:\n"
	for _, query := range readDashboardQueries(t) {
		rules += "  - record: panel\n    expr: " + query + "\n"
	}
	path := filepath.Join(t.TempDir(), "rules.yml")
	if err := os.WriteFile(path, []byte(rules), 0o600); err != nil {
		t.Fatal(err)
	}
	runPromtool(t, "check", "rules", "--lint=none", path)
}
