package bucket_test

import (
	"bytes"
	"context"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"hash/crc32"
	"math/big"
	"math/bits"
	"os"
	"regexp"
	"slices"
	"testing"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/qcommit/qcommit/internal/gen/formatpb"
	"github.com/qcommit/qcommit/internal/objstore"
	"github.com/qcommit/qcommit/internal/storage/tree"
	"github.com/qcommit/qcommit/internal/storage/treetest"
)

// documentedReader follows docs/bucket-format.md, and uses none of the product's decoders.
type documentedReader struct{ *treetest.Cluster }

func mixBits(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

func (r documentedReader) readUvarints(source *bytes.Buffer, count uint64) (values []uint64) {
	for range count {
		value, err := binary.ReadUvarint(source)
		r.Check(err)
		values = append(values, value)
	}
	return values
}

func (r documentedReader) readObject(id []uint64, suffix string) []byte {
	key := fmt.Sprintf("objects/%016x-%016x/%d-%d-%d.%s", id[0], id[1], id[2], id[3], id[4], suffix)
	data, err := r.Store.Get(context.Background(), key, 0, objstore.WholeObject)
	r.Check(err)
	return data
}

func (r documentedReader) removeChecksum(data []byte, seed uint64) []byte {
	content := data[:len(data)-4]
	checksum := crc32.Update(uint32(seed), crc32.MakeTable(crc32.Castagnoli), content)
	if stored := binary.LittleEndian.Uint32(data[len(content):]); stored != checksum {
		r.Fatalf("the checksum is %08x, expected %08x", stored, checksum)
	}
	return content
}

func (r documentedReader) readIndexFile(file *formatpb.IndexFile) (content []byte) {
	id := []uint64{file.FirstHash, file.LastHash, file.Generation, file.Term, file.Sequence}
	for page := range slices.Chunk(r.readObject(id, "index0"), 4096) {
		var seed uint64
		for _, field := range append(id, uint64(len(content)/4092)) {
			seed = mixBits(seed + field + 1)
		}
		content = append(content, r.removeChecksum(page, seed)...)
	}
	return content
}

func (r documentedReader) findSession(index []byte, table *formatpb.IndexTable, sessionID string) *bytes.Buffer {
	mixed := mixBits(xxhash.Sum64String(sessionID))
	filterBlock, _ := bits.Mul64(mixed, uint64(table.FilterBlockCount))
	for wordIndex := range uint64(8) {
		word := binary.LittleEndian.Uint32(index[table.FilterOffset:][32*filterBlock+4*wordIndex:])
		if word>>(mixBits(mixed)>>(5*wordIndex)&31)&1 == 0 {
			r.Fatalf("the filter excludes session %q", sessionID)
		}
	}
	block := bytes.NewBuffer(index[table.RootOffset:][:table.RootLength])
	readField := func() []byte { return block.Next(int(r.readUvarints(block, 1)[0])) }
	for height := table.Height; ; {
		key, value := readField(), bytes.NewBuffer(readField())
		switch {
		case string(key) < sessionID:
		case height == 0:
			return value
		default:
			child := r.readUvarints(value, 2)
			block, height = bytes.NewBuffer(index[child[0]:][:child[1]]), height-1
		}
	}
}

// readExtent returns the first extent of a session.
func (r documentedReader) readExtent(run *formatpb.Run, sessionID string) *bytes.Buffer {
	index := r.readIndexFile(run.File)
	extent := r.readUvarints(r.findSession(index, run.Sessions, sessionID), 12)[6:]
	row := make([]uint64, 6)
	_, err := binary.Decode(index[run.ObjectTableOffset:][extent[0]/2*48:], binary.LittleEndian, row)
	r.Check(err)
	stored := r.readObject(row, "data")[extent[1]:][:extent[2]]
	return bytes.NewBuffer(r.removeChecksum(stored, xxhash.Sum64String(sessionID)))
}

// readPayload returns the first commit of a session.
func (r documentedReader) readPayload(run *formatpb.Run, sessionID string) *bytes.Buffer {
	commits := r.readExtent(run, sessionID)
	return bytes.NewBuffer(commits.Next(int(r.readUvarints(commits, 5)[4])))
}

func (r documentedReader) decodeBody(codec uint64, body []byte, size uint64) []byte {
	if codec == 1 {
		return body
	}
	if codec == 4 {
		page, err := os.ReadFile("../../../docs/bucket-format.md")
		r.Check(err)
		tree, err := hex.AppendDecode(nil, regexp.MustCompile(`(?m)^[0-9a-f]{64,}`).Find(page))
		r.Check(err)
		body = slices.Concat(tree, body)
	}
	if n := uint64(len(body)); codec != 3 {
		encode := func(value uint64) []byte { return binary.LittleEndian.AppendUint64(nil, value) }
		header := []byte{0x28, 0xb5, 0x2f, 0xfd, 0x00, 0x38}
		body = slices.Concat(header, encode((n+6)*8 + 5)[:3], encode(n<<22 + size*16 + 14)[:5], body, []byte{0})
	}
	decoder, err := zstd.NewReader(nil)
	r.Check(err)
	defer decoder.Close()
	decoded, err := decoder.DecodeAll(body, nil)
	r.Check(err)
	return decoded
}

func TestMessagesOfEveryCodecDecodeAsDocumented(t *testing.T) {
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		alphabets := []string{"", "a", "the quick brown fox jumps over a lazy dog", "\x80\x81\x82\x83\x84ABCDEF"}
		for _, alphabet := range alphabets {
			for size := 50; size < 8000; size += 50 {
				message := c.NewMessages(1, size)[0]
				for index := 0; index < size && alphabet != ""; index++ {
					message[index] = alphabet[int(message[index])%len(alphabet)]
				}
				c.Append(fmt.Sprint("session/", len(c.Sessions)), message)
			}
		}
		c.Flush()
		r, codecs := documentedReader{c}, map[uint64]bool{}
		for sessionID, session := range c.Sessions {
			payload := r.readPayload(c.Partitions[0].GetManifest().Runs[0], sessionID)
			header := r.readUvarints(payload, 3)
			codecs[header[0]] = true
			if !bytes.Equal(r.decodeBody(header[0], payload.Bytes(), header[2]), session.Messages[0].Data) {
				t.Errorf("the message of session %q with codec %d differs", sessionID, header[0])
			}
		}
		if len(codecs) != 4 {
			t.Errorf("the messages have the codecs %v, expected 1 to 4", codecs)
		}
	})
}

// newColumnReader returns a function that reads the next column of the bit stream data.
func newColumnReader(data []byte) func(count uint64) []uint64 {
	data = slices.Clone(data)
	slices.Reverse(data)
	stream, position := new(big.Int).SetBytes(data), 0
	readBits := func(count uint64) (value uint64) {
		for index := range count {
			value, position = value|uint64(stream.Bit(position))<<index, position+1
		}
		return value
	}
	return func(count uint64) (values []uint64) {
		width := readBits(6)
		for range count {
			var n uint64
			for readBits(1) == 0 {
				n++
			}
			if n == 0 {
				values = append(values, readBits(width))
			} else {
				values = append(values, 1<<(width+n-1)+readBits(width+n-1))
			}
		}
		return values
	}
}

func TestPackedExtentDecodesAsDocumented(t *testing.T) {
	const commitCount, largeIndex = 50, 20
	getTime := func(version uint64) int64 { return int64(1e15 + 1000*version + version*version%777) }
	treetest.Run(t, 1, func(c *treetest.Cluster) {
		for index := range commitCount {
			if index == largeIndex {
				c.Append("stream", c.NewMessages(1, 900)...)
			} else {
				c.Append("stream", c.NewDeltas(1+index%3)...)
			}
			for range index % 7 {
				c.Append("other")
			}
		}
		c.AdjustInput = func(input *tree.FlushInput) {
			for change := range input.Sessions {
				for index, commit := range change.Commits {
					change.Commits[index].CommitTime = getTime(commit.Version)
				}
			}
		}
		c.Flush()
		r := documentedReader{c}
		extent := r.readExtent(c.Partitions[0].GetManifest().Runs[0], "stream")
		header := r.readUvarints(extent, 6)
		if header[0] != 0 || header[1] != commitCount || header[2] != 0 {
			t.Fatalf("the header is %v, expected a packed extent of %d commits from index 0", header, commitCount)
		}
		readColumn := newColumnReader(extent.Next(int(r.readUvarints(extent, 1)[0])))
		kept := bytes.NewBuffer(extent.Next(int(r.readUvarints(extent, 1)[0])))
		content := bytes.NewBuffer(r.decodeBody(3, extent.Bytes(), 0))
		versions, times, shapes := readColumn(commitCount), readColumn(commitCount), readColumn(commitCount)
		expected := c.Sessions["stream"].Messages
		lengths, version, time := readColumn(uint64(len(expected))), header[3], header[4]
		for index, shape := range shapes {
			version += versions[index]
			time += versions[index]*header[5]>>8 + (times[index]>>1 ^ -(times[index] & 1))
			for range shape/2 + 1 {
				var message []byte
				if shape%2 == 1 {
					payload := bytes.NewBuffer(kept.Next(int(lengths[0])))
					fields := r.readUvarints(payload, 3)
					message = r.decodeBody(fields[0], payload.Bytes(), fields[2])
				} else {
					message = content.Next(int(lengths[0]))
				}
				if version != expected[0].Version || int64(time) != getTime(version) ||
					!bytes.Equal(message, expected[0].Data) || (shape%2 == 1) != (index == largeIndex) {
					t.Fatalf("commit %d has shape %d, version %d, time %d and message %q, expected %+v",
						index, shape, version, time, message, expected[0])
				}
				lengths, expected = lengths[1:], expected[1:]
			}
		}
	})
}
