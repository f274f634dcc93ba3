package deploy

import (
	"regexp"
	"strings"
	"testing"
)

// checkBackupUnits runs the commands of the systemd units on the store of the documented cluster.
func checkBackupUnits(t *testing.T, s *shell) {
	commandPattern := regexp.MustCompile(`(?m)^ExecStart=/usr/local/bin/(.*)`)
	readCommands := func(unitPath string) string {
		script := `export STORE='s3://qcommit/secured?endpoint=http://127.0.0.1:9000' \
BACKUPS='s3://qcommit/backups?endpoint=http://127.0.0.1:9000' QCOMMIT_METRICS_LISTEN=127.0.0.1:7402`
		for _, match := range commandPattern.FindAllStringSubmatch(readFile(t, unitPath), -1) {
			script += "\n" + match[1]
		}
		return script
	}
	const scrape = curl + "http://127.0.0.1:7402/metrics"
	s.expectSuccess(readCommands("backup/qcommit-backup-monitor.service")+` &
until curl -s http://127.0.0.1:7402; do kill -0 $!; sleep 0.1; done`, "")
	s.expectFailure(scrape, "repository.json")
	s.expectFailure("export QCOMMIT_WORKER=true\n"+readCommands("backup/qcommit-backup.service"), "without --worker")
	s.expectFailure(scrape, "no completed backup")
	s.expectSuccess(readCommands("backup/qcommit-backup.service"), "holds")
	metrics := s.expectSuccess(scrape, "qcommit_backup_damaged_objects 0\n")
	s.expectSuccess(scrape+` | awk -v now=$(date +%s) '/^qcommit_backup_start/ && now - $2 < 600'`, "seconds")
	for _, name := range regexp.MustCompile(`qcommit_\w+`).FindAllString(readFile(t, "backup/alerts.yml"), -1) {
		if !strings.Contains(metrics, "# TYPE "+name+" ") {
			t.Errorf("an alert uses %s, which the monitor does not export", name)
		}
	}
}

func TestBackupAlertsFire(t *testing.T) {
	runPromtool(t, "test", "rules", "backup/alerts_test.yml")
}
