package payload

import (
	"encoding/hex"
	"sync"

	"github.com/klauspost/compress/huff0"
)

// staticTableDescription is the Huffman table of codec 4 (RFC 8878, 4.2.1), in hexadecimal. It has a
// code for every byte value, from the byte frequencies of English text and source code in JSON chat
// messages. It is part of the stored format and must never change.
const staticTableDescription = "3710c0d28400cff33ccff33c0f50626493f2fb74bff7bf6f4afffb9fa42bac452c9c3336d6585b69" +
	"285b376a222244e4471b2548d71b9801"

// getStaticTable returns the shared table, which callers only read.
var getStaticTable = sync.OnceValue(func() *huff0.Scratch {
	// The description is constant and valid, so there is no error.
	description, _ := hex.DecodeString(staticTableDescription)
	table, _, _ := huff0.ReadTable(description, nil)
	return table
})

// compressWithStaticTable returns nil unless the table saves a quarter of content. It avoids building,
// writing and reading a table, which is most of the work for a small commit.
func (s *scratch) compressWithStaticTable(content []byte) []byte {
	if s.staticEncoder == nil {
		s.staticEncoder = &huff0.Scratch{Reuse: huff0.ReusePolicyMust, WantLogLess: 2}
		s.staticEncoder.TransferCTable(getStaticTable())
	}
	compressed, _, _ := huff0.Compress4X(content, s.staticEncoder)
	return compressed
}

func decompressWithStaticTable(buffer, body []byte) ([]byte, error) {
	return getStaticTable().Decoder().Decompress4X(buffer, body)
}
