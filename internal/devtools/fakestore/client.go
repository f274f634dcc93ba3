package fakestore

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"net/http"
	"strings"
	"time"
)

const clientTimeout = 10 * time.Second

// Client controls a Server in another process.
type Client struct {
	endpoint   string
	httpClient http.Client
}

// NewClient returns a Client for an endpoint such as http://127.0.0.1:9000.
func NewClient(endpoint string) *Client {
	return &Client{endpoint: strings.TrimSuffix(endpoint, "/"), httpClient: http.Client{Timeout: clientTimeout}}
}

// GetStats returns the server's counters.
func (c *Client) GetStats(ctx context.Context) (stats Stats, err error) {
	err = c.sendRequest(ctx, http.MethodGet, statsPath, nil, &stats)
	return stats, err
}

// GetFaults returns the server's current faults.
func (c *Client) GetFaults(ctx context.Context) (faults Faults, err error) {
	err = c.sendRequest(ctx, http.MethodGet, faultsPath, nil, &faults)
	return faults, err
}

// UpdateFaults sends the fields that update changes, so concurrent updates of other fields remain.
func (c *Client) UpdateFaults(ctx context.Context, update func(*Faults)) error {
	faults, err := c.GetFaults(ctx)
	if err != nil {
		return err
	}
	oldFields, _ := faults.getFields() // It was decoded from JSON, so it can be encoded.
	update(&faults)
	fields, err := faults.getFields()
	if err != nil {
		return err
	}
	maps.DeleteFunc(fields, func(name string, value any) bool { return oldFields[name] == value })
	body, err := json.Marshal(fields)
	if err != nil {
		return err
	}
	return c.sendRequest(ctx, http.MethodPut, faultsPath, body, &faults)
}

func (c *Client) sendRequest(ctx context.Context, method, path string, body []byte, result any) error {
	request, err := http.NewRequestWithContext(ctx, method, c.endpoint+path, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	responseBody, err := io.ReadAll(io.LimitReader(response.Body, maxControlBodySize))
	if err != nil {
		return err
	}
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s %s: %s: %s", method, request.URL, response.Status, bytes.TrimSpace(responseBody))
	}
	return json.Unmarshal(responseBody, result)
}
