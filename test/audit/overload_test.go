package audit

import (
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/qcommit/qcommit/client"
)

// checkStalledConnections opens connections that stop at each stage of a request.
func checkStalledConnections(t *testing.T, c *cluster) {
	n := c.Nodes[0]
	const header = "POST /v1/commit HTTP/1.1\r\nHost: localhost\r\nContent-Type: application/json\r\n"
	var connections []net.Conn
	for _, stall := range []struct{ address, content string }{
		{n.HTTPAddress, ""}, {n.HTTPAddress, header},
		{n.HTTPAddress, header + "Content-Length: 100\r\n\r\n{"},
		{n.HTTPAddress, header + "Content-Length: 33554432\r\n\r\n{"},
		{n.HTTPAddress, header + "Transfer-Encoding: chunked\r\n\r\n1\r\n{\r\n"},
		{n.GRPCAddress, ""}, {n.GRPCAddress, "PRI * HTTP/2.0\r\n"}, {n.GRPCAddress, strings.Repeat("\xff", 100)},
	} {
		for range 50 {
			connection, err := net.Dial("tcp", stall.address)
			requireNoError(t, err)
			defer connection.Close()
			_, err = io.WriteString(connection, stall.content)
			requireNoError(t, err)
			connections = append(connections, connection)
		}
	}
	c.requireResponse(t, "commit", `{"session_id":"stalled","messages":[1]}`, 200, `*"next_index":1,*`)
	output, err := exec.Command("ps", "-o", "rss=", "-p", strconv.Itoa(n.PID)).Output()
	if kibibytes, _ := strconv.Atoi(strings.TrimSpace(string(output))); err == nil && kibibytes > 2<<20 {
		t.Errorf("the node's resident memory is %d KiB, expected at most 2 GiB", kibibytes)
	}
	if !*runsSlow {
		return
	}
	deadline := time.Now().Add(time.Minute)
	for index, connection := range connections {
		_ = connection.SetReadDeadline(deadline)
		if _, err := io.Copy(io.Discard, connection); errors.Is(err, os.ErrDeadlineExceeded) {
			t.Fatalf("stalled connection %d of kind %d is open after a minute", index, index/50)
		}
	}
}

// Commits are refused without a quorum and with a full buffer, and none of those appears later.
func TestRefusedCommitsHaveNoEffect(t *testing.T) {
	t.Parallel()
	c := startCluster(t, 3, "--buffer-limit", "16MiB")
	sdk := c.newClient(client.Options{FailOnBufferFull: true})
	c.setStoreFaults(`{"down":true}`)
	message, acknowledgedCount := make([]byte, 512<<10), 0
	_, _ = cryptorand.Read(message)
	for ; ; acknowledgedCount++ {
		_, err := sdk.Commit(t.Context(), &client.CommitRequest{SessionId: "s", Messages: [][]byte{message}})
		if errors.Is(err, client.ErrBufferFull) {
			break
		} else if err != nil || acknowledgedCount > 64 {
			t.Fatalf("commit %d of 512 KiB into a buffer of 16 MiB: %v, expected buffer_full", acknowledgedCount, err)
		}
	}
	c.requireResponse(t, "stat", `{"session_id":"s"}`, 200, `*"flushed":false,"size_bytes":*}`)
	if *runsSlow {
		waitUntil(t, time.Minute, func() error {
			response, content, err := sendHTTP(t.Context(), http.MethodPost,
				"http://"+c.Nodes[0].HTTPAddress+"/v1/commit",
				encodeJSON(map[string]any{"session_id": "s", "encoding": "base64", "messages": [][]byte{message}}))
			requireNoError(t, err)
			if response.StatusCode == http.StatusOK {
				acknowledgedCount++
			}
			if response.StatusCode != http.StatusTooManyRequests || response.Header.Get("Retry-After") == "" {
				return fmt.Errorf("status %d, expected 429 with Retry-After: %s", response.StatusCode, content)
			}
			return nil
		})
	}
	c.stopNodes(syscall.SIGKILL, c.Nodes[1:]...)
	code := (&recorder{transports: []transport{newSDKTransport(c.newClient(client.Options{}))}}).callOnce("commit",
		request{SessionID: "minority"}, time.Second).Error.Code
	if code != codeUnavailable && code != codeOutcomeUnknown && code != "buffer_full" {
		t.Errorf("a commit with one of three nodes got the code %q", code)
	}
	c.startNode(c.Nodes[1])
	c.startNode(c.Nodes[2])
	c.setStoreFaults(`{"down":false}`)
	c.requireResponse(t, "flush", `{}`, 200, `{}`)
	c.requireResponse(t, "stat", `{"session_id":"s"}`, 200, fmt.Sprintf(
		`*"next_index":%d,*"flushed":true,"size_bytes":%d}`, acknowledgedCount, acknowledgedCount*len(message)))
	if code != codeOutcomeUnknown {
		c.requireResponse(t, "stat", `{"session_id":"minority"}`, 404, `*`)
	}
}
