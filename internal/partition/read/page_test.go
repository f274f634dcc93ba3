package read

import (
	"bytes"
	"testing"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/storage/format"
)

func TestPagePayloadsOmitRemovedAndUnrequestedMessages(t *testing.T) {
	newCommit := func(firstIndex uint64, validCount uint32, letters string) format.Commit {
		return format.Commit{
			FirstIndex: firstIndex, MessageCount: validCount,
			Payload: payload.Append(nil, bytes.Split([]byte(letters), nil)),
		}
	}
	// X is trimmed, Y is replaced and Z is beyond the limit.
	collected := page{
		commits: []format.Commit{
			newCommit(0, 3, "Xab"), newCommit(3, 1, "cY"), newCommit(4, 2, "de"), newCommit(6, 2, "fZ"),
		},
	}
	payloads, err := collected.getPayloads(1, 7)
	if err != nil {
		t.Fatal(err)
	}
	messages, err := payload.DecodeAll(payloads)
	if joined := string(bytes.Join(messages, nil)); err != nil || joined != "abcdef" {
		t.Fatalf("the payloads hold %q (error %v), expected abcdef", joined, err)
	}
}
