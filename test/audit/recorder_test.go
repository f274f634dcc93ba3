package audit

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	sessionPrefix      = "audit/"
	sharedSessionCount = 3
	// A writer moves to a new session after this many writes on average, so that old sessions turn cold.
	writesPerSession     = 40
	sessionsPerDirectory = 1000
	requestInterval      = 5 * time.Millisecond
)

// operation is what a client sent and received. The kind "replay" repeats an acknowledged write.
type operation struct {
	Kind       string
	CallTime   time.Duration
	ReturnTime time.Duration
	Request    request
	Result     result
}

// recorder runs the load. Versions order the commits of a session, and a session has one delete at a
// time, so the order of its writes follows from the record without a search.
type recorder struct {
	cluster    *cluster
	clients    []*client.Client
	transports []transport
	startTime  time.Time
	isStopped  atomic.Bool
	workers    sync.WaitGroup
	// sequenceCount counts the checked calls of writeSequence, which are not in the record.
	sequenceCount atomic.Int64

	mutex                                       sync.Mutex
	operations                                  []operation
	sessionIDs, largeSessionIDs, coldSessionIDs []string
}

func newRecorder(c *cluster) *recorder {
	r := &recorder{cluster: c, startTime: time.Now(), sessionIDs: []string{getSharedSessionID()}}
	for range 3 {
		sdk := c.newClient(client.Options{Timeout: time.Minute})
		r.clients, r.transports = append(r.clients, sdk), append(r.transports, newSDKTransport(sdk))
	}
	r.transports = append(r.transports, newHTTPTransport(c))
	c.t.Cleanup(r.stopWorkers)
	return r
}

func startRecorder(c *cluster) *recorder {
	r := newRecorder(c)
	for index := range *writerCount {
		w := &writer{recorder: r, prefix: fmt.Sprintf("%s%d/", sessionPrefix, index)}
		r.startWorker(requestInterval, w.writeOnce)
		r.startWorker(requestInterval, r.readOnce)
	}
	for index := range *largeWriterCount {
		r.startWorker(time.Second, (&burstWriter{recorder: r, index: index}).writeBurst)
		r.startWorker(time.Second, r.readLargeSession)
	}
	for range 3 {
		r.startWorker(requestInterval, r.writeSequence)
	}
	r.startWorker(4*requestInterval, (&coldWriter{recorder: r}).writeOnce)
	r.startWorker(time.Second, func() { _ = r.recordExport(r.choosePrefix()) })
	r.startWorker(3*time.Second, func() { r.recordCall("flush", request{SessionID: r.chooseSessionID()}, time.Second) })
	return r
}

func (r *recorder) addSessionID(sessionIDs *[]string, sessionID string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if !slices.Contains((*sessionIDs)[max(0, len(*sessionIDs)-100):], sessionID) {
		*sessionIDs = append(*sessionIDs, sessionID)
	}
}

func (r *recorder) startWorker(interval time.Duration, step func()) {
	r.workers.Go(func() {
		for !r.isStopped.Load() {
			step()
			time.Sleep(interval)
		}
	})
}

func (r *recorder) stopWorkers() {
	r.isStopped.Store(true)
	r.workers.Wait()
}

func (r *recorder) addOperation(o operation) {
	o.ReturnTime = time.Since(r.startTime)
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.operations = append(r.operations, o)
}

func (r *recorder) callOnce(kind string, q request, timeout time.Duration) result {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	transports := r.transports
	if kind == "read_pages" {
		transports = transports[:len(r.clients)]
	}
	return transports[rand.IntN(len(transports))](ctx, kind, q)
}

func (r *recorder) recordCall(kind string, q request, timeout time.Duration) result {
	callTime := time.Since(r.startTime)
	response := r.callOnce(kind, q, timeout)
	r.addOperation(operation{Kind: kind, CallTime: callTime, Request: q, Result: response})
	return response
}

func (r *recorder) recordWrite(kind string, q request) operation {
	q.CommitID = client.NewCommitID()
	if rand.IntN(2) == 0 {
		q.CommitID = cryptorand.Text()
	}
	o := operation{Kind: kind, CallTime: time.Since(r.startTime), Request: q}
	timeouts := []time.Duration{time.Millisecond, 50 * time.Millisecond, 300 * time.Millisecond, time.Second}
	o.Result = r.callOnce(kind, q, timeouts[rand.IntN(len(timeouts))])
	return r.resolveWrite(o)
}

// resolveWrite repeats a write only after outcome_unknown. Any other error must mean "no effect".
func (r *recorder) resolveWrite(o operation) operation {
	timeout := time.Second
	if strings.HasPrefix(o.Request.SessionID, largeSessionDirectory) {
		timeout = largeRequestTimeout
	}
	for o.Result.Error.Code == codeOutcomeUnknown && time.Since(r.startTime)-o.CallTime < 2*time.Minute {
		if retry := r.callOnce(o.Kind, o.Request, timeout); retry.Error.Code == "" || retry.Error.Code == codeConflict {
			o.Result = retry
		} else {
			time.Sleep(requestInterval)
		}
	}
	r.addOperation(o)
	return o
}

func (r *recorder) recordExport(prefix string) error {
	o := operation{Kind: "export", CallTime: time.Since(r.startTime), Request: request{Prefix: prefix}}
	err := r.cluster.streamCommand(func(line []byte) {
		commit, err := decodeResult(line)
		if err != nil {
			commit.SessionID = fmt.Sprintf("malformed line: %.100s", line)
		}
		o.Result.Sessions = append(o.Result.Sessions, commit)
	}, "export", "--store", r.cluster.Store.URL, "--prefix", prefix)
	if err != nil {
		o.Result = newErrorResult("store_unavailable", err)
	}
	r.addOperation(o)
	return err
}

func getSharedSessionID() string {
	return fmt.Sprintf("%sshared/%d", sessionPrefix, rand.IntN(sharedSessionCount))
}

func (r *recorder) choosePrefix() string {
	return getDirectory(r.chooseSessionID())
}

func getDirectory(sessionID string) string {
	return sessionID[:strings.LastIndex(sessionID, "/")+1]
}

// chooseSessionID prefers the sessions that are being written.
func (r *recorder) chooseSessionID() string {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	candidateCount := len(r.sessionIDs)
	if rand.IntN(4) > 0 {
		candidateCount = min(candidateCount, *writerCount)
	}
	return r.sessionIDs[len(r.sessionIDs)-1-rand.IntN(candidateCount)]
}

func (r *recorder) readOnce() {
	kind, q := "read", request{SessionID: r.chooseSessionID()}
	switch choice := rand.IntN(100); {
	case choice < 2:
		kind, q = "list", request{Prefix: r.choosePrefix(), Limit: 10000}
	case choice < 20:
		kind = "stat"
	case choice < 35:
		q = request{SessionID: getSharedSessionID(), LastCount: new(1 + rand.Uint64N(9))}
	case choice < 55 || strings.Contains(q.SessionID, "shared"):
		q.FromIndex, q.Limit = new(rand.Uint64N(40)), 1+rand.Uint64N(9)
	}
	r.recordCall(kind, q, 500*time.Millisecond)
}

type writer struct {
	*recorder
	prefix       string
	sessionID    string
	head         result
	sharedHead   request
	acknowledged []operation
}

func generateMessages() (messages []string) {
	for range rand.IntN(6) {
		messages = append(messages, cryptorand.Text()+strings.Repeat("x", rand.IntN(300)))
	}
	return messages
}

func (w *writer) writeOnce() {
	if w.sessionID == "" || rand.IntN(writesPerSession) == 0 {
		w.mutex.Lock()
		w.sessionID = fmt.Sprint(w.prefix, len(w.sessionIDs)/sessionsPerDirectory, "/", len(w.sessionIDs))
		w.head = result{}
		w.sessionIDs = append(w.sessionIDs, w.sessionID)
		w.mutex.Unlock()
	}
	kind, q := "commit", request{SessionID: w.sessionID, Messages: generateMessages()}
	switch choice := rand.IntN(100); {
	case choice < 10:
		w.replayWrite()
		return
	case choice < 30:
		w.writeSharedSession()
		return
	case choice < 35:
		kind, q.Messages = "delete", nil
	case choice < 43:
		q.TruncateFrom = new(rand.Uint64N(w.head.NextIndex + 1))
	case choice < 51:
		q.TrimBefore = new(rand.Uint64N(w.head.NextIndex + uint64(len(q.Messages)) + 1))
	case choice < 65:
		q.ExpectedVersion = new(w.head.Version)
	}
	if o := w.recordWrite(kind, q); o.Result.Error.Code == "" {
		w.head = o.Result
		w.acknowledged = append(w.acknowledged, o)
	}
}

// writeSharedSession appends to a contended session, every second time with the last version that it saw.
func (w *writer) writeSharedSession() {
	q := w.sharedHead
	if q.SessionID == "" {
		q.SessionID = getSharedSessionID()
	}
	q.Messages, w.sharedHead = generateMessages(), request{}
	if o := w.recordWrite("commit", q); o.Result.Error.Code == "" && q.ExpectedVersion == nil {
		w.sharedHead = request{SessionID: q.SessionID, ExpectedVersion: new(o.Result.Version)}
	}
}

func (w *writer) replayWrite() {
	if len(w.acknowledged) == 0 {
		return
	}
	original := w.acknowledged[rand.IntN(len(w.acknowledged))]
	// Four minutes are safely inside the default deduplication window.
	if callTime := time.Since(w.startTime); callTime-original.CallTime < 4*time.Minute {
		response := w.callOnce(original.Kind, original.Request, time.Second)
		w.addOperation(operation{Kind: "replay", CallTime: callTime, Request: original.Request, Result: response})
	}
}
