// Command godriver runs the calls of the conformance suite with the Go SDK. ../doc.go describes its protocol.
package main

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"log"
	"os"
	"sync"
	"time"

	"github.com/qcommit/qcommit/client"
)

type configuration struct {
	Endpoints []string `json:"endpoints"`
	Token     string   `json:"token"`
}

type call struct {
	ID              int     `json:"id"`
	Operation       string  `json:"operation"`
	Session         string  `json:"session"`
	Message         string  `json:"message"`
	CommitID        string  `json:"commit_id"`
	ExpectedVersion *uint64 `json:"expected_version"`
	AfterVersion    *uint64 `json:"after_version"`
	WaitMs          uint32  `json:"wait_ms"`
	WithMetadata    bool    `json:"with_metadata"`
	WithTruncations bool    `json:"with_truncations"`
	SkipExisting    bool    `json:"skip_existing"`
	Cursor          string  `json:"cursor"`
	Limit           int     `json:"limit"`
	TimeoutMs       uint32  `json:"timeout_ms"`
	AcquiresWriter  bool    `json:"acquire_writer"`
	WriterEpoch     uint64  `json:"writer_epoch"`
	Sequence        uint64  `json:"sequence"`
	Closes          bool    `json:"close"`
}

type result struct {
	ID       int      `json:"id"`
	Error    string   `json:"error"`
	Detail   string   `json:"detail"`
	Messages []string `json:"messages"`
	IsFenced bool     `json:"is_fenced"`
}

var outputMutex sync.Mutex

// writers is keyed by session ID. Only the main goroutine uses it.
var writers = map[string]*client.Writer{}

func main() {
	var config configuration
	exitOnError(json.Unmarshal([]byte(os.Args[1]), &config))
	sdk, err := client.New(client.Options{Endpoints: config.Endpoints, Token: config.Token})
	exitOnError(err)
	for decoder := json.NewDecoder(os.Stdin); ; {
		var next call
		err := decoder.Decode(&next)
		if errors.Is(err, io.EOF) {
			return
		}
		exitOnError(err)
		startCall(sdk, next)
	}
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func startCall(sdk *client.Client, c call) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Duration(c.TimeoutMs+c.WaitMs)*time.Millisecond)
	finish := func(messages [][]byte, err error) {
		cancel()
		printResult(c.ID, messages, err)
	}
	switch c.Operation {
	case "commit":
		request := &client.CommitRequest{
			SessionId: c.Session, Messages: [][]byte{[]byte(c.Message)}, CommitId: c.CommitID,
			ExpectedVersion: c.ExpectedVersion, AcquireWriter: c.AcquiresWriter, WriterEpoch: c.WriterEpoch,
			Sequence: c.Sequence, Close: c.Closes,
		}
		sdk.CommitAsync(ctx, request, func(_ *client.CommitResponse, err error) { finish(nil, err) })
	case "delete":
		go func() {
			request := &client.DeleteRequest{SessionId: c.Session, CommitId: c.CommitID, WriterEpoch: c.WriterEpoch}
			_, err := sdk.Delete(ctx, request)
			finish(nil, err)
		}()
	case "read":
		go func() {
			request := &client.ReadRequest{SessionId: c.Session, AfterVersion: c.AfterVersion, WaitMs: c.WaitMs}
			page, err := sdk.Read(ctx, request)
			finish(page.GetMessages(), err)
		}()
	case "watch":
		go func() { finish(watchSession(ctx, sdk, c)) }()
	case "watch_prefix":
		go func() { finish(watchPrefix(ctx, sdk, c)) }()
	default:
		finish(nil, callWriter(ctx, sdk, c))
	}
}

// callWriter blocks later calls. No scenario starts one before the result.
func callWriter(ctx context.Context, sdk *client.Client, c call) (err error) {
	switch writer := writers[c.Session]; c.Operation {
	case "acquire_writer":
		options := client.WriterOptions{Timeout: time.Duration(c.TimeoutMs) * time.Millisecond}
		request := &client.CommitRequest{SessionId: c.Session, CommitId: c.CommitID}
		writers[c.Session], err = sdk.AcquireWriter(ctx, request, options)
	case "commit_metadata":
		_, err = writer.Commit(ctx, &client.CommitRequest{Metadata: []byte(c.Message)})
	case "append":
		err = writer.Append(ctx, []byte(c.Message))
	case "flush_writer":
		err = writer.Flush(ctx)
	case "close_session":
		_, err = writer.CloseSession(ctx, []byte(c.Message))
	default:
		log.Fatalf("operation is %q; expected one of ../doc.go", c.Operation)
	}
	return err
}

func printResult(id int, messages [][]byte, err error) {
	output := result{ID: id}
	if details, isRequestError := errors.AsType[*client.Error](err); isRequestError {
		output.Error, output.Detail, output.IsFenced = details.Code.Name(), details.Message, details.IsFenced
	} else if errors.Is(err, client.ErrHistoryChanged) {
		output.Error = "history_changed"
	} else {
		exitOnError(err)
	}
	for _, message := range messages {
		output.Messages = append(output.Messages, string(message))
	}
	outputMutex.Lock()
	defer outputMutex.Unlock()
	exitOnError(json.NewEncoder(os.Stdout).Encode(output))
}
