package server

import (
	"testing"

	"github.com/qcommit/qcommit/internal/api/prefixcursor"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// An EventSource that reconnects sends its first cursor in the URL, and its last one in a header.
func TestHTTPAcceptsPrefixCursorsOfLargestCluster(t *testing.T) {
	// The controller splits a cluster of 1,000 nodes into at most 1,272 partitions.
	const partitionCount, version = 1272, 1 << 62
	var cursor prefixcursor.Cursor
	for index := range uint64(partitionCount) {
		cursor.Positions = append(cursor.Positions, &pb.ChangePosition{
			LastHash: (2048-partitionCount+index+1)<<53 - 1, NextVersion: version, NextDeleteVersion: version + 1000,
		})
	}
	f, _ := startLoggingFixture(t)
	text, authorization := cursor.Format("t/"), "Bearer "+f.tokens["tenant"]
	path := "/v1/watch?prefix=t/&cursor=" + text
	f.request("HEAD", path, nil, "Authorization", authorization, "Last-Event-ID", text).expect(t, 200, "")
}
