package bench

import (
	"bytes"
	"encoding/base64"
	"encoding/binary"
	"encoding/hex"
	"math/rand/v2"
	"strings"
	"sync"
)

// A message names its commit, and the rest of it is a function of that name, its session and its
// length. A reader can therefore verify any message without a record of what was sent.
//
//	text:   {"id":"<tag in hexadecimal>","role":"assistant","content":"<part of the corpus>"}
//	random: <tag><part of the corpus>
//	tag:    scrambled commit key (8 bytes), position in the commit (1), message count of the commit (1)
const (
	textPrefix = `{"id":"`
	textInfix  = `","role":"assistant","content":"`
	textSuffix = `"}`
	tagSize    = 10

	minMessageSize  = 72
	maxMessageSize  = 4 << 20
	maxMessageCount = 255
	corpusSize      = 16 << 20

	// keyMultiplier spreads a key's entropy over all its bytes. keyInverse is its inverse modulo 2^64.
	keyMultiplier = 0x9e3779b97f4a7c15
	keyInverse    = 0xf1de83e19937733d
)

// vocabulary is in descending order of frequency.
var vocabulary = strings.Fields(`the to of and a in is for that it with you this on be as are I can from
not by or we will have an if your at was but which file user should has use result all error data would
function there when value more one so now need call tool let then also these check return first request
following test using code new each been they what about into response only other make name like some time
based list here search message update before after found line output step because type any how could
current context information set change number query run input server example issue content first next same
between without through where database configuration customer order status summary document method plan
provide include create available specific however already different important required details version
account system process project report section table column field string object array parameter argument
directory command module package service endpoint connection timeout failed success warning expected actual
previous additional approach question answer analysis review implementation requirements performance memory
agent assistant conversation instructions reference source target default option setting environment
variable property attribute element index record transaction payment invoice address email schedule meeting
date total amount price product category description title author comment branch commit merge build deploy`)

// messageTag identifies a message.
type messageTag struct {
	commitKey       uint64
	position, count uint8
}

// messageCodec generates and verifies the messages of one payload kind.
type messageCodec struct {
	isText bool
	corpus []byte
}

// PayloadText and PayloadRandom are the values of Options.Payload.
const (
	PayloadText   = "text"
	PayloadRandom = "random"
)

var codecGetters = map[string]func() *messageCodec{
	PayloadText:   sync.OnceValue(newTextCodec),
	PayloadRandom: sync.OnceValue(newRandomCodec),
}

func newRandomCodec() *messageCodec {
	corpus := make([]byte, corpusSize)
	_, _ = rand.NewChaCha8([32]byte{}).Read(corpus) // It never fails.
	return &messageCodec{corpus: corpus}
}

// newTextCodec builds a corpus of words with Zipf frequencies. About a seventh of its bytes are random
// bytes in base64, like the identifiers and hashes in tool output.
func newTextCodec() *messageCodec {
	var words []string
	for rank, word := range vocabulary {
		for range 1000 / (rank + 3) {
			words = append(words, word+" ")
		}
	}
	random := rand.New(rand.NewPCG(1, 1))
	corpus := make([]byte, 0, corpusSize+64)
	var token [16]byte
	for len(corpus) < corpusSize {
		if random.IntN(28) > 0 {
			corpus = append(corpus, words[random.IntN(len(words))]...)
			continue
		}
		binary.LittleEndian.PutUint64(token[:], random.Uint64())
		binary.LittleEndian.PutUint64(token[8:], random.Uint64())
		corpus = append(base64.RawURLEncoding.AppendEncode(corpus, token[:]), ' ')
	}
	return &messageCodec{isText: true, corpus: corpus}
}

// mixHash combines two values with the finalizer of SplitMix64.
func mixHash(a, b uint64) uint64 {
	hash := a*keyMultiplier + b
	hash = (hash ^ hash>>30) * 0xbf58476d1ce4e5b9
	hash = (hash ^ hash>>27) * 0x94d049bb133111eb
	return hash ^ hash>>31
}

// appendHeader appends the bytes before the content, and returns the content and the bytes after it.
func (c *messageCodec) appendHeader(
	destination []byte, sessionHash uint64, tag messageTag, size int,
) (header, content []byte, suffix string) {
	var encodedTag [tagSize]byte
	binary.LittleEndian.PutUint64(encodedTag[:], tag.commitKey*keyMultiplier)
	encodedTag[8], encodedTag[9] = tag.position, tag.count
	if c.isText {
		header = append(hex.AppendEncode(append(destination, textPrefix...), encodedTag[:]), textInfix...)
		suffix = textSuffix
	} else {
		header = append(destination, encodedTag[:]...)
	}
	contentSize := size - (len(header) - len(destination)) - len(suffix)
	return header, c.selectContent(sessionHash, tag, size)[:contentSize], suffix
}

// selectContent returns size bytes of the corpus, which start with the message's content.
func (c *messageCodec) selectContent(sessionHash uint64, tag messageTag, size int) []byte {
	hash := mixHash(mixHash(sessionHash, tag.commitKey), uint64(size)<<16|uint64(tag.position)<<8|uint64(tag.count))
	return c.corpus[hash%(corpusSize-maxMessageSize):][:size]
}

// appendMessage appends a message of size bytes, from minMessageSize to maxMessageSize.
func (c *messageCodec) appendMessage(destination []byte, sessionHash uint64, tag messageTag, size int) []byte {
	header, content, suffix := c.appendHeader(destination, sessionHash, tag, size)
	return append(append(header, content...), suffix...)
}

// verifyMessage returns the tag of message, and whether every byte is as appendMessage wrote it.
func (c *messageCodec) verifyMessage(sessionHash uint64, message []byte) (tag messageTag, isValid bool) {
	if len(message) < minMessageSize || len(message) > maxMessageSize {
		return tag, false
	}
	var encodedTag [tagSize]byte
	if !c.isText {
		copy(encodedTag[:], message)
	} else if _, err := hex.Decode(encodedTag[:], message[len(textPrefix):][:2*tagSize]); err != nil {
		return tag, false
	}
	tag = messageTag{binary.LittleEndian.Uint64(encodedTag[:]) * keyInverse, encodedTag[8], encodedTag[9]}
	var buffer [minMessageSize]byte
	header, content, suffix := c.appendHeader(buffer[:0], sessionHash, tag, len(message))
	return tag, tag.position < tag.count && bytes.HasPrefix(message, header) &&
		bytes.HasPrefix(message[len(header):], content) && string(message[len(message)-len(suffix):]) == suffix
}

// commitBuilder holds the reusable buffers for the messages of one commit.
type commitBuilder struct {
	buffer   []byte
	messages [][]byte
	// prefetchSum keeps the compiler from removing the prefetching loads.
	prefetchSum byte
}

// buildMessages returns messages of the given sizes, which are valid until the next call.
func (b *commitBuilder) buildMessages(codec *messageCodec, sessionHash, commitKey uint64, sizes []int) [][]byte {
	b.buffer, b.messages = b.buffer[:0], b.messages[:0]
	// These loads overlap the messages' cache misses, which the copies would take one after another.
	for position, size := range sizes {
		content := codec.selectContent(sessionHash, messageTag{commitKey, uint8(position), uint8(len(sizes))}, size)
		b.prefetchSum += content[0] + content[size/4] + content[size/2] + content[size*3/4]
	}
	for position, size := range sizes {
		b.buffer = codec.appendMessage(b.buffer, sessionHash, messageTag{commitKey, uint8(position), uint8(len(sizes))},
			size)
		b.messages = append(b.messages, b.buffer[len(b.buffer)-size:])
	}
	return b.messages
}
