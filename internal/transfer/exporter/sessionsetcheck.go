package exporter

import (
	"bytes"
	"errors"
	"fmt"
	"runtime/debug"

	"github.com/cespare/xxhash/v2"
	"go.etcd.io/bbolt"
)

const hashPrefixCount = 256

var errDamagedSet = errors.New("it is damaged")

// catchDamage returns errDamagedSet if accessDatabase panics or faults, as bbolt does for an invalid page.
func catchDamage(accessDatabase func() error) (err error) {
	defer debug.SetPanicOnFault(debug.SetPanicOnFault(true))
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%w (%v)", errDamagedSet, cause)
		}
	}()
	return accessDatabase()
}

// runTransaction calls the database's View or Update, and adds the path and advice to damage.
func (s *sessionSet) runTransaction(method func(func(*bbolt.Tx) error) error, action func(*bbolt.Tx) error) error {
	err := catchDamage(func() error { return method(action) })
	if errors.Is(err, errDamagedSet) {
		return fmt.Errorf("%q: %w; %s", s.database.Path(), err, restartAdvice)
	}
	return err
}

// computePrefixChecksum returns the sum of the hashes of the keys with prefix. Each must be in order and reachable by
// a search.
func computePrefixChecksum(sessions *bbolt.Bucket, prefix byte) (checksum uint64, _ error) {
	var previousKey []byte
	cursor := sessions.Cursor()
	for key, _ := cursor.Seek([]byte{prefix}); key != nil && key[0] == prefix; key, _ = cursor.Next() {
		if bytes.Compare(previousKey, key) >= 0 || sessions.Get(key) == nil {
			return 0, errDamagedSet
		}
		checksum, previousKey = checksum+getKeyChecksum(key), key
	}
	return checksum, nil
}

// verifyPrefix reads the keys with prefix, unless isPrefixVerified has it.
func (s *sessionSet) verifyPrefix(sessions *bbolt.Bucket, prefix byte) error {
	if s.isPrefixVerified[prefix] {
		return nil
	}
	if checksum, err := computePrefixChecksum(sessions, prefix); err != nil || checksum != s.state.Checksums[prefix] {
		return errDamagedSet
	}
	s.isPrefixVerified[prefix] = true
	return nil
}

// addMissingChecksums upgrades the state of a new file, or of one that release 0.3.0 has written.
func (s *sessionSet) addMissingChecksums(transaction *bbolt.Tx) (err error) {
	if len(s.state.Checksums) == hashPrefixCount {
		return nil
	}
	s.state.Checksums = make([]uint64, hashPrefixCount)
	sessions := transaction.Bucket(sessionBucket)
	for prefix := 0; prefix < hashPrefixCount && sessions != nil && err == nil; prefix++ {
		s.state.Checksums[prefix], err = computePrefixChecksum(sessions, byte(prefix))
	}
	return err
}

func getKeyChecksum(key []byte) uint64 { return xxhash.Sum64(key) }
