package logentry

import (
	"encoding/binary"
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	rpb "github.com/qcommit/qcommit/internal/gen/replicationpb"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
)

// Effect is what one entry does to a partition.
type Effect struct {
	Kind Kind
	// Manifest is nil unless the entry changes the manifest.
	Manifest *format.Manifest
	// Rejection is the reason for which an Edit changes nothing.
	Rejection error
	// RightHalf is nil unless the entry makes this partition create another one, with RightMembers.
	RightHalf    *format.Manifest
	RightMembers []*rpb.Member
	// PublishedIndex is the log index of the manifest that a Published entry announces.
	PublishedIndex uint64
}

// Interpret returns the effect of the entry at index on the partition groupID, whose last manifest is manifest. It is
// the only interpreter of entries. It changes none of its arguments, so it also serves uncommitted entries.
func Interpret(groupID uint64, manifest *format.Manifest, index uint64, data []byte) (effect Effect, err error) {
	if effect.Kind, err = DecodeKind(data); err != nil {
		return effect, err
	}
	switch body := data[HeaderSize:]; effect.Kind {
	case Writes, Fragment, Seal:
	case Published:
		effect.PublishedIndex, _ = binary.Uvarint(body)
	case Edit, Split, Recovery:
		// A checkpoint is at a seal, so its manifest already has some of the later entries.
		if index > manifest.LogIndex {
			err = effect.changeManifest(groupID, manifest, index, body)
		}
	default:
		err = fmt.Errorf("unknown entry kind %d", effect.Kind)
	}
	return effect, err
}

func (e *Effect) changeManifest(groupID uint64, manifest *format.Manifest, index uint64, body []byte) error {
	switch e.Kind {
	case Edit:
		edit := &formatpb.Edit{}
		if err := edit.UnmarshalVT(body); err != nil {
			return err
		}
		if e.Manifest, e.Rejection = format.ApplyEdit(manifest, edit, index); e.Rejection != nil {
			e.Manifest = nil
		}
	case Split:
		// The right half's group starts as a copy of the log, so it interprets the same entry and takes its own half.
		left, right := format.SplitManifest(manifest, index)
		if groupID >= right.FirstHash {
			e.Manifest = right
			return nil
		}
		membership := &rpb.Membership{}
		if err := membership.UnmarshalVT(body); err != nil {
			return err
		}
		e.Manifest, e.RightHalf, e.RightMembers = left, right, membership.Members
	case Recovery:
		generation, random, err := DecodeRecovery(body)
		if err != nil {
			return err
		}
		e.Manifest = format.StartGeneration(manifest, generation, random, index)
	}
	return nil
}

// HasData is false for the entries that only raft interprets.
func HasData(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.GetData()) > 0
}

// ReadRecords returns a reader of the records of any entry. Only a Writes entry has some.
func ReadRecords(entry *raftpb.Entry) session.RecordReader {
	if !HasData(entry) {
		return session.RecordReader{}
	}
	if kind, err := DecodeKind(entry.GetData()); kind != Writes {
		return session.RecordReader{Err: err}
	}
	return NewRecordReader(entry.GetData())
}
