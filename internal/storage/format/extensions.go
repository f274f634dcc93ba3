package format

import "fmt"

// ExtensionTag identifies one extension of a session. docs/bucket-format.md lists the assigned tags.
type ExtensionTag uint8

// MaxExtensionSize bounds the value of one extension.
const MaxExtensionSize = 255

// Extensions holds the optional state of a session, in the same encoding in log records, on disks and in the bucket.
// It is a sequence of these fields, so that a new kind of state needs no new layout:
//
//		| tag: 1 | length: 1 | value: length |
//
//	 1. Tags ascend strictly and no value is empty, so equal content has equal bytes.
//	 2. A binary ignores a tag that it does not know, and keeps it unchanged until the session is deleted. A tag that
//	    may not be ignored, or that every write must update, therefore needs a new clusterformat.Version.
//	 3. No value holds user content, because replacing one starts no erasure.
type Extensions string

// IsValid checks the first invariant. Decoders call it, and the other methods require it.
func (e Extensions) IsValid() bool {
	for previousTag := -1; e != ""; e = e[e.getFieldSize():] {
		if len(e) < 2 || int(e[0]) <= previousTag || e[1] == 0 || e.getFieldSize() > len(e) {
			return false
		}
		previousTag = int(e[0])
	}
	return true
}

// getFieldSize returns the size of the first field.
func (e Extensions) getFieldSize() int { return 2 + int(e[1]) }

// cutField returns the value of tag, or "", and the fields with lower and with higher tags.
func (e Extensions) cutField(tag ExtensionTag) (lower Extensions, value string, higher Extensions) {
	higher = e
	for higher != "" && ExtensionTag(higher[0]) < tag {
		higher = higher[higher.getFieldSize():]
	}
	lower = e[:len(e)-len(higher)]
	if higher == "" || ExtensionTag(higher[0]) != tag {
		return lower, "", higher
	}
	return lower, string(higher[2:higher.getFieldSize()]), higher[higher.getFieldSize():]
}

// GetValue returns "" if tag is absent.
func (e Extensions) GetValue(tag ExtensionTag) string {
	_, value, _ := e.cutField(tag)
	return value
}

// WithValue returns a copy in which tag has value, or is absent if that is "". It panics above MaxExtensionSize.
func (e Extensions) WithValue(tag ExtensionTag, value string) Extensions {
	if len(value) > MaxExtensionSize {
		panic(fmt.Sprintf("extension %d has %d bytes, expected at most %d", tag, len(value), MaxExtensionSize))
	}
	lower, _, higher := e.cutField(tag)
	if value == "" {
		return lower + higher
	}
	return lower + Extensions([]byte{byte(tag), byte(len(value))}) + Extensions(value) + higher
}
