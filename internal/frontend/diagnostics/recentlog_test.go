package diagnostics

import (
	"fmt"
	"strings"
	"testing"
)

func TestRecentLogKeepsTheLastWholeRecords(t *testing.T) {
	var log RecentLog
	var all strings.Builder
	for index := range 200_000 {
		log.AddRecord(fmt.Appendln(nil, "record", index))
		fmt.Fprintln(&all, "record", index)
	}
	kept := string(log.getRecords())
	if !strings.HasSuffix(all.String(), "\n"+kept) || len(kept) < recentLogSize/2 || len(kept) > 2*recentLogSize {
		t.Errorf("the log has %d bytes from %.20q, expected the last records within %d",
			len(kept), kept, 2*recentLogSize)
	}
}
