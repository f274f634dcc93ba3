package spillindex

import (
	"encoding/binary"
	"fmt"

	"github.com/qcommit/qcommit/internal/storage/format"
)

// commitKeySize is that of a key among a table's commits: the position of the session among the table's
// sessions, and the NextIndex of the value's last commit. Both are big-endian.
const commitKeySize = 4 + 8

// Commit locates the live messages [FirstIndex, NextIndex) in the log.
type Commit struct {
	Version, FirstIndex, NextIndex uint64
	CommitTime                     int64
	EntryIndex                     uint64
	PayloadOffset, PayloadSize     uint32
	IsFragmented                   bool
}

// Session is the state of a session after its last write in a table.
type Session struct {
	Head format.Head
	// EntryIndex is the log index of that write.
	EntryIndex uint64
	// HasRemoval is true if any write in the table deleted the session or removed messages.
	HasRemoval bool
}

// storedSession is a value among a table's sessions. The table's commits hold the messages
// [lowIndex, Head.NextIndex).
type storedSession struct {
	Session
	position uint32
	lowIndex uint64
}

func appendCommitKey(destination []byte, position uint32, nextIndex uint64) []byte {
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint32(destination, position), nextIndex)
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

// decodeUvarints fills values, and returns the rest of data.
func decodeUvarints(data []byte, values []uint64) ([]byte, error) {
	for index := range values {
		value, size := binary.Uvarint(data)
		if size <= 0 {
			return nil, fmt.Errorf("%w: a spill value has %d fields, expected %d",
				format.ErrCorrupt, index, len(values))
		}
		values[index], data = value, data[size:]
	}
	return data, nil
}

// packFlag stores flag in the lowest bit.
func packFlag(value uint64, flag bool) uint64 {
	if flag {
		return value<<1 | 1
	}
	return value << 1
}

func appendSession(destination []byte, s storedSession) []byte {
	destination = appendUvarints(destination, packFlag(uint64(s.position), s.HasRemoval), s.EntryIndex, s.lowIndex)
	return format.AppendSessionEntry(destination, s.Head, nil)
}

func decodeSession(value []byte) (storedSession, error) {
	var fields [3]uint64
	rest, err := decodeUvarints(value, fields[:])
	if err != nil {
		return storedSession{}, err
	}
	head, err := format.DecodeHead(rest)
	session := Session{Head: head, EntryIndex: fields[1], HasRemoval: fields[0]&1 != 0}
	return storedSession{session, uint32(fields[0] >> 1), fields[2]}, err
}

// appendCommit encodes c as its difference from previous, which is zero for the first commit of a value.
func appendCommit(destination []byte, c, previous Commit) []byte {
	return appendUvarints(destination,
		c.Version-previous.Version, c.FirstIndex-previous.NextIndex, c.NextIndex-c.FirstIndex,
		uint64(c.CommitTime-previous.CommitTime), c.EntryIndex-previous.EntryIndex,
		uint64(c.PayloadOffset), packFlag(uint64(c.PayloadSize), c.IsFragmented))
}

// decodeCommit replaces c by the commit that follows it, and returns the rest of data.
func decodeCommit(data []byte, c *Commit) ([]byte, error) {
	var fields [7]uint64
	rest, err := decodeUvarints(data, fields[:])
	firstIndex := c.NextIndex + fields[1]
	*c = Commit{
		Version: c.Version + fields[0], FirstIndex: firstIndex, NextIndex: firstIndex + fields[2],
		CommitTime: c.CommitTime + int64(fields[3]), EntryIndex: c.EntryIndex + fields[4],
		PayloadOffset: uint32(fields[5]), PayloadSize: uint32(fields[6] >> 1), IsFragmented: fields[6]&1 != 0,
	}
	return rest, err
}
