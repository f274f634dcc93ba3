package server

import (
	"net/http"
	"testing"
)

func TestRecentCursorHasMarkerOnlyAfterTheUpgrade(t *testing.T) {
	for isEnabled, expected := range map[bool]string{false: `"cursor":"a"`, true: `"cursor":"\u0001a"`} {
		f := startFixture(t, Options{IsCursorFormatEnabled: func() bool { return isEnabled }})
		f.post("commit", `{"session_id":"a","messages":[1]}`).expect(t, http.StatusOK, "version")
		f.post("commit", `{"session_id":"b","messages":[1]}`).expect(t, http.StatusOK, "version")
		f.post("list", `{"order":"recent","limit":1}`).expect(t, http.StatusOK, expected)
	}
}
