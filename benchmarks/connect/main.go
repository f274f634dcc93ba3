// Command connect measures the first commits of many clients that start at one instant. See docs/performance.md.
package main

import (
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/network/portshare"
)

var (
	endpoints   = flag.String("endpoints", "", "addresses of nodes, separated by commas")
	clientCount = flag.Int("clients", 1000, "clients that start together")
)

// commitFromNewClient leaves the client's connections open, as a worker would.
func commitFromNewClient() error {
	cluster, err := client.New(client.Options{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		return err
	}
	request := &client.CommitRequest{SessionId: "connect/" + rand.Text(), Messages: [][]byte{[]byte(rand.Text())}}
	response, err := cluster.Commit(context.Background(), request)
	if err == nil && response.NextIndex != 1 {
		return fmt.Errorf("next_index of session %q is %d, expected 1", request.SessionId, response.NextIndex)
	}
	return err
}

func main() {
	flag.Parse()
	if *endpoints == "" || *clientCount < 1 {
		log.Fatalf("-endpoints is %q and -clients is %d, expected addresses and at least 1", *endpoints, *clientCount)
	}
	// The clients represent separate processes, none of which would wait for its descriptor table to grow.
	portshare.GrowDescriptorTable()
	latencies := make([]time.Duration, *clientCount)
	var commits errgroup.Group
	startTime := time.Now()
	for index := range latencies {
		commits.Go(func() error {
			err := commitFromNewClient()
			latencies[index] = time.Since(startTime)
			return err
		})
	}
	if err := commits.Wait(); err != nil {
		log.Fatal(err)
	}
	slices.Sort(latencies)
	fmt.Printf("first commits of %d clients: p50 %d ms, p99 %d ms\n",
		*clientCount, latencies[*clientCount/2].Milliseconds(), latencies[*clientCount*99/100].Milliseconds())
}
