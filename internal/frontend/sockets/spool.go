package sockets

import (
	"crypto/aes"
	"crypto/cipher"
	"crypto/rand"
	"errors"
	"hash/crc32"
	"os"

	"github.com/qcommit/qcommit/internal/admission"
	"github.com/qcommit/qcommit/internal/frontend/capacity"
)

// spool creates the files that hold incomplete request bodies while their clients pause.
type spool struct {
	createFile func() (*os.File, error)
	space      *capacity.Pool
}

// spoolFile is encrypted with a key that exists only in memory, so its disk blocks need no erasure.
type spoolFile struct {
	file                 *os.File
	space                capacity.Grant
	encrypter, decrypter cipher.Stream
	checksum             uint32
}

// openFile returns an empty file for a body of up to size bytes.
func (s *spool) openFile(key admission.Key, size int) (*spoolFile, error) {
	if s.createFile == nil {
		return nil, errors.ErrUnsupported
	}
	secret := make([]byte, 32)
	rand.Read(secret)
	block, err := aes.NewCipher(secret)
	if err != nil {
		return nil, err
	}
	// The minimum cost bounds the descriptors and the transport buffers of spooled bodies.
	const maxFileCount = 256
	space, isAcquired := s.space.TryAcquire(key, max(size, capacity.SpoolCapacity/maxFileCount))
	if !isAcquired {
		return nil, s.space.Refusal
	}
	file, err := s.createFile()
	if err != nil {
		space.Release()
		return nil, err
	}
	counter := make([]byte, aes.BlockSize) // Each key encrypts one stream.
	return &spoolFile{
		file: file, space: space, encrypter: cipher.NewCTR(block, counter), decrypter: cipher.NewCTR(block, counter),
	}, nil
}

// appendData overwrites data with its ciphertext.
func (f *spoolFile) appendData(data []byte) error {
	f.checksum = crc32.Update(f.checksum, crc32.IEEETable, data)
	f.encrypter.XORKeyStream(data, data)
	_, err := f.file.Write(data)
	return err
}

// readContent fills data, whose length is that of all appended data. It is called at most once.
func (f *spoolFile) readContent(data []byte) error {
	if _, err := f.file.ReadAt(data, 0); err != nil {
		return err
	}
	f.decrypter.XORKeyStream(data, data)
	if crc32.ChecksumIEEE(data) != f.checksum {
		return errors.New("the content does not match its checksum")
	}
	return nil
}

func (f *spoolFile) close() {
	f.file.Close()
	f.space.Release()
}
