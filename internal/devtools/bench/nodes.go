package bench

import (
	"context"
	"fmt"
	"net/http"
	"sync"
	"time"

	"github.com/prometheus/common/expfmt"
	"github.com/prometheus/common/model"

	"github.com/qcommit/qcommit/client"
)

// sampleInterval is the time between two requests for a node's metrics, and the timeout of each.
const sampleInterval = 2 * time.Second

// NodeSamples is the load of one node over time. It has no sample for a time when the node did not respond.
type NodeSamples struct {
	URL     string       `json:"url"`
	Samples []NodeSample `json:"samples"`
	// LastError is the cause of the latest missing sample.
	LastError string `json:"last_error,omitempty"`
}

// NodeSample holds counters that start at 0 with the node's process.
type NodeSample struct {
	UnixSeconds  float64 `json:"unix_s"`
	CPUSeconds   float64 `json:"cpu_s"`
	RequestCount uint64  `json:"request_count"`
}

// sampleNodes samples each of urls until ctx ends, with the credentials of options.
func sampleNodes(ctx context.Context, urls []string, options client.Options) []NodeSamples {
	// Compression would cost the node more CPU time than the rest of the response.
	transport := &http.Transport{TLSClientConfig: options.TLS, DisableCompression: true}
	defer transport.CloseIdleConnections()
	httpClient := &http.Client{Transport: transport, Timeout: sampleInterval}
	nodes := make([]NodeSamples, len(urls))
	var samplers sync.WaitGroup
	for index, url := range urls {
		node := &nodes[index]
		node.URL = url
		samplers.Go(func() {
			ticks := time.Tick(sampleInterval)
			for ctx.Err() == nil {
				sample, err := fetchSample(ctx, httpClient, url, options.Token)
				if err == nil {
					node.Samples = append(node.Samples, sample)
				} else if ctx.Err() == nil {
					node.LastError = err.Error()
				}
				select {
				case <-ctx.Done():
				case <-ticks:
				}
			}
		})
	}
	samplers.Wait()
	return nodes
}

func fetchSample(ctx context.Context, httpClient *http.Client, url, token string) (sample NodeSample, err error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return sample, err
	}
	if token != "" {
		request.Header.Set("Authorization", "Bearer "+token)
	}
	response, err := httpClient.Do(request)
	if err != nil {
		return sample, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return sample, fmt.Errorf("GET %s: %s", url, response.Status)
	}
	sample.UnixSeconds = float64(time.Now().UnixMilli()) / 1000
	parser := expfmt.NewTextParser(model.UTF8Validation)
	families, err := parser.TextToMetricFamilies(response.Body)
	for _, metric := range families["process_cpu_seconds_total"].GetMetric() {
		sample.CPUSeconds += metric.GetCounter().GetValue()
	}
	for _, metric := range families["qcommit_request_duration_seconds"].GetMetric() {
		sample.RequestCount += metric.GetHistogram().GetSampleCount()
	}
	return sample, err
}
