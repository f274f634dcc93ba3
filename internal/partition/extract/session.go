package extract

import (
	"cmp"
	"strings"

	"github.com/qcommit/qcommit/internal/api/payload"
	"github.com/qcommit/qcommit/internal/partition/logentry"
	"github.com/qcommit/qcommit/internal/session"
	"github.com/qcommit/qcommit/internal/storage/format"
	"github.com/qcommit/qcommit/internal/storage/spillindex"
)

// Session holds a session's writes after the checkpoint.
type Session struct {
	ID string
	// Head follows the last write.
	Head format.Head

	log   replicaSet
	start logStart
	// writes is oldest first, and not empty.
	writes []write
	// firstLiveWrite is the oldest write that no delete follows, or the zero value.
	firstLiveWrite headID
	// hasPreviousHead is true if the session is known to have existed before the first of writes.
	hasPreviousHead bool
	// firstDeleteVersion is the version of the oldest delete among writes, or 0.
	firstDeleteVersion uint64
	// commits have the bounds of their remaining messages.
	commits []spillindex.Commit
	// readSnapshotCommits is nil, or reads the messages that precede commits, which end at snapshotEndIndex.
	readSnapshotCommits func(emit func(format.Commit) error) error
	snapshotEndIndex    uint64
}

// logStart is the state that precedes the writes of an extraction.
type logStart struct {
	checkpoint *format.Manifest
	// reachesBucket is true if the writes also include those of checkpoint that the bucket lacks.
	reachesBucket bool
}

// write is the head after a write. The write has replaced the messages from startIndex on.
type write struct {
	format.Head
	startIndex uint64
	// hasRemoval is true if the write deleted the session or removed messages or metadata.
	hasRemoval bool
}

// headID includes the time, because a log from an old disk can reuse the versions of flushed writes.
type headID struct {
	version    uint64
	updateTime int64
}

func getHeadID(head format.Head) headID { return headID{head.Version, head.UpdateTime} }

// getKeptEndIndex returns the index from which writes replace the session's older messages. writes is not empty.
func getKeptEndIndex(writes []write) uint64 {
	endIndex := writes[0].startIndex
	for _, w := range writes {
		endIndex = min(endIndex, w.startIndex)
	}
	return endIndex
}

// keepsOlderMessages reports whether the session ends with a message that precedes its writes.
func (s *Session) keepsOlderMessages() bool { return getKeptEndIndex(s.writes) > s.Head.FirstIndex }

// requiresPreviousHead reports whether r cannot be a session's creation, whose only possible removal is a trim
// of its own messages.
func requiresPreviousHead(r *session.Record) bool {
	return r.Head.RewriteVersion < r.Head.Version || r.Head.NextIndex > uint64(r.MessageCount) ||
		r.Flags&session.RemovesMetadata != 0 || r.Flags&session.HasRemoval != 0 && r.Head.FirstIndex == 0
}

// addRecord treats a delete, whose head has no messages, as a truncation from index 0.
func (s *Session) addRecord(entryIndex uint64, r *session.Record) {
	firstIndex := r.Head.NextIndex - uint64(r.MessageCount)
	if len(s.writes) == 0 {
		s.hasPreviousHead = requiresPreviousHead(r)
	}
	// The indexes also show a removal in an entry that is damaged in every log.
	hasRemoval := r.Flags&session.HasRemoval != 0 ||
		len(s.writes) > 0 && (firstIndex < s.Head.NextIndex || r.Head.FirstIndex != s.Head.FirstIndex)
	metadata := s.Head.Metadata
	if r.Flags&(session.HasMetadata|session.IsDelete) != 0 {
		metadata = r.Metadata
	}
	s.Head = r.Head.WithStrings(metadata, format.Extensions(strings.Clone(string(r.Extensions))))
	s.writes = append(s.writes, write{Head: s.Head, startIndex: firstIndex, hasRemoval: hasRemoval})
	if r.Flags&session.IsDelete != 0 {
		s.firstLiveWrite, s.firstDeleteVersion = headID{}, cmp.Or(s.firstDeleteVersion, r.Head.Version)
	} else if s.firstLiveWrite.version == 0 {
		s.firstLiveWrite = getHeadID(s.Head)
	}
	s.snapshotEndIndex = min(s.snapshotEndIndex, firstIndex)
	for len(s.commits) > 0 && s.commits[len(s.commits)-1].NextIndex > firstIndex {
		if last := &s.commits[len(s.commits)-1]; last.FirstIndex < firstIndex {
			last.NextIndex = firstIndex
		} else {
			s.commits = s.commits[:len(s.commits)-1]
		}
	}
	if r.MessageCount == 0 {
		return
	}
	s.commits = append(s.commits, spillindex.Commit{
		Version: r.Head.Version, FirstIndex: firstIndex, NextIndex: r.Head.NextIndex, CommitTime: r.GetCommitTime(),
		EntryIndex: entryIndex, PayloadOffset: uint32(r.PayloadOffset), PayloadSize: uint32(len(r.Payload)),
		IsFragmented: r.Flags&session.IsFragmented != 0,
	})
}

// ReadCommits passes the live messages of the writes to emit, without the session's state.
func (s *Session) ReadCommits(emit func(format.Commit) error) error {
	emitLiveMessages := func(commit format.Commit) error {
		if commit.FirstIndex < s.Head.FirstIndex {
			messages, err := commit.DecodeMessages()
			if err != nil {
				return err
			}
			messages = messages[s.Head.FirstIndex-commit.FirstIndex:]
			commit.FirstIndex, commit.MessageCount = s.Head.FirstIndex, uint32(len(messages))
			commit.Payload = payload.Append(nil, messages)
		}
		return emit(commit)
	}
	if err := s.visitSnapshotCommits(emitLiveMessages); err != nil {
		return err
	}
	payloads := logentry.PayloadReader{Log: s.log}
	for _, located := range s.commits {
		if located.NextIndex <= s.Head.FirstIndex {
			continue
		}
		data, err := payloads.ReadPayload(
			located.EntryIndex, located.PayloadOffset, located.PayloadSize, located.IsFragmented)
		if err != nil {
			return err
		}
		commit := format.Commit{
			Version: located.Version, FirstIndex: located.FirstIndex, CommitTime: located.CommitTime,
			MessageCount: uint32(located.NextIndex - located.FirstIndex), Payload: data,
		}
		if err := emitLiveMessages(commit); err != nil {
			return err
		}
	}
	return nil
}
