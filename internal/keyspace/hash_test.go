package keyspace

import "testing"

// The expected values are XXH64's published ones. Stored sessions are found only under these hashes.
func TestHashValuesAreStable(t *testing.T) {
	for sessionID, expected := range map[string]SessionHash{
		"": 0xef46db3751d8e999, "a": 0xd24ec4f1a98c6e5b, "abc": 0x44bc2cf5ad770999,
	} {
		for _, hash := range []SessionHash{
			HashSessionID(sessionID), HashSessionIDBytes([]byte(sessionID)), DecodeKey(expected.AppendKey(nil)),
		} {
			if hash != expected {
				t.Errorf("session %q has hash %016x, expected %016x", sessionID, hash, expected)
			}
		}
	}
}
