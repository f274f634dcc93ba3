package wal

import (
	"encoding/binary"
	"errors"
	"math"
	"strings"
	"testing"
)

func TestReadRefusesLengthBeyondFile(t *testing.T) {
	image := newLogImage(t)
	image.recoverContent(t, image.content, 0, func(log *Log, _ *Recovery) {
		_, err := log.Read([]Location{{SegmentNumber: 1, DataLength: math.MaxUint32}})
		if !errors.Is(err, ErrCorrupt) || !strings.Contains(err.Error(), "beyond the file size") {
			t.Fatalf("Read returned the error %v, expected a refusal of the length", err)
		}
	})
}

// FuzzRecovery cannot produce a valid header checksum. This target gives recovery arbitrary header fields.
func FuzzRecordHeader(f *testing.F) {
	f.Add(false, uint8(12), []byte{0xff, 0xff, 0xff, 0xff})
	f.Add(true, uint8(32), []byte{9})
	f.Fuzz(func(t *testing.T, isLastBatch bool, fieldOffset uint8, fields []byte) {
		image, offset := newLogImage(t), int64(0)
		if isLastBatch {
			offset = lastBatchOffset
		}
		encoded := image.content[offset:][:HeaderSize]
		copy(encoded[fieldOffset%HeaderSize:], fields)
		binary.LittleEndian.PutUint64(encoded, computeHeaderChecksum([HeaderSize]byte(encoded), image.salt, offset))
		header, isValid := decodeHeader(encoded, image.salt, offset)
		canonical := header.encode(image.salt)
		if decoded, _ := decodeHeader(canonical[:], image.salt, offset); !isValid || decoded != header {
			t.Fatalf("header %+v (valid: %t) was encoded and decoded as %+v", header, isValid, decoded)
		}
		image.recoverContent(t, image.content, 0, func(log *Log, recovery *Recovery) {
			for _, recovered := range recovery.Headers {
				if _, err := log.Read([]Location{recovered.Location}); recovered.IsDamaged != (err != nil) {
					t.Fatalf("Read of the recovered record %+v returned the error %v", recovered, err)
				}
			}
		})
	})
}
