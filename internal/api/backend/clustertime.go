package backend

import (
	"strings"
	"time"
)

const clusterTimeLabel = "the cluster's time "

// FormatClusterTime returns the part of a refusal of a commit ID's time that ParseClusterTime reads. A semicolon or the
// end of the message must follow it.
func FormatClusterTime(unixMicroseconds int64) string {
	return clusterTimeLabel + time.UnixMicro(unixMicroseconds).UTC().Format(time.RFC3339Nano)
}

// ParseClusterTime finds no time in the refusal of an expired ID by a leader of release 0.3.0.
func ParseClusterTime(message string) (clusterTime time.Time, isFound bool) {
	_, text, _ := strings.Cut(message, clusterTimeLabel)
	text, _, _ = strings.Cut(text, ";")
	clusterTime, err := time.Parse(time.RFC3339Nano, text)
	return clusterTime, err == nil
}
