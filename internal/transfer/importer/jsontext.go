package importer

import (
	"bytes"
	"fmt"

	"github.com/go-json-experiment/json/jsontext"
)

// resemblesJSONText reports whether value is a string that starts like an object or an array. Databases and message
// queues export their JSON columns in that form.
func resemblesJSONText(value []byte) bool {
	if len(value) == 0 || value[0] != '"' {
		return false
	}
	// This also skips escaped whitespace, and the quotes of text that was encoded more than once.
	skipPadding := func(text []byte) []byte {
		for text[0] == ' ' || text[0] == '\\' && bytes.IndexByte([]byte(`nrt"\`), text[1]) >= 0 {
			text = bytes.TrimPrefix(text, []byte(`\`))[1:]
		}
		return text
	}
	text := skipPadding(value[1:])
	if text[0] == '[' {
		return bytes.HasPrefix(text, []byte(`[\`)) || bytes.IndexByte([]byte("{[]"), skipPadding(text[1:])[0]) >= 0
	}
	return text[0] == '{'
}

// decodeJSONText returns the object or array in a string for which resemblesJSONText is true.
func decodeJSONText(value []byte) (decoded jsontext.Value, err error) {
	for decoded = value; decoded[0] == '"'; {
		decoded, err = jsontext.AppendUnquote(nil, decoded)
		if err != nil {
			return nil, err
		}
		var content record
		if err := content.decode(decoded); err != nil {
			return nil, err
		}
		decoded = content.text
	}
	if bytes.ContainsAny(decoded, "\r\n") {
		err = decoded.Compact()
	}
	return decoded, err
}

// expandJSONText decodes valid JSON text, and returns any other value unchanged.
func expandJSONText(value []byte) []byte {
	if !resemblesJSONText(value) {
		return value
	}
	if decoded, err := decodeJSONText(value); err == nil {
		return decoded
	}
	return value
}

// stringKind is the meaning of the messages that are strings. The first one of a source decides, so that a user's text
// is not decoded because it happens to be JSON.
type stringKind int

const (
	stringKindUnknown stringKind = iota
	stringKindPlain
	stringKindJSONText
)

// decodeMessages replaces each message that is JSON text with its value.
func (p *parser) decodeMessages(messages [][]byte) (err error) {
	for index, message := range messages {
		if message[0] != '"' {
			continue
		}
		messages[index], err = p.decodeString(message)
		if err != nil {
			return err
		}
	}
	return nil
}

func (p *parser) decodeString(message []byte) ([]byte, error) {
	isJSONText := resemblesJSONText(message)
	switch {
	case p.stringKind == stringKindJSONText && !isJSONText:
		return nil, newDamageError("the message is %.40s; expected JSON text, as in the earlier messages", message)
	case p.stringKind == stringKindPlain && isJSONText:
		if decoded := decodeMember(expandJSONText(message)); decoded.isMessage() || isConversation(decoded) {
			return nil, fmt.Errorf("the file is ambiguous: %.40s is a message as JSON text, but earlier messages are "+
				"plain text; convert them to one form", message)
		}
		return message, nil
	case !isJSONText:
		p.stringKind = stringKindPlain
		return message, nil
	}
	p.stringKind = stringKindJSONText
	decoded, err := decodeJSONText(message)
	if err != nil {
		return nil, newDamageError("the JSON text %.40s is invalid: %w", message, err)
	}
	return decoded, nil
}
