package bench

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"net/url"
	"time"

	"github.com/qcommit/qcommit/client"
)

const (
	// meanConnectionLifetime is the time after which a browser disconnects, and resumes on any node.
	meanConnectionLifetime = 30 * time.Second
	// reconnectDelay follows a connection that has failed.
	reconnectDelay = 50 * time.Millisecond
)

// browserService writes turns with the Go SDK, and watches each over an event stream with a connection of its own.
type browserService struct {
	sdkService
	baseURLs   []string
	token      string
	httpClient *http.Client
}

func newBrowserService(writers sdkService, baseURLs []string, options client.Options) *browserService {
	transport := &http.Transport{TLSClientConfig: options.TLS, DisableKeepAlives: true, DisableCompression: true}
	return &browserService{writers, baseURLs, options.Token, &http.Client{Transport: transport}}
}

// errStreamRefused marks a failure that a browser does not retry.
var errStreamRefused = errors.New("the event stream was refused")

func (s *browserService) WatchTurn(ctx context.Context, _ int, sessionID string, deliver DeltaVisitor) error {
	for cursor := ""; ctx.Err() == nil; {
		lifetime := time.Duration(rand.ExpFloat64() * float64(meanConnectionLifetime))
		connectionContext, disconnect := context.WithTimeout(ctx, lifetime)
		err := s.readStream(connectionContext, sessionID, &cursor, deliver)
		hasFailed := connectionContext.Err() == nil
		disconnect()
		if err == nil || errors.Is(err, errStreamRefused) {
			return err
		}
		if hasFailed {
			time.Sleep(reconnectDelay)
		}
	}
	return ctx.Err()
}

// readStream advances cursor with each event. It returns nil at the end of a closed session.
func (s *browserService) readStream(ctx context.Context, sessionID string, cursor *string, deliver DeltaVisitor) error {
	query := url.Values{"session_id": {sessionID}, "cursor": {*cursor}}
	streamURL := s.baseURLs[rand.IntN(len(s.baseURLs))] + "/v1/watch?" + query.Encode()
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, streamURL, nil)
	if err != nil {
		return fmt.Errorf("%w: %w", errStreamRefused, err)
	}
	if s.token != "" {
		request.Header.Set("Authorization", "Bearer "+s.token)
	}
	response, err := s.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%w with status %s", errStreamRefused, response.Status)
	}
	return readEvents(bufio.NewReader(response.Body), cursor, deliver)
}

func readEvents(reader *bufio.Reader, cursor *string, deliver DeltaVisitor) error {
	var page struct {
		Messages   []json.RawMessage `json:"messages"`
		FirstIndex uint64            `json:"first_index"`
	}
	var id, event []byte
	var deltas [][]byte
	for {
		line, err := reader.ReadBytes('\n')
		if err != nil {
			return err
		}
		switch name, value, _ := bytes.Cut(line[:len(line)-1], []byte(": ")); {
		case string(name) == "id":
			id = value
		case string(name) == "event":
			event = value
		case string(name) != "data":
		case string(event) == "closed":
			return nil
		case string(event) == "failure":
			return io.ErrUnexpectedEOF
		case len(event) > 0:
			return fmt.Errorf("%w with the event %s: %s", errStreamRefused, event, value)
		default:
			page.Messages, page.FirstIndex, deltas = page.Messages[:0], 0, deltas[:0]
			if err := json.Unmarshal(value, &page); err != nil {
				return fmt.Errorf("%w: %w", errStreamRefused, err)
			}
			for _, message := range page.Messages {
				deltas = append(deltas, message)
			}
			*cursor = string(id)
			deliver(page.FirstIndex, deltas)
		}
	}
}
