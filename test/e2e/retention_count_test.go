package e2e

import (
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

func TestRetentionCountIgnoresOriginalTimes(t *testing.T) {
	f := startFixture(t)
	originalTime := time.Now().Add(-48 * time.Hour).UnixMicro()
	f.commitRequest(&client.CommitRequest{SessionId: "imported", OriginalTime: originalTime})
	endpoints := "--endpoints=" + f.GetEndpoints()[0]
	output := f.runCommand("settings", "set", endpoints, "--retention=1d", "--dry-run", "--json")
	requireSubstring(t, string(output), `"expired_session_count":0`)
}
