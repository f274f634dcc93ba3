package format

import (
	"encoding/binary"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
)

// The index file of a flush ends with its manifest edit, the edit's length in 4 bytes, and trailerMagic. A restore can
// therefore apply a flush that no manifest names. The edit omits its references to that file.
const (
	trailerMagic      = "QCFLUSH1"
	trailerSuffixSize = int64(4 + len(trailerMagic))
	maxTrailerSize    = 4096
)

// uncommittedMarker starts with an invalid field length, at which ScanSessionHeads ends, also that of release 0.3.
const uncommittedMarker = "\xff\xff\xff\xff\xffUNCOMMITTED"

// WriteUncommittedMarker must be the first write to file, which then gets no trailer. Only a manifest that names such
// a file proves that its writes were committed, so the search for unpublished changes finds none in it.
func WriteUncommittedMarker(file *FileWriter) { file.write([]byte(uncommittedMarker)) }

// WriteFlushTrailer must be the last write to file.
func WriteFlushTrailer(file *FileWriter, edit *formatpb.Edit) {
	data, _ := edit.MarshalVT() // It fails only for field types that the schema lacks.
	file.write(append(binary.LittleEndian.AppendUint32(data, uint32(len(data))), trailerMagic...))
}

// ReadFlushTrailer returns the edit that adds the run of file to a manifest, or nil if file has no trailer.
func ReadFlushTrailer(reader ContentReader, file *formatpb.IndexFile) (*formatpb.Edit, error) {
	end := file.Size - trailerSuffixSize
	if end < HeaderSize {
		return nil, nil
	}
	suffix := make([]byte, trailerSuffixSize)
	err := reader.ReadContent(suffix, end)
	size := int64(binary.LittleEndian.Uint32(suffix))
	if err != nil || string(suffix[4:]) != trailerMagic || size > min(end, maxTrailerSize) {
		return nil, err
	}
	data, edit := make([]byte, size), &formatpb.Edit{}
	if err := reader.ReadContent(data, end-size); err != nil {
		return nil, err
	}
	if err := edit.UnmarshalVT(data); err != nil || edit.Flush.GetRun() == nil {
		return nil, newCorruptionError("the trailer of %s has no run: %v", GetFileID(file).GetIndexKey(0), err)
	}
	edit.Flush.Run.File = file
	if section := edit.Flush.DedupSection; section != nil && section.File == nil {
		section.File = file
	}
	return edit, nil
}
