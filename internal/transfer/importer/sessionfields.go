package importer

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/cespare/xxhash/v2"
)

// maxTrackedIDCount bounds the memory of a groupDetector.
const maxTrackedIDCount = 100_000

// The nouns in the names of ID fields.
var (
	sessionNouns = []string{"session", "chatsession", "conversation", "conv", "thread", "chat", "dialog", "dialogue"}
	groupNouns   = []string{"convo", "room", "channel", "ticket", "messagetree"}
	// turnNouns name what some of the messages of one conversation share.
	turnNouns = []string{
		"parent", "message", "request", "response", "prompt", "call", "tool", "turn", "run",
		"invocation", "model", "agent",
	}
	// attributeNouns name what varies between the messages of one conversation.
	attributeNouns = slices.Concat(turnNouns, speakerFields, contentFields, []string{
		"type", "kind", "time", "date", "created", "token", "status", "reason", "weight", "score", "rating", "cost",
		"latency", "duration", "step", "refusal", "recipient", "phase",
	})
)

type sessionField struct {
	path  string
	value []byte
}

// appendNoun appends name in lowercase, without separators and without a suffix such as "id".
func appendNoun(letters, name []byte) (noun []byte, hasIDSuffix bool) {
	for _, character := range name {
		if character != '_' && character != '-' && character != ' ' && character != '.' {
			letters = append(letters, character|('a'-'A'))
		}
	}
	noun = letters
	for _, suffix := range [...]string{"uuid", "id", "key"} {
		noun = bytes.TrimSuffix(noun, []byte(suffix))
	}
	return noun, len(noun) < len(letters)
}

// isPlainSessionField recognizes names such as session_id, threadId and "Conversation ID".
func isPlainSessionField(name []byte) bool {
	noun, _ := appendNoun(make([]byte, 0, 32), name)
	return slices.Contains(sessionNouns, string(noun))
}

// isQualifiedSessionField recognizes paths that can name a session, such as agent_session_id, thread.id and room_id.
func isQualifiedSessionField(path []byte) bool {
	noun, hasIDSuffix := appendNoun(make([]byte, 0, 32), path)
	isSuffix := func(candidate string) bool { return bytes.HasSuffix(noun, []byte(candidate)) }
	return hasIDSuffix && (slices.ContainsFunc(sessionNouns, isSuffix) || slices.ContainsFunc(groupNouns, isSuffix))
}

// isUnknownIDField recognizes names such as sid and customer_id.
func isUnknownIDField(name []byte) bool {
	noun, hasIDSuffix := appendNoun(make([]byte, 0, 32), name)
	isPart := func(candidate string) bool { return bytes.Contains(noun, []byte(candidate)) }
	return hasIDSuffix && len(noun) > 0 && !slices.ContainsFunc(turnNouns, isPart)
}

// isMessageAttribute recognizes fields such as role, name, createdAt and usage.total. name is the end of path.
func isMessageAttribute(path, name []byte) bool {
	noun, _ := appendNoun(make([]byte, 0, 32), name)
	isPart := func(candidate string) bool { return bytes.Contains(noun, []byte(candidate)) }
	return slices.Contains([]string{"name", "author.name", "ts"}, string(path)) ||
		bytes.Contains(path, []byte("usage")) || slices.ContainsFunc(attributeNouns, isPart)
}

// sessionValues holds the first value of each session field among the messages of one session.
type sessionValues map[string]string

// checkFields returns an error if a field has another value than in an earlier message.
func (v sessionValues) checkFields(fields []sessionField) error {
	for _, field := range fields {
		first, isKnown := v[field.path]
		if !isKnown {
			v[field.path] = string(field.value)
		} else if first != string(field.value) {
			return fmt.Errorf("field %.80q changes from %.80s to %.80s; "+
				"pass --session-field %.80[1]q for one session per value", field.path, first, field.value)
		}
	}
	return nil
}

// groupDetector finds a field that is neither constant nor unique, and so divides the messages into groups.
type groupDetector struct {
	isSeen map[fieldValue]bool
	// valueCounts and hasRepetition are keyed by path.
	valueCounts   map[string]int
	hasRepetition map[string]bool
}

type fieldValue struct {
	path      string
	valueHash uint64
}

func newGroupDetector() groupDetector {
	return groupDetector{map[fieldValue]bool{}, map[string]int{}, map[string]bool{}}
}

func (d groupDetector) checkFields(fields []sessionField) error {
	for _, field := range fields {
		if key := (fieldValue{field.path, xxhash.Sum64(field.value)}); d.isSeen[key] {
			d.hasRepetition[field.path] = true
		} else if len(d.isSeen) < maxTrackedIDCount {
			d.isSeen[key] = true
			d.valueCounts[field.path]++
		}
		if d.hasRepetition[field.path] && d.valueCounts[field.path] > 1 {
			return fmt.Errorf(
				"field %.80q groups the messages; pass --session-field %.80[1]q for one session per value",
				field.path)
		}
	}
	return nil
}
