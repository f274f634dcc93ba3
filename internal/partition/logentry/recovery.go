package logentry

import "encoding/binary"

const recoveryBodySize = 16

// EncodeRecovery returns a Recovery entry with the arguments of format.StartGeneration.
func EncodeRecovery(generation, random uint64) []byte {
	data := binary.LittleEndian.AppendUint64([]byte{RecoveryVersion, byte(Recovery)}, generation)
	return binary.LittleEndian.AppendUint64(data, random)
}

// DecodeRecovery reads the body of a Recovery entry.
func DecodeRecovery(body []byte) (generation, random uint64, err error) {
	if len(body) < recoveryBodySize {
		return 0, 0, errTruncatedEntry
	}
	return binary.LittleEndian.Uint64(body), binary.LittleEndian.Uint64(body[8:]), nil
}
