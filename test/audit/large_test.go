package audit

import (
	"bytes"
	"context"
	cryptorand "crypto/rand"
	"crypto/sha256"
	"encoding/base64"
	"fmt"
	"math"
	"math/rand/v2"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	commitSizeLimit       = 16 << 20
	smallestLargeCommit   = 100 << 10
	burstsPerSession      = 5
	largeRequestTimeout   = 10 * time.Second
	largeSessionDirectory = sessionPrefix + "large/"
)

// expandMessage returns the JSON string that is stored for a message of the record. The record has a
// large message as the descriptor "*SEED*SIZE*", from which all SIZE bytes follow.
func expandMessage(text string) []byte {
	fields := strings.Split(text, "*")
	if len(fields) != 4 {
		return []byte(`"` + text + `"`)
	}
	size, _ := strconv.Atoi(fields[2])
	size = min(max(size, len(text)+2), commitSizeLimit)
	seed := sha256.Sum256([]byte(text))
	// Half of the messages repeat a block, so that they are large before compression only.
	block := make([]byte, size*3/4+3)
	if seed[0]%2 == 0 {
		block = block[:min(len(block), 30000)]
	}
	_, _ = rand.NewChaCha8(seed).Read(block)
	block = base64.RawURLEncoding.AppendEncode(nil, block)
	content := append(make([]byte, 0, size), `"`+text...)
	for len(content) < size-1 {
		content = append(content, block[:min(len(block), size-1-len(content))]...)
	}
	return append(content, '"')
}

// describeMessage is the inverse of expandMessage. Any other bytes give a text that no write has.
func describeMessage(content []byte) string {
	text := string(bytes.Trim(content[:min(len(content), 400)], `"`))
	if fields := strings.SplitN(text, "*", 4); len(fields) == 4 {
		text = strings.TrimSuffix(text, fields[3])
	}
	if !bytes.Equal(content, expandMessage(text)) {
		return fmt.Sprintf("corrupt message of %d bytes: %.60q", len(content), content)
	}
	return text
}

// generateLargeMessages returns a commit whose size is log-uniform, or exactly the limit.
func generateLargeMessages() (messages []string) {
	size := min(commitSizeLimit, int(smallestLargeCommit*math.Pow(200, rand.Float64())))
	messageCount := []int{1, 1, 4, 64, 1024}[rand.IntN(5)]
	for range messageCount {
		messages = append(messages, fmt.Sprintf("*%s*%d*", cryptorand.Text()[:12], size/messageCount))
	}
	return messages
}

// burstWriter sends large and small commits, and sometimes a delete, to one session at once.
type burstWriter struct {
	*recorder
	index, burstCount int
}

func (w *burstWriter) writeBurst() {
	sessionID := fmt.Sprintf("%s%d-%d/0", largeSessionDirectory, w.index, w.burstCount/burstsPerSession)
	w.burstCount++
	w.addSessionID(&w.largeSessionIDs, sessionID)
	// The position of a delete before a concurrent truncation would not follow from the record.
	hasDelete := rand.IntN(4) == 0
	requests := make([]request, 6)
	for index := range requests {
		requests[index] = request{
			SessionID: sessionID, CommitID: client.NewCommitID(),
			Messages: append(generateMessages(), cryptorand.Text()),
		}
		if index == 1 || rand.IntN(8) == 0 {
			requests[index].Messages = generateLargeMessages()
		}
		if !hasDelete && rand.IntN(12) == 0 {
			requests[index].TruncateFrom = new(uint64(0))
		}
	}
	var calls sync.WaitGroup
	startDelayed := func(call func()) {
		calls.Go(func() {
			time.Sleep(rand.N(60 * time.Millisecond))
			call()
		})
	}
	if hasDelete {
		startDelayed(func() { w.recordWrite("delete", request{SessionID: sessionID}) })
	}
	startDelayed(func() { w.recordCall("stat", request{SessionID: sessionID}, time.Second) })
	startDelayed(func() { w.recordCall("read", request{SessionID: sessionID, LastCount: new(uint64(3))}, time.Second) })
	if rand.IntN(2) == 0 {
		w.recordPipeline(requests)
	} else {
		for _, q := range requests {
			startDelayed(func() { w.recordWrite("commit", q) })
		}
	}
	calls.Wait()
}

// recordPipeline sends commits through one client without waiting, and records the order of their callbacks.
func (r *recorder) recordPipeline(requests []request) {
	ctx, cancel := context.WithTimeout(context.Background(), largeRequestTimeout)
	defer cancel()
	sdk := r.clients[rand.IntN(len(r.clients))]
	completions := make(chan operation, len(requests))
	for _, q := range requests {
		commit := newCommitRequest(q)
		o := operation{Kind: "commit", CallTime: time.Since(r.startTime), Request: q}
		sdk.CommitAsync(ctx, commit, func(response *client.CommitResponse, err error) {
			o.Result = convertSDKResult(newCommitResult(response), err)
			completions <- o
		})
	}
	order := operation{
		Kind: "callbacks", CallTime: time.Since(r.startTime), Request: request{SessionID: requests[0].SessionID},
	}
	for range requests {
		o := <-completions
		if o.Result.Error.Code == "" {
			order.Result.Sessions = append(order.Result.Sessions, o.Result)
		}
		r.resolveWrite(o)
	}
	r.addOperation(order)
}

func (r *recorder) readLargeSession() {
	r.mutex.Lock()
	sessionIDs := r.largeSessionIDs
	r.mutex.Unlock()
	if len(sessionIDs) == 0 {
		return
	}
	if rand.IntN(3) > 0 {
		sessionIDs = sessionIDs[max(0, len(sessionIDs)-*largeWriterCount):]
	}
	switch sessionID := sessionIDs[rand.IntN(len(sessionIDs))]; rand.IntN(8) {
	case 0:
		_ = r.recordExport(strings.TrimSuffix(sessionID, "0"))
	case 1, 2, 3:
		r.recordCall("read_pages", request{SessionID: sessionID}, largeRequestTimeout)
	default:
		r.recordCall("read", request{
			SessionID: sessionID, FromIndex: new(rand.Uint64N(1 << rand.IntN(11))),
			Limit: rand.Uint64N(2) * rand.Uint64N(40),
		}, largeRequestTimeout)
	}
}
