package messagetext

import (
	"bytes"
	"strconv"
	"unicode"
	"unicode/utf16"
)

const unicodeEscapeSize = len(`\u0000`)

// IsPortableJSON reports whether data is valid JSON that strict parsers accept too: it has no escaped lone
// surrogate, and is nested at most maxDepth levels deep.
func IsPortableJSON(data []byte) bool {
	return isAccepted(data) && !hasLoneSurrogate(data)
}

// hasLoneSurrogate requires valid JSON, in which every backslash starts a complete escape.
func hasLoneSurrogate(data []byte) bool {
	for {
		offset := bytes.IndexByte(data, '\\')
		if offset < 0 {
			return false
		}
		var first, second rune
		first, data = cutUnicodeEscape(data[offset:])
		if first == rejected {
			data = data[len(`\n`):]
		} else if utf16.IsSurrogate(first) {
			second, data = cutUnicodeEscape(data)
			if utf16.DecodeRune(first, second) == unicode.ReplacementChar {
				return true
			}
		}
	}
}

// cutUnicodeEscape returns rejected and data unless data starts with a \u escape.
func cutUnicodeEscape(data []byte) (codeUnit rune, remainder []byte) {
	if !bytes.HasPrefix(data, []byte(`\u`)) {
		return rejected, data
	}
	value, _ := strconv.ParseUint(string(data[len(`\u`):unicodeEscapeSize]), 16, 16)
	return rune(value), data[unicodeEscapeSize:]
}
