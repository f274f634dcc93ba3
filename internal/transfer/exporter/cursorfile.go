package exporter

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"

	"github.com/cespare/xxhash/v2"

	"github.com/qcommit/qcommit/internal/platform/disk"
	"github.com/qcommit/qcommit/internal/storage/bucket"
)

const (
	// feedFormatVersion is that of the cursor file and of its session set.
	feedFormatVersion = 1
	sessionSetSuffix  = ".sessions"
	restartAdvice     = "restore the cursor file, its " + sessionSetSuffix + " file and the destination from one " +
		"copy, or start again with a new cursor file and an empty destination"
)

// cursorFile is the content of a feed's cursor file.
type cursorFile struct {
	FormatVersion int `json:"format_version"`
	// FeedID and Revision identify the session sets that are valid for this cursor.
	FeedID   string `json:"feed_id"`
	Revision uint64 `json:"revision"`
	bucket.FeedCursor
	Checksum uint64 `json:"checksum,string"`
}

func checkFormatVersion(version int) error {
	if version > feedFormatVersion {
		return fmt.Errorf("its format version is %d, expected %d; use a newer qcommit", version, feedFormatVersion)
	}
	return nil
}

func (c cursorFile) computeChecksum() uint64 {
	c.Checksum = 0
	data, _ := json.Marshal(c) // Every field can be encoded.
	return xxhash.Sum64(data)
}

func (c *cursorFile) writeFile(path string) error {
	c.Checksum = c.computeChecksum()
	data, _ := json.MarshalIndent(c, "", "  ") // Every field can be encoded.
	return disk.WriteFileAtomically(disk.NewUnlockedFS(filepath.Dir(path)), filepath.Base(path), append(data, '\n'))
}

// readCursorFile returns a cursor with revision 0 if the file does not exist.
func readCursorFile(path, prefix string, shard bucket.Shard) (cursor cursorFile, err error) {
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return cursorFile{FormatVersion: feedFormatVersion, FeedCursor: bucket.NewFeedCursor(prefix, shard)}, nil
	} else if err != nil {
		return cursor, err
	}
	decodingError := json.Unmarshal(bytes.TrimPrefix(data, []byte("\ufeff")), &cursor)
	err = checkFormatVersion(cursor.FormatVersion)
	switch {
	case err != nil:
	case decodingError != nil || cursor.Checksum != cursor.computeChecksum():
		err = fmt.Errorf("it is damaged or is no cursor; %s", restartAdvice)
	case cursor.Prefix != prefix || cursor.Shard.String() != shard.String():
		err = fmt.Errorf("it has the prefix %q and the shard %v, but this export has %q and %v; "+
			"use the same --prefix and --shard, or a new cursor file", cursor.Prefix, cursor.Shard, prefix, shard)
	}
	return cursor, err
}

// openCursor returns the cursor at path with its session set, which the caller closes.
func openCursor(path, prefix string, shard bucket.Shard) (cursorFile, *sessionSet, error) {
	set, err := openSessionSet(path + sessionSetSuffix)
	if err != nil {
		return cursorFile{}, nil, err
	}
	cursor, err := readCursorFile(path, prefix, shard)
	switch state := set.state; {
	case err != nil:
	case cursor.Revision == 0 && state.LastBatch == 0:
		cursor.FeedID = state.FeedID
	case cursor.Revision == 0:
		err = fmt.Errorf("it is missing, but %q exists; %s", path+sessionSetSuffix, restartAdvice)
	case cursor.FeedID != state.FeedID:
		err = fmt.Errorf("%q was missing or belongs to another cursor; %s", path+sessionSetSuffix, restartAdvice)
	case cursor.Revision < state.FirstRevision || cursor.Revision > state.LastRevision:
		err = fmt.Errorf("it has revision %d, but %q has the sessions of revisions %d to %d; %s",
			cursor.Revision, path+sessionSetSuffix, state.FirstRevision, state.LastRevision, restartAdvice)
	}
	if err != nil {
		return cursorFile{}, nil, errors.Join(fmt.Errorf("cursor file %q: %w", path, err), set.database.Close())
	}
	if cursor.Revision == set.state.LastRevision {
		set.state.recordSavedBatch() // A crash can follow the cursor's write.
	}
	return cursor, set, nil
}
