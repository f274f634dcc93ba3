// Package messagetext converts between messages, which are bytes, and the text of files and terminals.
// It also scans JSON without decoding it, and prepares protobuf messages for JSON output.
package messagetext

import (
	"bytes"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"unicode"
	"unicode/utf8"
)

// Encoding is the text form of a message. It implements pflag.Value; the zero value is unset.
type Encoding string

// The encodings.
const (
	// Text is the message itself.
	Text Encoding = "text"
	// JSON is the message itself, which must be one JSON value.
	JSON Encoding = "json"
	// Base64 uses the standard alphabet with padding.
	Base64 Encoding = "base64"
)

// Set implements pflag.Value.
func (e *Encoding) Set(value string) error {
	if !slices.Contains([]Encoding{Text, JSON, Base64}, Encoding(value)) {
		return fmt.Errorf("encoding is %q; expected text, json or base64", value)
	}
	*e = Encoding(value)
	return nil
}

func (e *Encoding) String() string { return string(*e) }

// Type implements pflag.Value.
func (*Encoding) Type() string { return "text|json|base64" }

// Parse returns the message that text encodes. It may alias text.
func (e Encoding) Parse(text []byte) ([]byte, error) {
	switch e {
	case JSON:
		return bytes.Trim(text, jsonWhitespace), validateJSON(text)
	case Base64:
		return base64.StdEncoding.AppendDecode(nil, bytes.TrimSpace(text))
	default:
		return text, nil
	}
}

const jsonWhitespace = " \t\r\n"

func validateJSON(text []byte) error {
	if IsValidJSON(text) {
		return nil
	}
	if !utf8.Valid(text) {
		return errors.New("invalid UTF-8")
	}
	return fmt.Errorf("invalid JSON: %w", json.Unmarshal(text, new(json.RawMessage)))
}

// AppendLine appends message and a newline. With isTerminal, it escapes control characters other than
// newline and tab, and invalid UTF-8, so that a message cannot control the terminal.
func (e Encoding) AppendLine(destination, message []byte, isTerminal bool) ([]byte, error) {
	if e == Base64 {
		return append(base64.StdEncoding.AppendEncode(destination, message), '\n'), nil
	}
	if e == JSON {
		if err := validateJSON(message); err != nil {
			return nil, err
		}
		message = removeLineBreaks(message)
	}
	if !isTerminal {
		return append(append(destination, message...), '\n'), nil
	}
	for len(message) > 0 {
		character, size := utf8.DecodeRune(message)
		if character == utf8.RuneError && size == 1 ||
			unicode.IsControl(character) && character != '\n' && character != '\t' {
			quoted := strconv.Quote(string(message[:size]))
			destination = append(destination, quoted[1:len(quoted)-1]...)
		} else {
			destination = append(destination, message[:size]...)
		}
		message = message[size:]
	}
	return append(destination, '\n'), nil
}

// FormatValue returns message as a JSON value: itself for JSON, and otherwise a string.
func (e Encoding) FormatValue(message []byte) (any, error) {
	switch {
	case e == JSON:
		return json.RawMessage(message), validateJSON(message)
	case e == Base64:
		return base64.StdEncoding.EncodeToString(message), nil
	case !utf8.Valid(message):
		return nil, errors.New("invalid UTF-8")
	default:
		return string(message), nil
	}
}

// IsEmbeddableJSON reports whether message survives unchanged as a value in a line of JSON, and leaves
// that line readable by strict parsers: it is portable JSON without line breaks or surrounding whitespace.
func IsEmbeddableJSON(message []byte) bool {
	return len(bytes.Trim(message, jsonWhitespace)) == len(message) &&
		bytes.IndexByte(message, '\n') < 0 && bytes.IndexByte(message, '\r') < 0 &&
		IsPortableJSON(message)
}

// SelectEncoding returns the first of JSON, Text and Base64 that can format every message as a value.
func SelectEncoding(messages [][]byte) Encoding {
	switch {
	case slices.ContainsFunc(messages, func(message []byte) bool { return !utf8.Valid(message) }):
		return Base64
	case slices.ContainsFunc(messages, func(message []byte) bool { return !IsValidJSON(message) }):
		return Text
	default:
		return JSON
	}
}
