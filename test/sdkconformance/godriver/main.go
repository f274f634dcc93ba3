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
	TimeoutMs       uint32  `json:"timeout_ms"`
}

type result struct {
	ID       int      `json:"id"`
	Error    string   `json:"error"`
	Detail   string   `json:"detail"`
	Messages []string `json:"messages"`
}

var outputMutex sync.Mutex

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
			ExpectedVersion: c.ExpectedVersion,
		}
		sdk.CommitAsync(ctx, request, func(_ *client.CommitResponse, err error) { finish(nil, err) })
	case "delete":
		go func() {
			_, err := sdk.Delete(ctx, &client.DeleteRequest{SessionId: c.Session, CommitId: c.CommitID})
			finish(nil, err)
		}()
	case "read":
		go func() {
			request := &client.ReadRequest{SessionId: c.Session, AfterVersion: c.AfterVersion, WaitMs: c.WaitMs}
			page, err := sdk.Read(ctx, request)
			finish(page.GetMessages(), err)
		}()
	default:
		log.Fatalf("operation is %q; expected commit, delete or read", c.Operation)
	}
}

func printResult(id int, messages [][]byte, err error) {
	output := result{ID: id}
	if details, isRequestError := errors.AsType[*client.Error](err); isRequestError {
		output.Error, output.Detail = details.Code.Name(), details.Message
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
