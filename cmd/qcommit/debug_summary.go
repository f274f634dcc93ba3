package main

import (
	"cmp"
	"fmt"
	"io"
	"slices"
	"strconv"

	"github.com/qcommit/qcommit/internal/api/statusview"
	"github.com/qcommit/qcommit/internal/frontend/diagnostics"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// bundleSummary is the output of debug bundle, and its summary.json.
type bundleSummary struct {
	Path      string `json:"path"`
	NodeCount int    `json:"node_count"`
	// Errors names the nodes and files that the bundle lacks.
	Errors   []string      `json:"errors,omitempty"`
	Sessions []trafficRate `json:"busiest_sessions"`
	Tokens   []trafficRate `json:"busiest_tokens"`
}

type trafficRate struct {
	Name             string  `json:"name"`
	RequestsPerS     float64 `json:"requests_per_s"`
	RequestBytesPerS float64 `json:"request_bytes_per_s"`
}

func (s *bundleSummary) addNode(address string, response *pb.CollectResponse) {
	s.NodeCount++
	for _, message := range response.Errors {
		s.Errors = append(s.Errors, address+": "+message)
	}
	for _, session := range response.Sessions {
		s.Sessions = append(s.Sessions, trafficRate{session.Name, session.RequestsPerS, session.RequestBytesPerS})
	}
	for _, token := range response.Tokens {
		s.Tokens = append(s.Tokens, trafficRate{token.Name, token.RequestsPerS, token.RequestBytesPerS})
	}
}

// keepBusiest combines the nodes' rates. All requests of a session reach its leader, and a node that forwards some
// counts them too, so the maximum is the session's rate.
func (s *bundleSummary) keepBusiest() {
	s.Sessions = selectBusiest(s.Sessions, func(a, b float64) float64 { return max(a, b) })
	s.Tokens = selectBusiest(s.Tokens, func(a, b float64) float64 { return a + b })
}

// selectBusiest returns the names with the most requests, and then those of the others with the most bytes.
func selectBusiest(rates []trafficRate, combine func(a, b float64) float64) []trafficRate {
	combined, indexes := []trafficRate{}, map[string]int{}
	for _, rate := range rates {
		if index, isKnown := indexes[rate.Name]; isKnown {
			total := &combined[index]
			total.RequestsPerS = combine(total.RequestsPerS, rate.RequestsPerS)
			total.RequestBytesPerS = combine(total.RequestBytesPerS, rate.RequestBytesPerS)
		} else {
			indexes[rate.Name], combined = len(combined), append(combined, rate)
		}
	}
	slices.SortFunc(combined, func(a, b trafficRate) int { return cmp.Compare(b.RequestsPerS, a.RequestsPerS) })
	slices.SortFunc(combined[min(len(combined), diagnostics.BusiestCount):], func(a, b trafficRate) int {
		return cmp.Compare(b.RequestBytesPerS, a.RequestBytesPerS)
	})
	return combined[:min(len(combined), 2*diagnostics.BusiestCount)]
}

func (s *bundleSummary) print(output io.Writer) {
	fmt.Fprintf(output, "wrote %s from %d nodes\n", s.Path, s.NodeCount)
	for _, message := range s.Errors {
		fmt.Fprintln(output, "missing:", message)
	}
	formatRow := func(rate trafficRate) []string {
		return []string{
			strconv.Quote(rate.Name), fmt.Sprintf("%.1f", rate.RequestsPerS),
			statusview.FormatBytes(rate.RequestBytesPerS),
		}
	}
	printTable(output, "TOKEN\tREQUESTS/S\tBYTES/S", s.Tokens, len(s.Tokens), formatRow)
	printTable(output, "SESSION\tREQUESTS/S\tBYTES/S", s.Sessions, len(s.Sessions), formatRow)
}
