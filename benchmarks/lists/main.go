// Command lists measures the open-loop latency of list pages, among live sessions and behind deleted ones.
// See docs/benchmarks.md.
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

var (
	endpoints    = flag.String("endpoints", "", "addresses of nodes, separated by commas")
	sessionCount = flag.Int("sessions", 1_000_000, "live sessions to create, and also deleted ones")
	pageRate     = flag.Int("rate", 130, "pages per second")
	pageLength   = flag.Int("limit", 1000, "sessions per page")
	duration     = flag.Duration("duration", 10*time.Second, "duration of each of the two measurements")
)

const (
	writeConcurrency = 4096
	pageTimeout      = 2 * time.Second
)

func formatID(prefix string, index int) string { return fmt.Sprintf("%s%012d", prefix, index) }

func storeSessions(ctx context.Context, cluster *client.Client) error {
	writes, writeCtx := errgroup.WithContext(ctx)
	writes.SetLimit(writeConcurrency)
	for index := range *sessionCount {
		writes.Go(func() error {
			for _, prefix := range []string{"live/", "deleted/"} {
				request := &client.CommitRequest{SessionId: formatID(prefix, index)}
				if _, err := cluster.Commit(writeCtx, request); err != nil {
					return err
				}
			}
			_, err := cluster.Delete(writeCtx, &client.DeleteRequest{SessionId: formatID("deleted/", index)})
			return err
		})
	}
	if err := writes.Wait(); err != nil {
		return err
	}
	_, err := cluster.Flush(ctx, &client.FlushRequest{})
	return err
}

// measurePages counts a failed page as infinitely slow, and ends the process at a wrong one.
func measurePages(name string, cluster *client.Client, drawRequest func() (*client.ListRequest, []string)) {
	latenciesMs := make([]float64, int(duration.Seconds()*float64(*pageRate)))
	var pages sync.WaitGroup
	startTime := time.Now()
	for index := range latenciesMs {
		request, expectedIDs := drawRequest()
		sendTime := startTime.Add(time.Duration(index) * time.Second / time.Duration(*pageRate))
		time.Sleep(time.Until(sendTime))
		pages.Go(func() {
			ctx, cancel := context.WithTimeout(context.Background(), pageTimeout)
			defer cancel()
			page, err := cluster.List(ctx, request)
			latenciesMs[index] = 1000 * time.Since(sendTime).Seconds()
			hasID := func(session *client.SessionSummary, id string) bool { return session.SessionId == id }
			if err != nil {
				latenciesMs[index] = math.Inf(1)
			} else if !slices.EqualFunc(page.Sessions, expectedIDs, hasID) {
				log.Fatalf("the page for {%v} differs from the %d expected sessions", request, len(expectedIDs))
			}
		})
	}
	pages.Wait()
	slices.Sort(latenciesMs)
	count := len(latenciesMs)
	fmt.Printf("%s: p50 %.1f ms, p99 %.1f ms\n", name, latenciesMs[count/2], latenciesMs[count*99/100])
}

func run() error {
	cluster, err := client.New(client.Options{Endpoints: strings.Split(*endpoints, ",")})
	if err != nil {
		return err
	}
	defer cluster.Close()
	if err := storeSessions(context.Background(), cluster); err != nil {
		return err
	}
	measurePages("live sessions", cluster, func() (*client.ListRequest, []string) {
		index, expectedIDs := rand.N(*sessionCount-*pageLength), make([]string, *pageLength)
		for offset := range expectedIDs {
			expectedIDs[offset] = formatID("live/", index+1+offset)
		}
		request := &client.ListRequest{Prefix: "live/", Cursor: formatID("live/", index), Limit: uint32(*pageLength)}
		return request, expectedIDs
	})
	measurePages("deleted sessions", cluster, func() (*client.ListRequest, []string) {
		return &client.ListRequest{Prefix: "deleted/", Limit: uint32(*pageLength)}, nil
	})
	return nil
}

func main() {
	flag.Parse()
	if err := run(); err != nil {
		log.Fatal(err)
	}
}
