package messagetext

import (
	"encoding/binary"
	"encoding/json"
	"math/bits"
	"slices"
	"unicode/utf8"
)

// This scanner validates JSON and finds the bounds of values, several times faster than a decoder.
//
// It is a fast path without diagnostics: it accepts only valid JSON in valid UTF-8, but also rejects
// values nested deeper than maxDepth. After a rejection, callers use a full decoder.

const (
	maxDepth = 256
	// rejected is returned instead of an offset.
	rejected = -1
)

// IsValidJSON reports whether data is one JSON value in valid UTF-8. Its result is exact at any depth.
func IsValidJSON(data []byte) bool {
	return isAccepted(data) || json.Valid(data) && utf8.Valid(data)
}

// isAccepted reports whether the fast path accepts data as one value.
func isAccepted(data []byte) bool {
	end := skipValue(data, skipWhitespace(data, 0), 0)
	return end != rejected && skipWhitespace(data, end) == len(data)
}

// CutJSONArray finds the first member of object that has the given name, without escapes. It returns the
// elements of its array, which alias object, and a copy of object in which that array is empty. The
// caller must validate the copy. isCut is false if there is no such array of at most maxCount elements.
func CutJSONArray(object []byte, name string, maxCount int) (elements [][]byte, remainder []byte, isCut bool) {
	start := findMember(object, name)
	if start == rejected || getByte(object, start) != '[' {
		return nil, nil, false
	}
	elements = make([][]byte, 0, 8)
	offset := skipWhitespace(object, start+1)
	for hasMore := getByte(object, offset) != ']'; hasMore; {
		end := skipValue(object, offset, 0)
		if end == rejected || len(elements) == maxCount {
			return nil, nil, false
		}
		elements = append(elements, object[offset:end:end])
		offset = skipWhitespace(object, end)
		hasMore = getByte(object, offset) == ','
		if hasMore {
			offset = skipWhitespace(object, offset+1)
		}
	}
	if getByte(object, offset) != ']' {
		return nil, nil, false
	}
	return elements, slices.Concat(object[:start+1], object[offset:]), true
}

// findMember returns the offset of the member's value.
func findMember(object []byte, name string) int {
	offset := skipWhitespace(object, 0)
	for separator := byte('{'); getByte(object, offset) == separator; separator = ',' {
		nameStart := skipWhitespace(object, offset+1)
		valueStart := skipName(object, nameStart)
		if valueStart == rejected {
			break
		}
		nameEnd := nameStart + 1 + len(name)
		if nameEnd < valueStart && object[nameEnd] == '"' && string(object[nameStart+1:nameEnd]) == name {
			return valueStart
		}
		offset = skipValue(object, valueStart, 0)
		if offset == rejected {
			break
		}
		offset = skipWhitespace(object, offset)
	}
	return rejected
}

// getByte returns 0, which is invalid everywhere in JSON, beyond the end.
func getByte(data []byte, offset int) byte {
	if uint(offset) < uint(len(data)) {
		return data[offset]
	}
	return 0
}

func skipWhitespace(data []byte, offset int) int {
	for offset < len(data) && data[offset] <= ' ' &&
		(data[offset] == ' ' || data[offset] == '\n' || data[offset] == '\t' || data[offset] == '\r') {
		offset++
	}
	return offset
}

// skipValue returns the end of the value that starts at offset.
func skipValue(data []byte, offset, depth int) int {
	switch getByte(data, offset) {
	case '"':
		return skipString(data, offset+1)
	case '{':
		return skipContainer(data, offset+1, depth+1, '}')
	case '[':
		return skipContainer(data, offset+1, depth+1, ']')
	case 't':
		return skipLiteral(data, offset, "true")
	case 'f':
		return skipLiteral(data, offset, "false")
	case 'n':
		return skipLiteral(data, offset, "null")
	default:
		return skipNumber(data, offset)
	}
}

func skipContainer(data []byte, offset, depth int, closer byte) int {
	offset = skipWhitespace(data, offset)
	if getByte(data, offset) == closer {
		return offset + 1
	}
	for depth <= maxDepth {
		if closer == '}' {
			offset = skipName(data, offset) // skipValue rejects a rejected offset.
		}
		offset = skipValue(data, offset, depth)
		if offset == rejected {
			break
		}
		offset = skipWhitespace(data, offset)
		if next := getByte(data, offset); next == closer {
			return offset + 1
		} else if next != ',' {
			break
		}
		offset = skipWhitespace(data, offset+1)
	}
	return rejected
}

// skipName skips a member's name and colon, and returns the offset of its value.
func skipName(data []byte, offset int) int {
	if getByte(data, offset) != '"' {
		return rejected
	}
	offset = skipString(data, offset+1)
	if offset == rejected {
		return rejected
	}
	offset = skipWhitespace(data, offset)
	if getByte(data, offset) != ':' {
		return rejected
	}
	return skipWhitespace(data, offset+1)
}

func skipLiteral(data []byte, offset int, literal string) int {
	if end := offset + len(literal); end <= len(data) && string(data[offset:end]) == literal {
		return end
	}
	return rejected
}

func skipNumber(data []byte, offset int) int {
	if getByte(data, offset) == '-' {
		offset++
	}
	if getByte(data, offset) == '0' {
		offset++
	} else {
		offset = skipDigits(data, offset)
	}
	if getByte(data, offset) == '.' {
		offset = skipDigits(data, offset+1)
	}
	if getByte(data, offset)|0x20 == 'e' {
		offset++
		if getByte(data, offset) == '+' || getByte(data, offset) == '-' {
			offset++
		}
		offset = skipDigits(data, offset)
	}
	return offset
}

// skipDigits requires at least one digit.
func skipDigits(data []byte, start int) int {
	offset := start
	for getByte(data, offset)-'0' <= 9 {
		offset++
	}
	if offset == start {
		return rejected
	}
	return offset
}

const (
	lowBits  = 0x0101010101010101
	highBits = 0x8080808080808080
)

// skipString returns the end of the string whose content starts at start. It tests 8 bytes at a time.
func skipString(data []byte, start int) int {
	// seenBits may include bytes after the string, which only costs a UTF-8 check.
	var seenBits uint64
	for offset := start; offset != rejected; {
		for offset+8 <= len(data) {
			word := binary.LittleEndian.Uint64(data[offset:])
			seenBits |= word
			// XOR with 2 maps the quote to 0x20, next to the control characters. A subtraction
			// borrows at the first byte below its operand, so the lowest flag is exact.
			quotes, backslashes := word^(2*lowBits), word^('\\'*lowBits)
			if flags := ((quotes - 0x21*lowBits) | (backslashes - lowBits)) &^ word & highBits; flags != 0 {
				offset += bits.TrailingZeros64(flags) / 8
				break
			}
			offset += 8
		}
		character := getByte(data, offset)
		seenBits |= uint64(character)
		switch {
		case character == '"':
			if seenBits&highBits != 0 && !utf8.Valid(data[start:offset]) {
				return rejected
			}
			return offset + 1
		case character == '\\':
			offset = skipEscape(data, offset+1)
		case character < ' ':
			return rejected
		default:
			offset++
		}
	}
	return rejected
}

func skipEscape(data []byte, offset int) int {
	switch getByte(data, offset) {
	case '"', '\\', '/', 'b', 'f', 'n', 'r', 't':
		return offset + 1
	case 'u':
		for index := 1; index <= 4; index++ {
			if digit := getByte(data, offset+index); digit-'0' > 9 && (digit|0x20)-'a' > 5 {
				return rejected
			}
		}
		return offset + 5
	default:
		return rejected
	}
}
