package exporter

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"time"

	"go.etcd.io/bbolt"
	bolterrors "go.etcd.io/bbolt/errors"

	"github.com/qcommit/qcommit/internal/keyspace"
)

// lockTimeout lets a killed predecessor release the file.
const lockTimeout = time.Second

var stateBucket, sessionBucket, stateKey = []byte("state"), []byte("sessions"), []byte("state")

// sessionSet is the file with the IDs of the sessions that a feed's consumer may have. A key is the first byte of
// the session hash and then the ID, so the IDs of a partition are in few sorted ranges.
type sessionSet struct {
	database *bbolt.DB
	state    sessionSetState
	// isPrefixVerified is cleared before each poll.
	isPrefixVerified [hashPrefixCount]bool
}

type sessionSetState struct {
	FormatVersion int    `json:"format_version"`
	FeedID        string `json:"feed_id"`
	// LastBatch is the highest batch number that may have been used.
	LastBatch int64 `json:"last_batch"`
	// SavedBatch is the last batch that a saved cursor is known to cover. The feed does not repeat its changes.
	SavedBatch int64 `json:"saved_batch,omitempty"`
	// SavedRanges holds the first and last number of each of the newest sequences of saved batches, oldest first. A
	// crash or an error leaves a number between them, whose changes a later batch repeats.
	SavedRanges [][2]int64 `json:"saved_ranges,omitempty"`
	// SavingBatch is 0, or the batch that the cursor with LastRevision covers.
	SavingBatch int64 `json:"saving_batch,omitempty"`
	// CursorIdentity is set only by release 0.4.0, after it has saved a cursor.
	CursorIdentity string `json:"cursor_identity,omitempty"`
	// ClosedBatch is the last batch of which the set is known to have all sessions.
	ClosedBatch int64 `json:"closed_batch,omitempty"`
	// The set has the sessions of every cursor with a revision in [FirstRevision, LastRevision].
	FirstRevision uint64 `json:"first_revision"`
	LastRevision  uint64 `json:"last_revision"`
	// Checksums holds computePrefixChecksum of each hash prefix, because bbolt has no checksums of its data.
	Checksums []uint64 `json:"checksums"`
}

// openDatabase first checks the size of an existing file, because bbolt gets SIGBUS when it opens a truncated one
// for writing.
func openDatabase(path string) (*bbolt.DB, error) {
	if info, err := os.Stat(path); err == nil && info.Size() > 0 {
		database, err := bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout, ReadOnly: true})
		if err != nil {
			return nil, err
		}
		err = database.View(func(transaction *bbolt.Tx) error {
			info, err := os.Stat(path) // The file can have grown before it was locked.
			if err == nil && info.Size() < transaction.Size() {
				return fmt.Errorf("it has %d bytes, expected at least %d", info.Size(), transaction.Size())
			}
			return err
		})
		if err := errors.Join(err, database.Close()); err != nil {
			return nil, err
		}
	}
	return bbolt.Open(path, 0o600, &bbolt.Options{Timeout: lockTimeout})
}

// openSessionSet creates the file if necessary, and locks it.
func openSessionSet(path string) (*sessionSet, error) {
	var database *bbolt.DB
	err := catchDamage(func() (err error) {
		database, err = openDatabase(path)
		return err
	})
	if errors.Is(err, bolterrors.ErrTimeout) {
		return nil, fmt.Errorf("another export is using %q; each consumer needs its own cursor file", path)
	} else if _, isPathError := errors.AsType[*fs.PathError](err); isPathError {
		return nil, err
	} else if err != nil {
		return nil, fmt.Errorf("open %q: %w; %s", path, err, restartAdvice)
	}
	set := &sessionSet{database: database}
	set.state = sessionSetState{FormatVersion: feedFormatVersion, FeedID: rand.Text()}
	err = set.runTransaction(database.View, func(transaction *bbolt.Tx) error {
		bucket := transaction.Bucket(stateBucket)
		if bucket != nil && json.Unmarshal(bucket.Get(stateKey), &set.state) != nil {
			return errDamagedSet
		}
		set.state.upgradeBatches()
		return set.addMissingChecksums(transaction)
	})
	if err == nil {
		err = checkFormatVersion(set.state.FormatVersion)
	}
	if err == nil {
		err = set.writeUpdate(nil, nil)
	}
	if err != nil {
		return nil, errors.Join(fmt.Errorf("open %q: %w", path, err), database.Close())
	}
	return set, nil
}

func getHashPrefix[Hash ~uint64](hash Hash) byte { return byte(hash >> 56) }

func encodeSessionKey(sessionID string) []byte {
	return append([]byte{getHashPrefix(keyspace.HashSessionID(sessionID))}, sessionID...)
}

// writeUpdate stores s.state and the changes of the set atomically and durably.
func (s *sessionSet) writeUpdate(addedKeys [][]byte, removedIDs map[string]bool) error {
	updated := s.state
	updated.Checksums = slices.Clone(updated.Checksums)
	err := s.runTransaction(s.database.Update, func(transaction *bbolt.Tx) error {
		states, statesError := transaction.CreateBucketIfNotExists(stateBucket)
		sessions, sessionsError := transaction.CreateBucketIfNotExists(sessionBucket)
		if err := errors.Join(statesError, sessionsError); err != nil {
			return err
		}
		for _, key := range addedKeys {
			updated.Checksums[key[0]] += getKeyChecksum(key)
			if err := sessions.Put(key, []byte{}); err != nil {
				return err
			}
		}
		for sessionID := range removedIDs {
			key := encodeSessionKey(sessionID)
			if sessions.Get(key) != nil {
				updated.Checksums[key[0]] -= getKeyChecksum(key)
			}
			if err := sessions.Delete(key); err != nil {
				return err
			}
		}
		state, _ := json.Marshal(updated) // Every field can be encoded.
		return states.Put(stateKey, state)
	})
	if err == nil {
		s.state = updated
	}
	return err
}

func (s *sessionSet) addSessions(sessionIDs []string) error {
	var newKeys [][]byte
	err := s.runTransaction(s.database.View, func(transaction *bbolt.Tx) error {
		sessions := transaction.Bucket(sessionBucket)
		for _, sessionID := range sessionIDs {
			if key := encodeSessionKey(sessionID); sessions.Get(key) == nil {
				newKeys = append(newKeys, key)
			}
		}
		return nil
	})
	if err != nil || len(newKeys) == 0 {
		return err
	}
	// A transaction splits no page before its commit, so unsorted insertions would take quadratic time.
	slices.SortFunc(newKeys, bytes.Compare)
	return s.writeUpdate(slices.CompactFunc(newKeys, bytes.Equal), nil)
}

// ListSessions implements bucket.ChangeSink.
func (s *sessionSet) ListSessions(hashRange keyspace.Range, afterID, lastID string) (sessionIDs []string, err error) {
	err = s.runTransaction(s.database.View, func(transaction *bbolt.Tx) error {
		cursor := transaction.Bucket(sessionBucket).Cursor()
		for prefix := int(getHashPrefix(hashRange.First)); prefix <= int(getHashPrefix(hashRange.Last)); prefix++ {
			if err := s.verifyPrefix(cursor.Bucket(), byte(prefix)); err != nil {
				return err
			}
			key, _ := cursor.Seek(append([]byte{byte(prefix)}, afterID+"\x00"...))
			for ; key != nil && key[0] == byte(prefix); key, _ = cursor.Next() {
				if lastID != "" && string(key[1:]) > lastID {
					break
				}
				hash := keyspace.HashSessionIDBytes(key[1:])
				if getHashPrefix(hash) != key[0] {
					return errDamagedSet
				}
				if hashRange.ContainsSession(hash) {
					sessionIDs = append(sessionIDs, string(key[1:]))
				}
			}
		}
		return nil
	})
	return sessionIDs, err
}
