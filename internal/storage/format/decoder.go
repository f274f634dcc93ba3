package format

import "encoding/binary"

// decoder reads varints and byte strings. After the first error it returns zero values.
type decoder struct {
	data []byte
	err  error
}

func (d *decoder) readUvarint() uint64 {
	value, size := binary.Uvarint(d.data)
	if size <= 0 {
		d.fail()
		return 0
	}
	d.data = d.data[size:]
	return value
}

func (d *decoder) readFixed64() uint64 {
	if len(d.data) < 8 {
		d.fail()
		return 0
	}
	value := binary.LittleEndian.Uint64(d.data)
	d.data = d.data[8:]
	return value
}

// readBounded reads a varint of at most limit.
func (d *decoder) readBounded(limit int64) int64 {
	value := d.readUvarint()
	if value > uint64(limit) {
		d.fail()
		return 0
	}
	return int64(value)
}

func (d *decoder) readBytes() []byte {
	size := d.readUvarint()
	if size > uint64(len(d.data)) {
		d.fail()
		return nil
	}
	value := d.data[:size:size]
	d.data = d.data[size:]
	return value
}

func (d *decoder) fail() {
	if d.err == nil {
		d.err = newCorruptionError("invalid field with %d bytes remaining", len(d.data))
	}
	d.data = nil
}

func appendUvarints(destination []byte, values ...uint64) []byte {
	for _, value := range values {
		destination = binary.AppendUvarint(destination, value)
	}
	return destination
}

func appendBytes(destination, value []byte) []byte {
	return append(binary.AppendUvarint(destination, uint64(len(value))), value...)
}
