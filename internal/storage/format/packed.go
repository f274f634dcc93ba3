package format

import (
	"math"
	"slices"
	"sync"

	"github.com/klauspost/compress/zstd"

	"github.com/qcommit/qcommit/internal/api/payload"
)

// A packed extent holds the same commits as a plain one, and ends with the same kind of checksum. It compresses the
// messages of its small commits together, and stores the numbers of all commits as columns of differences:
//
//	0 | commit count | first index | first version | first time | slope (uvarints) |
//	columns | payloads of the other commits (each of both after its length) | Zstandard frame
//
// A plain extent starts with a version, which is never 0. The columns are, in this order:
//
//	version  For each commit, the difference from the previous version.
//	time     For each commit, the difference from the previous time, less the result of predictTime, in zigzag code.
//	shape    For each commit, twice the number of its messages after the first, plus 1 if it keeps its payload.
//	length   The length of each kept payload, and of each message of the other commits.
//
// All differences wrap around, so any values can be stored. journal/packed-extents.md has the measurements.
const packedMarker = 0

const (
	// MaxSmallCommitSize and maxSmallMessageSize bound a small commit and the mean of its messages.
	// Compressing larger ones again would cost much time, because they hold most bytes of ordinary sessions.
	MaxSmallCommitSize  = 512
	maxSmallMessageSize = 256
	// MinSmallCommitCount small commits, and smallCountFactor for each other one, let an extent be packed if they take
	// at least 1/minSmallShareDivisor of it.
	MinSmallCommitCount  = 4
	smallCountFactor     = 3
	minSmallShareDivisor = 4
	// maxPackedContentSize bounds the memory for the small messages of one extent.
	maxPackedContentSize  = 1 << 20
	slopeFractionBitCount = 8
)

// PackingLevel trades time for size.
type PackingLevel zstd.EncoderLevel

const (
	// FlushPacking suits extents that a merge will soon replace.
	FlushPacking = PackingLevel(zstd.SpeedFastest)
	// MergePacking takes a quarter more time, and saves 4% of the bytes.
	MergePacking = PackingLevel(zstd.SpeedDefault)
)

// packer holds the reusable memory for packing or unpacking one extent.
type packer struct {
	commits                          []Commit
	versions, times, shapes, lengths []uint64
	columns, kept, content, packed   []byte
	encoders                         [MergePacking + 1]*zstd.Encoder
	decoder                          *zstd.Decoder
}

var packerPool = sync.Pool{New: func() any { return new(packer) }}

func acquirePacker() *packer {
	p := packerPool.Get().(*packer)
	p.versions, p.times, p.shapes, p.lengths = p.versions[:0], p.times[:0], p.shapes[:0], p.lengths[:0]
	p.commits, p.kept, p.content = p.commits[:0], p.kept[:0], p.content[:0]
	return p
}

func (p *packer) release() {
	clear(p.commits)
	packerPool.Put(p)
}

// predictTime uses that a partition assigns versions at a nearly constant rate.
func predictTime(versionDifference, slope uint64) uint64 {
	return versionDifference * slope >> slopeFractionBitCount
}

func isSmallCommit(commit Commit) bool {
	size, err := payload.GetDecodedSize(commit.Payload)
	return err == nil && size <= MaxSmallCommitSize && size <= maxSmallMessageSize*int(commit.MessageCount) &&
		payload.GetMessageCount(commit.Payload) == int(commit.MessageCount)
}

// PackExtent replaces the results of AppendCommit from object[offset] on with their packed form, if that is suitable
// and shorter. It precedes FinishExtent. Equal arguments give equal bytes.
func PackExtent(object []byte, offset int64, level PackingLevel) []byte {
	p := acquirePacker()
	defer p.release()
	plain := object[offset:]
	if !p.readPlainCommits(plain) || !p.splitCommits() {
		return object
	}
	if p.encodeExtent(level); len(p.packed) >= len(plain) {
		return object
	}
	return append(object[:offset], p.packed...)
}

// readPlainCommits reports whether the commits are contiguous, and enough of them are small.
func (p *packer) readPlainCommits(plain []byte) bool {
	var smallCount, smallSize int
	for d := (decoder{data: plain}); len(d.data) > 0; {
		remainingSize, commit := len(d.data), d.readCommit()
		if d.err != nil || commit.MessageCount == 0 ||
			len(p.commits) > 0 && commit.FirstIndex != p.commits[len(p.commits)-1].GetNextIndex() {
			return false
		}
		if isSmallCommit(commit) {
			smallCount, smallSize = smallCount+1, smallSize+remainingSize-len(d.data)
		}
		p.commits = append(p.commits, commit)
	}
	return smallCount >= max(MinSmallCommitCount, smallCountFactor*(len(p.commits)-smallCount)) &&
		minSmallShareDivisor*smallSize >= len(plain)
}

// splitCommits fills shapes, lengths, kept and content.
func (p *packer) splitCommits() (isValid bool) {
	for _, commit := range p.commits {
		shape := uint64(commit.MessageCount-1) << 1
		if isSmallCommit(commit) {
			var err error
			p.content, p.lengths, err = payload.AppendContent(p.content, p.lengths, commit.Payload)
			if err != nil || len(p.content) > maxPackedContentSize {
				return false
			}
		} else {
			shape |= 1
			p.kept, p.lengths = append(p.kept, commit.Payload...), append(p.lengths, uint64(len(commit.Payload)))
		}
		p.shapes = append(p.shapes, shape)
	}
	return true
}

// encodeExtent fills packed.
func (p *packer) encodeExtent(level PackingLevel) {
	first, last := p.commits[0], p.commits[len(p.commits)-1]
	slope := uint64(max(last.CommitTime-first.CommitTime, 0)) << slopeFractionBitCount /
		max(last.Version-first.Version, 1)
	previous := first
	for _, commit := range p.commits {
		difference := commit.Version - previous.Version
		residual := commit.CommitTime - previous.CommitTime - int64(predictTime(difference, slope))
		p.versions, p.times = append(p.versions, difference), append(p.times, uint64(residual<<1^residual>>63))
		previous = commit
	}
	writer := columnWriter{data: p.columns[:0]}
	for _, column := range [...][]uint64{p.versions, p.times, p.shapes, p.lengths} {
		writer.writeColumn(column)
	}
	p.columns = writer.finishColumns()
	p.packed = appendUvarints(p.packed[:0],
		packedMarker, uint64(len(p.commits)), first.FirstIndex, first.Version, uint64(first.CommitTime), slope)
	if p.encoders[level] == nil {
		// The options are constant and valid, so there is no error.
		p.encoders[level], _ = zstd.NewWriter(nil, zstd.WithEncoderLevel(zstd.EncoderLevel(level)),
			zstd.WithEncoderConcurrency(1), zstd.WithEncoderCRC(false), zstd.WithAllLitEntropyCompression(true),
			zstd.WithWindowSize(1<<17), zstd.WithLowerEncoderMem(true), zstd.WithZeroFrames(true))
	}
	p.packed = p.encoders[level].EncodeAll(p.content, appendBytes(appendBytes(p.packed, p.columns), p.kept))
}

// unpackCommits is DecodeExtent for the verified bytes of a packed extent, after its marker.
func unpackCommits(commits []Commit, data []byte, extent Extent, low uint64) (_ []Commit, isValid bool) {
	p := acquirePacker()
	defer p.release()
	d := decoder{data: data}
	count := d.readBounded(maxObjectSize)
	commit := Commit{FirstIndex: d.readUvarint(), Version: d.readUvarint(), CommitTime: int64(d.readUvarint())}
	slope, columns, kept := d.readUvarint(), d.readBytes(), d.readBytes()
	if d.err != nil || commit.FirstIndex != extent.FirstIndex || !p.readColumns(columns, count) ||
		!p.readContent(d.data, uint64(len(kept))) {
		return nil, false
	}
	content, lengths := p.content, p.lengths
	var payloads []byte
	for index := 0; index < len(p.shapes) && commit.FirstIndex < extent.NextIndex; index++ {
		messageCount, residual := p.shapes[index]>>1+1, p.times[index]
		commit.Version += p.versions[index]
		commit.CommitTime += int64(predictTime(p.versions[index], slope) + (residual>>1 ^ -(residual & 1)))
		commit.MessageCount = uint32(min(messageCount, extent.NextIndex-commit.FirstIndex))
		isRequested := commit.GetNextIndex() > low
		if isRequested && payloads == nil {
			// The header of a small commit's payload has at most 3 bytes, and 2 for each length.
			payloads = make([]byte, 0, len(content)+3*(len(p.shapes)-index)+2*len(lengths))
			commits = slices.Grow(commits, len(p.shapes)-index)
		}
		if p.shapes[index]&1 == 1 {
			commit.Payload, kept, lengths = kept[:lengths[0]:lengths[0]], kept[lengths[0]:], lengths[1:]
		} else {
			start, size := len(payloads), sumValues(lengths[:messageCount])
			if isRequested {
				payloads = payload.AppendFromContent(payloads, content[:size], lengths[:messageCount])
			}
			commit.Payload, content, lengths = slices.Clip(payloads[start:]), content[size:], lengths[messageCount:]
		}
		if isRequested {
			commits = append(commits, commit)
		}
		commit.FirstIndex = commit.GetNextIndex()
	}
	return commits, commit.FirstIndex >= extent.NextIndex
}

func sumValues(values []uint64) (sum uint64) {
	for _, value := range values {
		sum += value
	}
	return sum
}

// countLengths returns the number of values that a commit has in the column of lengths.
func countLengths(shape uint64) uint64 {
	if shape&1 == 1 {
		return 1
	}
	return shape>>1 + 1
}

// readColumns fills versions, times, shapes and lengths for count commits.
func (p *packer) readColumns(columns []byte, count int64) (isValid bool) {
	reader := columnReader{data: columns}
	p.versions, p.times = reader.readColumn(p.versions, count), reader.readColumn(p.times, count)
	p.shapes = reader.readColumn(p.shapes, count)
	var lengthCount int64
	for _, shape := range p.shapes {
		if shape>>1 >= math.MaxUint32 {
			return false
		}
		lengthCount += int64(countLengths(shape))
	}
	p.lengths = reader.readColumn(p.lengths, lengthCount)
	return !reader.isInvalid && !slices.ContainsFunc(p.lengths, func(size uint64) bool { return size > maxObjectSize })
}

// readContent fills content, and checks that the lengths add up to it and to keptSize.
func (p *packer) readContent(frame []byte, keptSize uint64) (isValid bool) {
	var sizes [2]uint64 // of the content and of the kept payloads
	lengths := p.lengths
	for _, shape := range p.shapes {
		count := countLengths(shape)
		sizes[shape&1], lengths = sizes[shape&1]+sumValues(lengths[:count]), lengths[count:]
	}
	if sizes[0] > maxPackedContentSize || sizes[1] != keptSize {
		return false
	}
	if p.decoder == nil {
		// The options are constant and valid, so there is no error.
		p.decoder, _ = zstd.NewReader(nil, zstd.WithDecoderConcurrency(1), zstd.WithDecodeAllCapLimit(true),
			zstd.WithDecoderMaxMemory(maxPackedContentSize))
	}
	var err error
	p.content, err = p.decoder.DecodeAll(frame, slices.Grow(p.content, int(sizes[0])))
	return err == nil && uint64(len(p.content)) == sizes[0]
}
