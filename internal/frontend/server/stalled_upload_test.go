package server

import (
	"bufio"
	"fmt"
	"net/http"
	"strings"
	"testing"
	"time"
)

func TestStalledUploadIsUnavailable(t *testing.T) {
	f := startFixture(t, fixtureOptions{StallTimeout: 4 * time.Second})
	socket := dialRaw(t, f.httpURL, fmt.Sprintf(rawRequestFormat, "commit", 100_000, strings.Repeat(" ", 50_000)))
	response, err := http.ReadResponse(bufio.NewReader(socket), nil)
	requireNoError(t, err)
	defer response.Body.Close()
	if response.StatusCode != http.StatusServiceUnavailable {
		t.Errorf("the status is %d, expected 503, after which a client retries", response.StatusCode)
	}
}
