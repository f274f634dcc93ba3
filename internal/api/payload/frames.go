package payload

import (
	"cmp"
	"encoding/binary"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"
	"github.com/klauspost/compress/zstd"

	"github.com/qcommit/qcommit/internal/platform/bulk"
)

const (
	// Content above frameSize is compressed as independent Zstandard frames of that size, so that
	// several processors can share the work in both directions.
	frameSize = 256 << 10
	// hashedFrameCount frames are decompressed at once to be hashed.
	hashedFrameCount = 8
)

var (
	frameBufferPool = sync.Pool{New: func() any { return new([]byte) }}
	hashBufferPool  = sync.Pool{New: func() any { return new([hashedFrameCount * frameSize]byte) }}
)

func getTotalSize(parts [][]byte) (size int) {
	for _, part := range parts {
		size += len(part)
	}
	return size
}

// appendParts appends a payload whose body is the concatenation of parts.
func appendParts(destination []byte, codec byte, messages, parts [][]byte) []byte {
	destination = bulk.Grow(destination, binary.MaxVarintLen32*(len(messages)+2)+getTotalSize(parts))
	destination = binary.AppendUvarint(append(destination, codec), uint64(len(messages)))
	for _, message := range messages {
		destination = binary.AppendUvarint(destination, uint64(len(message)))
	}
	for _, part := range parts {
		destination = bulk.Append(destination, part)
	}
	return destination
}

// AppendUncompressed appends a payload of messages that costs only a copy to encode.
func AppendUncompressed(destination []byte, messages [][]byte) []byte {
	return appendParts(destination, codecUncompressed, messages, messages)
}

// appendFrames is Append for messages that have more than frameSize bytes.
func appendFrames(destination []byte, messages [][]byte) []byte {
	size := getTotalSize(messages)
	frames := make([][]byte, (size+frameSize-1)/frameSize)
	buffers := make([]*[]byte, len(frames))
	bulk.RunSteps(len(frames), func(index int) {
		scratch := acquireScratch()
		defer scratch.release()
		buffer := frameBufferPool.Get().(*[]byte)
		*buffer = scratch.getZstandardEncoder().EncodeAll(scratch.getFrameContent(messages, index*frameSize),
			(*buffer)[:0])
		frames[index], buffers[index] = *buffer, buffer
	})
	if getTotalSize(frames) > size-size/16 {
		destination = AppendUncompressed(destination, messages)
	} else {
		destination = appendParts(destination, codecZstandard, messages, frames)
	}
	for _, buffer := range buffers {
		frameBufferPool.Put(buffer)
	}
	return destination
}

// getFrameContent returns up to frameSize bytes at offset in the concatenation of messages.
func (s *scratch) getFrameContent(messages [][]byte, offset int) []byte {
	for offset >= len(messages[0]) {
		offset, messages = offset-len(messages[0]), messages[1:]
	}
	if first := messages[0][offset:]; len(first) >= frameSize {
		return first[:frameSize]
	}
	s.content = append(slices.Grow(s.content[:0], frameSize), messages[0][offset:]...)
	for _, message := range messages[1:] {
		s.content = append(s.content, message[:min(len(message), frameSize-len(s.content))]...)
		if len(s.content) == frameSize {
			break
		}
	}
	return s.content
}

// splitFrames returns nil unless body consists of as many frames as appendFrames writes.
func splitFrames(parsed header) (frames [][]byte) {
	const blockHeaderSize, runLengthBlock = 3, 1
	frameCount := (parsed.size + frameSize - 1) / frameSize
	for body := parsed.body; len(body) > 0; {
		var frameHeader zstd.Header
		if len(frames) == frameCount || frameHeader.Decode(body) != nil || frameHeader.Skippable ||
			frameHeader.HasCheckSum {
			return nil
		}
		end := frameHeader.HeaderSize
		for isLast := false; !isLast; {
			if end+blockHeaderSize > len(body) {
				return nil
			}
			blockHeader := int(body[end]) | int(body[end+1])<<8 | int(body[end+2])<<16
			blockSize := blockHeader >> 3
			if blockHeader>>1&3 == runLengthBlock {
				blockSize = 1
			}
			end, isLast = end+blockHeaderSize+blockSize, blockHeader&1 != 0
		}
		if end > len(body) {
			return nil
		}
		frames, body = append(frames, body[:end]), body[end:]
	}
	if len(frames) != frameCount {
		return nil
	}
	return frames
}

// decompressFrames fills content, and returns false unless each frame has exactly its part of it.
func decompressFrames(content []byte, frames [][]byte) bool {
	var hasFailed atomic.Bool
	bulk.RunSteps(len(frames), func(index int) {
		scratch := acquireScratch()
		defer scratch.release()
		start, end := index*frameSize, min(len(content), (index+1)*frameSize)
		_, err := scratch.decompress(content[start:start:end],
			header{codec: codecZstandard, size: end - start, body: frames[index]})
		if err != nil {
			hasFailed.Store(true)
		}
	})
	return !hasFailed.Load()
}

// decompressLarge returns the content of a compressed payload above frameSize. A body that is not
// divided as by appendFrames is decompressed in one step.
func decompressLarge(parsed header) (content []byte, err error) {
	content = make([]byte, parsed.size)
	frames := splitFrames(parsed)
	if parsed.codec == codecZstandard && frames != nil && decompressFrames(content, frames) {
		return content, nil
	}
	bulk.RunSteps(1, func(int) {
		scratch := acquireScratch()
		defer scratch.release()
		content, err = scratch.decompress(content, parsed)
	})
	return content, err
}

func writeInSteps(digest *xxhash.Digest, content []byte) {
	for step := range slices.Chunk(content, frameSize) { // Assembly is not preemptible.
		_, _ = digest.Write(step) // It never fails.
	}
}

// hashLarge validates a payload above frameSize and returns the hash of its content.
func hashLarge(parsed header) (hash uint64, err error) {
	if hash, isValid := hashFrames(parsed); isValid {
		return hash, nil
	}
	content := parsed.body
	if parsed.codec != codecUncompressed {
		content, err = decompressLarge(parsed)
		if err != nil {
			return 0, err
		}
	}
	digest := xxhash.New()
	writeInSteps(digest, content)
	return digest.Sum64(), nil
}

// hashFrames needs no memory for the whole content.
func hashFrames(parsed header) (hash uint64, isValid bool) {
	if parsed.codec != codecZstandard {
		return 0, false
	}
	buffer := hashBufferPool.Get().(*[hashedFrameCount * frameSize]byte)
	defer hashBufferPool.Put(buffer)
	digest, remainingSize := xxhash.New(), parsed.size
	for frames := range slices.Chunk(splitFrames(parsed), hashedFrameCount) {
		content := buffer[:min(len(buffer), remainingSize)]
		if !decompressFrames(content, frames) {
			return 0, false
		}
		writeInSteps(digest, content)
		remainingSize -= len(content)
	}
	return digest.Sum64(), remainingSize == 0
}

// DecodeAll returns the messages of all payloads, which it decodes in parallel. They may alias payloads.
func DecodeAll(payloads [][]byte) ([][]byte, error) {
	messages, errs := make([][][]byte, len(payloads)), make([]error, len(payloads))
	// Each step has small payloads of about frameSize together. A large one has its own steps.
	var steps [][]int
	stepSize := frameSize
	for index, encoded := range payloads {
		size, _ := GetDecodedSize(encoded) // Decode returns the error.
		if size > frameSize {
			messages[index], errs[index] = Decode(encoded)
			continue
		}
		if stepSize >= frameSize {
			steps, stepSize = append(steps, nil), 0
		}
		steps[len(steps)-1], stepSize = append(steps[len(steps)-1], index), stepSize+size
	}
	bulk.RunSteps(len(steps), func(stepIndex int) {
		for _, index := range steps[stepIndex] {
			messages[index], errs[index] = Decode(payloads[index])
		}
	})
	return slices.Concat(messages...), cmp.Or(errs...)
}
