package logstore

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/raftlog/wal"
)

// recordKind is stored in the WAL. Its values never change.
type recordKind byte

const (
	kindStoreImage      recordKind = 1  // data: StoreImage
	kindStoreMetadata   recordKind = 2  // data: StoreMetadata
	kindCreateGroup     recordKind = 3  // data: GroupImage
	kindDeleteGroup     recordKind = 4  // no data
	kindGroupMetadata   recordKind = 5  // data: the metadata
	kindHardState       recordKind = 6  // no data; index holds the vote
	kindEntry           recordKind = 7  // data: the entry's data
	kindEntryCopy       recordKind = 8  // like kindEntry, but only changes the entry's location
	kindCheckpoint      recordKind = 9  // data: raftpb.Snapshot
	kindInstallSnapshot recordKind = 10 // data: raftpb.Snapshot
	kindArchive         recordKind = 11 // no data; the entries up to index are in archive files
)

// label is the part of a record that stays readable when its data is damaged. Every record of a group
// carries the group's commit index.
type label struct {
	kind                 recordKind
	entryType            byte
	groupID, incarnation uint64
	index, term, commit  uint64
}

func (l label) encode() (encoded wal.Label) {
	encoded[0], encoded[1] = byte(l.kind), l.entryType
	binary.LittleEndian.PutUint64(encoded[8:], l.groupID)
	binary.LittleEndian.PutUint64(encoded[16:], l.incarnation)
	binary.LittleEndian.PutUint64(encoded[24:], l.index)
	binary.LittleEndian.PutUint64(encoded[32:], l.term)
	binary.LittleEndian.PutUint64(encoded[40:], l.commit)
	return encoded
}

func decodeLabel(encoded *wal.Label) label {
	return label{
		kind:        recordKind(encoded[0]),
		entryType:   encoded[1],
		groupID:     binary.LittleEndian.Uint64(encoded[8:]),
		incarnation: binary.LittleEndian.Uint64(encoded[16:]),
		index:       binary.LittleEndian.Uint64(encoded[24:]),
		term:        binary.LittleEndian.Uint64(encoded[32:]),
		commit:      binary.LittleEndian.Uint64(encoded[40:]),
	}
}

func (l label) holdsEntry() bool { return l.kind == kindEntry || l.kind == kindEntryCopy }
