package main

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os/exec"
	"strings"

	"github.com/qcommit/qcommit/client"
)

func (b *benchmark) newGoOperation(j job) operation {
	var messages [][]byte
	for _, message := range j.Messages {
		messages = append(messages, []byte(message))
	}
	return func(ctx context.Context, workerIndex int) (count int, err error) {
		sessionID, cluster := j.SessionIDs[workerIndex], b.client
		switch j.Operation {
		case "stat":
			head, err := cluster.Stat(ctx, &client.StatRequest{SessionId: sessionID})
			return int(head.GetNextIndex()), err
		case "tail":
			page, err := cluster.Read(ctx, &client.ReadRequest{SessionId: sessionID, LastCount: new(uint64(tailCount))})
			return len(page.GetMessages()), err
		case "read":
			for page, pageError := range cluster.ReadPages(ctx, &client.ReadRequest{SessionId: sessionID}) {
				count, err = count+len(page.GetMessages()), pageError
			}
			return count, err
		case "list":
			for _, err = range cluster.ListAll(ctx, sessionID) {
				count++
			}
			return count, err
		case "connect":
			cluster, err = client.New(client.Options{Endpoints: j.Endpoints})
			if err != nil {
				return 0, err
			}
			defer cluster.Close()
		}
		response, err := cluster.Commit(ctx, &client.CommitRequest{SessionId: sessionID, Messages: messages})
		if err == nil && j.Operation == "delete" {
			_, err = cluster.Delete(ctx, &client.DeleteRequest{SessionId: sessionID})
		} else if err == nil && j.Operation == "flush" {
			_, err = cluster.Flush(ctx, &client.FlushRequest{SessionId: sessionID})
		}
		return int(response.GetNextIndex() - response.GetFirstIndex()), err
	}
}

// httpWorker has one connection, and uses the nodes in rotation as a load balancer would.
type httpWorker struct {
	clients  []*http.Client
	urls     []string
	response bytes.Buffer
	turn     int
}

// httpResponse holds the fields that follow the array of a response.
type httpResponse struct {
	FirstIndex int    `json:"first_index"`
	NextIndex  int    `json:"next_index"`
	HasMore    bool   `json:"has_more"`
	Cursor     string `json:"cursor"`
}

// post does not parse the array in a response, because that cost depends on the caller's JSON library.
func (w *httpWorker) post(ctx context.Context, name string, bodyParts ...string) (decoded httpResponse, err error) {
	var readers []io.Reader
	var size int64
	for _, part := range bodyParts {
		readers, size = append(readers, strings.NewReader(part)), size+int64(len(part))
	}
	body := io.MultiReader(readers...)
	if size < 1<<20 { // net/http sends the headers separately unless it recognizes the reader.
		body = strings.NewReader(strings.Join(bodyParts, ""))
	}
	w.turn = (w.turn + 1) % len(w.urls)
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, w.urls[w.turn]+name, body)
	if err != nil {
		return decoded, err
	}
	request.ContentLength = size
	request.Header.Set("Content-Type", "application/json")
	response, err := w.clients[w.turn].Do(request)
	if err != nil {
		return decoded, err
	}
	defer response.Body.Close()
	w.response.Reset()
	if _, err := w.response.ReadFrom(response.Body); err != nil {
		return decoded, err
	}
	content := w.response.Bytes()
	if response.StatusCode != http.StatusOK {
		return decoded, fmt.Errorf("%s: %s", response.Status, content)
	}
	if end := bytes.LastIndexByte(content, ']'); end >= 0 {
		content = append([]byte(`{"array":[`), content[end:]...)
	}
	return decoded, json.Unmarshal(content, &decoded)
}

func (b *benchmark) newHTTPOperation(j job) (run operation, closeConnections func()) {
	workers := make([]httpWorker, len(j.SessionIDs))
	for index := range workers {
		for nodeIndex, node := range b.cluster.Nodes {
			// Several workers are spread over the nodes, and a single one visits them all.
			if len(workers) == 1 || nodeIndex == index%len(b.cluster.Nodes) {
				transport := &http.Transport{DisableKeepAlives: j.Operation == "connect"}
				workers[index].clients = append(workers[index].clients, &http.Client{Transport: transport})
				workers[index].urls = append(workers[index].urls, "http://"+node.HTTPAddress+"/v1/")
			}
		}
	}
	closeConnections = func() {
		for index := range workers {
			for _, connection := range workers[index].clients {
				connection.CloseIdleConnections()
			}
		}
	}
	messagesField := `,"messages":[` + strings.Join(j.Messages, ",") + "]}"
	return func(ctx context.Context, workerIndex int) (count int, err error) {
		worker, opening := &workers[workerIndex], `{"session_id":"`+j.SessionIDs[workerIndex]+`"`
		var response httpResponse
		switch j.Operation {
		case "stat":
			response, err = worker.post(ctx, "stat", opening, "}")
		case "tail":
			response, err = worker.post(ctx, "read", opening, fmt.Sprintf(`,"last_count":%d}`, tailCount))
		case "read":
			for response.HasMore = true; response.HasMore && err == nil; {
				response, err = worker.post(ctx, "read", opening, fmt.Sprintf(`,"from_index":%d}`, response.NextIndex))
			}
			return response.NextIndex, err
		case "list":
			for hasMore := true; hasMore && err == nil; hasMore = response.Cursor != "" {
				response, err = worker.post(ctx, "list", fmt.Sprintf(`{"prefix":%q,"cursor":%q,"limit":10000}`,
					j.SessionIDs[workerIndex], response.Cursor))
				count += bytes.Count(worker.response.Bytes(), []byte(`"session_id"`))
			}
			return count, err
		default:
			response, err = worker.post(ctx, "commit", opening, messagesField)
			if err == nil && (j.Operation == "delete" || j.Operation == "flush") {
				_, err = worker.post(ctx, j.Operation, opening, "}")
			}
		}
		return response.NextIndex - response.FirstIndex, err
	}, closeConnections
}

// lineCounter counts lines, and keeps the first 4 KiB.
type lineCounter struct {
	lineCount int
	head      []byte
}

func (c *lineCounter) Write(data []byte) (int, error) {
	c.lineCount += bytes.Count(data, []byte{'\n'})
	c.head = append(c.head, data[:min(len(data), 4096-len(c.head))]...)
	return len(data), nil
}

func (b *benchmark) runCLI(ctx context.Context, input io.Reader, arguments ...string) (*lineCounter, error) {
	command := exec.CommandContext(ctx, *qcommitPath, arguments...)
	command.Env = []string{
		"QCOMMIT_ENDPOINTS=" + strings.Join(b.endpoints, ","), "QCOMMIT_STORE=" + b.cluster.Store.URL,
		"AWS_ACCESS_KEY_ID=fake", "AWS_SECRET_ACCESS_KEY=fake", "AWS_EC2_METADATA_DISABLED=true",
	}
	var output lineCounter
	var standardError strings.Builder
	command.Stdin, command.Stdout, command.Stderr = input, &output, &standardError
	if err := command.Run(); err != nil {
		return &output, fmt.Errorf("qcommit %s: %w: %s", arguments[0], err, &standardError)
	}
	return &output, nil
}

func (b *benchmark) newCLIOperation(j job) operation {
	lines := strings.Join(j.Messages, "\n")
	return func(ctx context.Context, workerIndex int) (int, error) {
		sessionID := j.SessionIDs[workerIndex]
		arguments, isListing := map[string][]string{
			"tail": {"read", sessionID, "--last-count", fmt.Sprint(tailCount)},
			"read": {"read", sessionID},
			"list": {"list", "--prefix", sessionID},
		}[j.Operation]
		if isListing {
			output, err := b.runCLI(ctx, nil, arguments...)
			return output.lineCount, err
		}
		name := "commit"
		if j.Operation == "stat" {
			name = "stat"
		}
		output, err := b.runCLI(ctx, strings.NewReader(lines), name, sessionID, "--json")
		var response httpResponse
		if err == nil {
			err = json.Unmarshal(output.head, &response)
		}
		if err == nil && (j.Operation == "delete" || j.Operation == "flush") {
			_, err = b.runCLI(ctx, nil, j.Operation, sessionID)
		}
		return response.NextIndex - response.FirstIndex, err
	}
}
