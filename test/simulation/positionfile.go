package simulation

import "bytes"

// positionFile is a replication.PositionFile in the memory of a machine.
type positionFile struct{ content []byte }

func (f *positionFile) ReadAt(buffer []byte, offset int64) (int, error) {
	return bytes.NewReader(f.content).ReadAt(buffer, offset)
}

func (f *positionFile) WriteAt(data []byte, offset int64) (int, error) {
	f.content = append(f.content[:offset], data...)
	return len(data), nil
}
