package format

import (
	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/keyspace"
)

// DecodeMessages returns the valid messages of commit.
func (c Commit) DecodeMessages() ([][]byte, error) {
	messages, err := payload.Decode(c.Payload)
	if err != nil || len(messages) < int(c.MessageCount) {
		return nil, newCorruptionError("version %d has %d messages, expected %d: %v",
			c.Version, len(messages), c.MessageCount, err)
	}
	return messages[:c.MessageCount], nil
}

// SlicePayload returns an uncompressed payload with the messages at the offsets [start, end) of commit.
func (c Commit) SlicePayload(start, end int) ([]byte, error) {
	sliced, err := payload.SliceMessages(c.Payload, start, end)
	if err != nil {
		return nil, newCorruptionError("version %d: %v", c.Version, err)
	}
	return sliced, nil
}

// CutCommit returns commit with a new payload that holds only its valid messages from trimIndex on.
func CutCommit(commit Commit, trimIndex uint64) (Commit, error) {
	messages, err := commit.DecodeMessages()
	if err != nil {
		return Commit{}, err
	}
	if trimIndex > commit.FirstIndex {
		messages, commit.FirstIndex = messages[trimIndex-commit.FirstIndex:], trimIndex
	}
	commit.MessageCount, commit.Payload = uint32(len(messages)), payload.Append(nil, messages)
	return commit, nil
}

// DecodeLiveCommits is DecodeExtent with the removed messages cut out of the payloads. Only the first
// and the last commit can be encoded again.
func DecodeLiveCommits(
	commits []Commit, data []byte, extent Extent, sessionHash keyspace.SessionHash, trimIndex uint64,
) ([]Commit, error) {
	start := len(commits)
	commits, err := DecodeExtent(commits, data, extent, uint64(sessionHash), trimIndex)
	for index := start; index < len(commits) && extent.HasRemovedMessages && err == nil; index++ {
		if commits[index].FirstIndex < trimIndex || index == len(commits)-1 {
			commits[index], err = CutCommit(commits[index], trimIndex)
		}
	}
	return commits, err
}
