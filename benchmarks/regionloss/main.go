// Command regionloss measures the loss and the recovery time of init --restore --last-complete.
//
// It replicates the bucket of a loaded cluster late and in random order, and stops the nodes and the replication at one
// instant. The old nodes are then silent, as those of a lost region are. Three new nodes start on the replica.
//
//	make build; go run ./benchmarks/regionloss -sessions 10000000
package main

import (
	"context"
	"flag"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"time"

	"github.com/qcommit/qcommit/client"
	"github.com/qcommit/qcommit/internal/devtools/devcluster"
	"github.com/qcommit/qcommit/internal/devtools/fakestore"
	"github.com/qcommit/qcommit/internal/objstore"
)

var (
	executable      = flag.String("executable", "bin/qcommit", "path of the qcommit binary")
	oldSessionCount = flag.Int("sessions", 100_000, "sessions that are stored before the load")
	liveCount       = flag.Int("live-sessions", 20_000, "sessions of the load")
	rate            = flag.Float64("rate", 10_000, "commits per second of the load")
	duration        = flag.Duration("duration", time.Minute, "duration of the load")
	maxLag          = flag.Duration("lag", 15*time.Second, "each call is replicated after a random delay up to this")
)

func main() {
	flag.Parse()
	if err := runBenchmark(context.Background()); err != nil {
		log.Fatal(err)
	}
}

// region is a fake store with its default latency and errors.
type region struct {
	*fakestore.Server
	store objstore.Store
}

func startRegion(ctx context.Context) (r region, err error) {
	if r.Server, err = fakestore.Start(fakestore.Options{Faults: fakestore.DefaultFaults()}); err == nil {
		r.store, err = objstore.Open(ctx, r.URL(), objstore.Options{Credentials: fakestore.Credentials})
	}
	return r, err
}

func (r region) startCluster(
	ctx context.Context, directory string, initArguments ...string,
) (*devcluster.Cluster, *client.Client, error) {
	cluster, err := devcluster.Start(ctx, devcluster.Options{
		Executable: *executable, Directory: directory, StoreURL: r.URL(), InitArguments: initArguments,
	})
	if err != nil {
		return nil, nil, err
	}
	sdk, err := client.New(client.Options{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		cluster.Kill()
	}
	return cluster, sdk, err
}

func runBenchmark(ctx context.Context) error {
	directory, err := os.MkdirTemp("", "regionloss")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var regions [2]region
	for index := range regions {
		if regions[index], err = startRegion(ctx); err != nil {
			return err
		}
		defer regions[index].Close()
	}
	first, sdk, err := regions[0].startCluster(ctx, filepath.Join(directory, "first"))
	if err != nil {
		return err
	}
	defer first.Kill()
	copier := &replicator{source: regions[0].store, target: regions[1].store, maxLag: *maxLag}
	sessions := make([]liveSession, *liveCount)
	lossTime, err := runUntilLoss(ctx, first, sdk, copier, sessions)
	if err != nil {
		return err
	}

	startTime := time.Now()
	second, sdk, err := regions[1].startCluster(ctx, filepath.Join(directory, "second"),
		"--restore", "--last-complete", "--force")
	if err != nil {
		return err
	}
	defer second.Kill()
	defer sdk.Close()
	readyDuration := time.Since(startTime)
	if err := checkOldSessions(ctx, sdk, *oldSessionCount, 2000); err != nil {
		return err
	}
	fmt.Printf("from the start of the new nodes: ready after %.1f s, 2000 old sessions read and written after %.1f s\n",
		readyDuration.Seconds(), time.Since(startTime).Seconds())
	lost, err := measureLoss(ctx, sdk, sessions)
	fmt.Printf("lost %d of %d acknowledged commits, the oldest from %.1f s before the loss\n",
		lost.commitCount, lost.acknowledgedCount, lossTime.Sub(lost.oldestTime).Seconds())
	fmt.Printf("the longest lag was %.1f s\n", copier.takeLongestLag().Seconds())
	return err
}

// runUntilLoss returns the time at which the first region has stopped.
func runUntilLoss(
	ctx context.Context, cluster *devcluster.Cluster, sdk *client.Client, copier *replicator, sessions []liveSession,
) (lossTime time.Time, err error) {
	defer sdk.Close()
	ctx, stopRegion := context.WithCancel(ctx)
	defer stopRegion()
	isReplicationStopped := make(chan struct{})
	go func() {
		defer close(isReplicationStopped)
		copier.replicate(ctx)
	}()
	startTime := time.Now()
	if err := createOldSessions(ctx, sdk, *oldSessionCount); err != nil {
		return lossTime, err
	}
	fmt.Printf("created %d sessions in %.0f s\n", *oldSessionCount, time.Since(startTime).Seconds())
	time.AfterFunc(*duration/2, func() { copier.takeLongestLag() })
	time.AfterFunc(*duration, func() {
		lossTime = time.Now()
		for _, node := range cluster.Nodes {
			node.Pause()
		}
		stopRegion()
	})
	writeSessions(ctx, sdk, sessions, *rate)
	<-isReplicationStopped
	return lossTime, nil
}
