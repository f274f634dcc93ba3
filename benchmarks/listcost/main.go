// Command listcost prints the nodes' CPU time for a list of one user's sessions, and for comparison a stat. Commits
// run throughout, and periods with and without those requests alternate. A period at twice the rate gives the marginal
// cost of a list, without the fixed cost of nodes that are not idle.
// Its argument is the cluster.json of qcommit dev.
package main

import (
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"sync"
	"time"

	"github.com/prometheus/procfs"
	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
)

const userCount, sessionsPerUser = 3000, 20

var (
	commitRate   = flag.Int("commit-rate", 1, "commits per second, whose cost can hide that of lists")
	listRate     = flag.Int("list-rate", 10_000, "lists or stats per second")
	duration     = flag.Duration("duration", 20*time.Second, "duration of each period")
	roundCount   = flag.Int("rounds", 3, "number of rounds, each of four periods")
	prefixFormat = flag.String("prefix", "{user-%d}/", "the format of a user's prefix")
)

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func formatSessionID(index int) string {
	return fmt.Sprintf(*prefixFormat+"%d", index/sessionsPerUser, index%sessionsPerUser)
}

func statRandomSession(cluster *client.Client) error {
	sessionID := formatSessionID(rand.N(userCount * sessionsPerUser))
	_, err := cluster.Stat(context.Background(), &client.StatRequest{SessionId: sessionID})
	return err
}

func commitToSession(cluster *client.Client, index int) error {
	_, err := cluster.Commit(context.Background(),
		&client.CommitRequest{SessionId: formatSessionID(index), Messages: [][]byte{[]byte(`{"role":"user"}`)}})
	return err
}

func listRandomUser(cluster *client.Client) error {
	prefix := fmt.Sprintf(*prefixFormat, rand.N(userCount))
	page, err := cluster.List(context.Background(), &client.ListRequest{Prefix: prefix, Order: client.OrderRecent})
	if err == nil && len(page.Sessions) != sessionsPerUser {
		return fmt.Errorf("prefix %q has %d sessions, expected %d", prefix, len(page.Sessions), sessionsPerUser)
	}
	return err
}

// sendRequests is a Poisson process of rate requests per second, for one period.
func sendRequests(rate int, send func() error) (count int) {
	var requests sync.WaitGroup
	startTime := time.Now()
	for offset := time.Duration(0); offset < *duration; count++ {
		time.Sleep(time.Until(startTime.Add(offset)))
		requests.Go(func() { exitOnError(send()) })
		offset += time.Duration(rand.ExpFloat64() * float64(time.Second) / float64(rate))
	}
	time.Sleep(time.Until(startTime.Add(*duration)))
	requests.Wait()
	return count
}

func sumCPUSeconds(description *devcluster.Description) (seconds float64) {
	for _, node := range description.Nodes {
		process, err := procfs.NewProc(node.PID)
		exitOnError(err)
		stat, err := process.Stat()
		exitOnError(err)
		seconds += stat.CPUTime()
	}
	return seconds
}

func main() {
	flag.Parse()
	data, err := os.ReadFile(flag.Arg(0))
	exitOnError(err)
	var description devcluster.Description
	exitOnError(json.Unmarshal(data, &description))
	cluster, err := client.New(client.Options{Endpoints: []string{description.Nodes[0].GRPCAddress}})
	exitOnError(err)
	var writes errgroup.Group
	writes.SetLimit(512)
	for index := range userCount * sessionsPerUser {
		writes.Go(func() error { return commitToSession(cluster, index) })
	}
	exitOnError(writes.Wait())
	sendCommits := func() {
		sendRequests(*commitRate, func() error { return commitToSession(cluster, rand.N(userCount*sessionsPerUser)) })
	}
	sendCommits()
	measurePeriod := func(rate int, send func(*client.Client) error) (seconds float64, count int) {
		startSeconds := sumCPUSeconds(&description)
		var commits sync.WaitGroup
		commits.Go(sendCommits)
		if rate > 0 {
			count = sendRequests(rate, func() error { return send(cluster) })
		}
		commits.Wait()
		return sumCPUSeconds(&description) - startSeconds, count
	}
	for range *roundCount {
		listSeconds, listCount := measurePeriod(*listRate, listRandomUser)
		doubledSeconds, doubledCount := measurePeriod(2**listRate, listRandomUser)
		baseSeconds, _ := measurePeriod(0, nil)
		statSeconds, statCount := measurePeriod(*listRate, statRandomSession)
		fmt.Printf("%d nodes: %.2f cores without them; %.0f us per list; %.0f us per further list; %.0f us per stat\n",
			len(description.Nodes), baseSeconds/duration.Seconds(), 1e6*(listSeconds-baseSeconds)/float64(listCount),
			1e6*(doubledSeconds-listSeconds)/float64(doubledCount-listCount),
			1e6*(statSeconds-baseSeconds)/float64(statCount))
	}
}
