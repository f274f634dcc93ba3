// Command idlewatchers opens watches of idle sessions, and prints the memory that they take on the nodes and the
// latency of the same clients' commits. It is a load of benchmarks/local.sh:
//
//	LOAD="go run ./benchmarks/idlewatchers" benchmarks/local.sh --watchers 1500000 --clients 20
package main

import (
	"bufio"
	"context"
	"flag"
	"fmt"
	"io"
	"log"
	"net/http"
	"os"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/qcommit/qcommit/client"
)

const commitInterval = 5 * time.Millisecond

var (
	endpoints        = flag.String("endpoints", "", "the gRPC addresses of the nodes, separated by commas")
	watcherCount     = flag.Int("watchers", 70_000, "the number of watches, each of its own session")
	clientCount      = flag.Int("clients", 1, "the number of SDK clients")
	usesEventStreams = flag.Bool("event-streams", false, "watch over HTTP instead")
	httpURLs         = strings.Split(os.Getenv("QCOMMIT_HTTP_URLS"), ",")
)

func main() {
	flag.Parse()
	clients := make([]*client.Client, *clientCount)
	for index := range clients {
		var err error
		clients[index], err = client.New(client.Options{Endpoints: strings.Split(*endpoints, ",")})
		exitOnError(err)
	}
	measureCommits("before", clients[0], func(count int) bool { return count == 200 })
	initialSize, startTime := sumMemory(), time.Now()
	go func() {
		for index := range *watcherCount {
			go runWatch(clients[index%len(clients)], index)
			if *usesEventStreams && index%100 == 0 {
				time.Sleep(10 * time.Millisecond) // The listen queue is short.
			}
		}
	}()
	measureCommits("while they start", clients[0], func(count int) bool {
		return count%50 == 49 && sumMetrics("qcommit_subscriptions") >= float64(*watcherCount)
	})
	fmt.Printf("%d watchers after %v\n", *watcherCount, time.Since(startTime).Round(time.Millisecond))
	measureCommits("afterwards", clients[0], func(count int) bool { return count == 1000 })
	fmt.Printf("%.0f bytes of heap and stacks per watcher\n", (sumMemory()-initialSize)/float64(*watcherCount))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

// runWatch returns only if the watch fails.
func runWatch(sdk *client.Client, index int) {
	sessionID := fmt.Sprintf("idle/%031d", index)
	if *usesEventStreams {
		_, err := io.Copy(io.Discard, fetchBody(httpURLs[index%len(httpURLs)]+"/v1/watch?session_id="+sessionID))
		log.Fatalf("event stream %d has ended with the error %v", index, err)
	}
	for _, err := range sdk.Watch(context.Background(), &client.ReadRequest{SessionId: sessionID}) {
		exitOnError(err)
	}
}

func measureCommits(phase string, sdk *client.Client, isFinished func(commitCount int) bool) {
	var latencies []time.Duration
	for ; !isFinished(len(latencies)); time.Sleep(commitInterval) {
		startTime := time.Now()
		request := &client.CommitRequest{SessionId: fmt.Sprint("busy/", len(latencies))}
		_, err := sdk.Commit(context.Background(), request)
		exitOnError(err)
		latencies = append(latencies, time.Since(startTime))
	}
	slices.Sort(latencies)
	fmt.Printf("commits %s: p50 %v, p99 %v\n", phase, latencies[len(latencies)/2], latencies[len(latencies)*99/100])
}

func fetchBody(url string) io.ReadCloser {
	response, err := http.Get(url)
	exitOnError(err)
	return response.Body
}

// sumMemory follows a garbage collection on each node.
func sumMemory() float64 {
	for _, url := range httpURLs {
		fetchBody(url + "/debug/pprof/heap?gc=1").Close()
	}
	return sumMetrics("go_memstats_heap_alloc_bytes", "go_memstats_stack_inuse_bytes")
}

func sumMetrics(names ...string) (sum float64) {
	for _, url := range httpURLs {
		body := fetchBody(url + "/metrics")
		for lines := bufio.NewScanner(body); lines.Scan(); {
			if name, text, _ := strings.Cut(lines.Text(), " "); slices.Contains(names, name) {
				value, err := strconv.ParseFloat(text, 64)
				exitOnError(err)
				sum += value
			}
		}
		body.Close()
	}
	return sum
}
