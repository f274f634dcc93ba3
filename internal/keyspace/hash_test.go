package keyspace

import "testing"

// The expected values are XXH64's published ones. Stored sessions are found only under these hashes.
func TestHashValuesAreStable(t *testing.T) {
	for sessionID, expected := range map[string]SessionHash{
		"": 0xef46db3751d8e999, "a": 0xd24ec4f1a98c6e5b, "abc": 0x44bc2cf5ad770999,
	} {
		for _, hash := range []SessionHash{
			HashSessionID(sessionID), HashSessionIDBytes([]byte(sessionID)),
			SessionHash(DecodeKey(expected.AppendKey(nil))),
		} {
			if hash != expected {
				t.Errorf("session %q has hash %016x, expected %016x", sessionID, hash, expected)
			}
		}
	}
}

// The SDKs' tests have the same values. The high 14 bits are those of the key's XXH64, and the rest those of the ID's.
func TestRoutingHashValuesAreStable(t *testing.T) {
	for sessionID, expected := range map[string]RoutingHash{
		"{a}": 0xd24dd25782ae71e3, "{a}/chat": 0xd24ddb416375ea5b, "{abc}{a}": 0x44bc40f5c0862a6f,
		"{{a}}": 0x6fc499d097083eb2, "{é}1": 0x17d73e4dae640f84,
	} {
		if hash := Keyed.GetRoutingHash(sessionID); hash != expected {
			t.Errorf("session %q has routing hash %016x, expected %016x", sessionID, hash, expected)
		}
		if hash := Plain.GetRoutingHash(sessionID); uint64(hash) != uint64(HashSessionID(sessionID)) {
			t.Errorf("session %q has plain routing hash %016x, expected its session hash", sessionID, hash)
		}
	}
	for _, sessionID := range []string{"a", "{", "{a", "{}", "{}{a}", "x{a}", "}{"} {
		if hash := Keyed.GetRoutingHash(sessionID); uint64(hash) != uint64(HashSessionID(sessionID)) {
			t.Errorf("session %q has no routing key, but routing hash %016x", sessionID, hash)
		}
	}
}

func TestPrefixRangeContainsEverySessionWithThePrefix(t *testing.T) {
	for _, sessionID := range []string{"{a}/chat", "{a}{b}c", "{}{a}x", "{{a}}x", "a{b}c", "{abc"} {
		for length := range len(sessionID) + 1 {
			prefix := sessionID[:length]
			hashes := Keyed.GetPrefixRange(prefix)
			if !(SessionRange{hashes, Keyed}).ContainsID(sessionID) || (hashes != AllHashes) != HasRoutingKey(prefix) ||
				Plain.GetPrefixRange(prefix) != AllHashes || HasRoutingKey(sessionID) && !MayHaveRoutingKey(prefix) {
				t.Errorf("prefix %q of session %q has range %v", prefix, sessionID, hashes)
			}
		}
	}
}
