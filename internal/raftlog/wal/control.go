package wal

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/crc32"
	"io"
	"io/fs"

	"github.com/qcommit/qcommit/internal/platform/disk"
)

const (
	formatVersion = 1
	// externalFilesVersion is formatVersion while the records refer to other files, which an older binary would
	// take for damage.
	externalFilesVersion = 2
	controlPath          = directoryName + "/control"
	controlMagic         = "QWAL"
	controlSlotCount     = 2
)

// controlState is the content of one slot of the control file.
type controlState struct {
	version uint32
	salt    uint64
	// syncedSequence proves that the newest records were synced, which no later record can.
	syncedSequence uint64
}

func (s controlState) encode() []byte {
	block := disk.NewAlignedBuffer(disk.BlockSize)
	copy(block, controlMagic)
	binary.LittleEndian.PutUint32(block[4:], s.version)
	binary.LittleEndian.PutUint64(block[8:], s.salt)
	binary.LittleEndian.PutUint64(block[16:], s.syncedSequence)
	binary.LittleEndian.PutUint32(block[24:], crc32.Checksum(block[:24], castagnoliTable))
	return block
}

func decodeControlState(block []byte) (controlState, bool) {
	if string(block[:4]) != controlMagic ||
		binary.LittleEndian.Uint32(block[24:]) != crc32.Checksum(block[:24], castagnoliTable) {
		return controlState{}, false
	}
	return controlState{
		version:        binary.LittleEndian.Uint32(block[4:]),
		salt:           binary.LittleEndian.Uint64(block[8:]),
		syncedSequence: binary.LittleEndian.Uint64(block[16:]),
	}, true
}

// controlFile overwrites its slots alternately, so an update needs no free space and cannot tear
// the newest state.
type controlFile struct {
	file      disk.File
	state     controlState
	slotIndex int // the slot that holds state
}

func createControlFile(filesystem disk.FS, salt uint64) error {
	block := controlState{version: formatVersion, salt: salt}.encode()
	return disk.WriteFileAtomically(filesystem, controlPath, bytes.Repeat(block, controlSlotCount))
}

func openControlFile(filesystem disk.FS) (*controlFile, error) {
	file, err := filesystem.Open(controlPath, disk.Direct)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%w: segments exist, but %s does not", ErrCorrupt, controlPath)
	}
	if err != nil {
		return nil, err
	}
	control := &controlFile{file: file, slotIndex: -1}
	if err := control.loadState(); err != nil {
		file.Close()
		return nil, err
	}
	return control, nil
}

// ProbeReads reads one block of the log in filesystem from the device, not from the page cache.
func ProbeReads(filesystem disk.FS) error {
	file, err := filesystem.Open(controlPath, disk.Direct)
	if err != nil {
		return err
	}
	defer file.Close()
	_, err = file.ReadAt(disk.NewAlignedBuffer(disk.BlockSize), 0)
	return err
}

func (c *controlFile) loadState() error {
	if err := c.file.Sync(); err != nil {
		return err
	}
	blocks := disk.NewAlignedBuffer(controlSlotCount * disk.BlockSize)
	if _, err := c.file.ReadAt(blocks, 0); err != nil && !errors.Is(err, io.EOF) {
		return err
	}
	for slotIndex := range controlSlotCount {
		state, isValid := decodeControlState(blocks[slotIndex*disk.BlockSize:])
		if isValid && state.syncedSequence >= c.state.syncedSequence {
			c.state, c.slotIndex = state, slotIndex
		}
	}
	if c.slotIndex < 0 {
		return fmt.Errorf("%w: no slot of %s has a valid checksum", ErrCorrupt, controlPath)
	}
	if c.state.version != formatVersion && c.state.version != externalFilesVersion {
		return fmt.Errorf("%s has format version %d, expected %d or %d",
			controlPath, c.state.version, formatVersion, externalFilesVersion)
	}
	return nil
}

func (c *controlFile) storeSyncedSequence(sequence uint64) error {
	if sequence <= c.state.syncedSequence {
		return nil
	}
	state := c.state
	state.syncedSequence = sequence
	return c.storeState(state)
}

// SetExternalFiles stores whether the records may refer to files outside the log. It waits for the disk.
func (l *Log) SetExternalFiles(hasFiles bool) error {
	return l.updateControlFile(func() error {
		state := l.control.state
		state.version = formatVersion
		if hasFiles {
			state.version = externalFilesVersion
		}
		// Both slots get the version, because either can count while their sequences are equal.
		if err := l.control.storeState(state); err != nil {
			return err
		}
		return l.control.storeState(state)
	})
}

func (l *Log) updateControlFile(update func() error) error {
	_ = l.controlLock.Acquire(context.Background(), 1) // the context is never canceled
	defer l.controlLock.Release(1)
	return update()
}

func (c *controlFile) storeState(state controlState) error {
	slotIndex := (c.slotIndex + 1) % controlSlotCount
	if _, err := c.file.WriteAt(state.encode(), int64(slotIndex)*disk.BlockSize); err != nil {
		return err
	}
	if err := c.file.Sync(); err != nil {
		return err
	}
	c.state, c.slotIndex = state, slotIndex
	return nil
}
