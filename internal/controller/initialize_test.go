package controller_test

import (
	"errors"
	"slices"
	"testing"
	"time"

	"github.com/qcommit/qcommit/internal/controller/ownership"
	"github.com/qcommit/qcommit/internal/network/transport"
	"github.com/qcommit/qcommit/internal/objstore/memstore"
	"github.com/qcommit/qcommit/internal/storage/bucket"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

func (c *testCluster) countObjects() int {
	objects, _, _ := c.store.List(c.ctx, "", "")
	return len(objects)
}

func TestInitializedClusterIsSteadyAndRefusesSecondInit(t *testing.T) {
	runInitializedCluster(t, 4, func(c *testCluster) {
		c.sleep(30 * time.Second)
		status := c.getStatus()
		for _, node := range status.Nodes {
			if node.LeaderCount != 2 || node.ReplicaCount != 6 {
				c.Errorf("got node %v, expected 2 leaders and 6 replicas", node)
			}
		}
		if status.Controller.MapVersion != 1 || status.Total.BufferedBytes != 0 || status.Total.StoredBytes == 0 {
			c.Errorf("got controller %v and total %v, expected map version 1 and flushed commits",
				status.Controller, status.Total)
		}
		objectCount := c.countObjects()
		for _, restore := range []bool{false, true} {
			_, err := c.initialize(restore)
			c.expectError(err, "already initialized")
		}
		if c.countObjects() != objectCount {
			c.Error("a refused init changed the bucket")
		}
		c.checkSessions(1)
	})
}

func TestInitRefusesInvalidNodesAndChangesNothing(t *testing.T) {
	runCluster(t, 4, func(c *testCluster) {
		c.machines[3].kill()
		c.machines[3].store = memstore.New()
		c.machines[3].start()
		for _, test := range []struct{ third, expected string }{
			{"node01:1", "the same node"}, {"absent:1", "absent:1 did not answer"}, {"node03:1", "the same --store"},
			{"node02", "not host:port"},
		} {
			_, err := c.getAgent().Initialize(c.ctx, &pb.InitializeRequest{
				Addresses: []string{"node00:1", "node01:1", test.third}, WaitMs: 1000,
			})
			c.expectError(err, test.expected)
		}
		_, err := c.initialize(true)
		c.expectError(err, "nothing to restore")
		codes := getProblemCodes(c.getStatus())
		if c.countObjects() != 0 || !slices.Equal(codes, []string{"not_initialized"}) {
			c.Errorf("got %d objects and problems %v after refused calls", c.countObjects(), codes)
		}
	})
}

func TestInterruptedInitCanBeRepeated(t *testing.T) {
	runCluster(t, 3, func(c *testCluster) {
		getDelay := c.getDelay
		c.getDelay = func(_ transport.Channel, _, to string) time.Duration {
			if _, err := bucket.ReadClusterMarker(c.ctx, c.store); err == nil && to == "node02:1" {
				return -1
			}
			return time.Millisecond
		}
		_, err := c.initialize(false)
		c.expectError(err, "can be repeated")
		c.machines[2].kill()
		c.machines[2].seeds, c.getDelay = nil, getDelay
		c.machines[2].start()
		if _, err := c.initialize(false); err != nil {
			c.Fatal(err)
		}
		c.waitUntilSettled(3)
		for _, group := range c.machines[0].node.Host().Groups() {
			if index := group.Membership().Index; index != 1 {
				c.Errorf("got membership index %d, expected that the late node creates its planned replicas", index)
			}
		}
	})
}

func TestWrongStoreIsRefused(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		foreignStore := memstore.New()
		err := bucket.WriteClusterMarker(c.ctx, foreignStore, bucket.ClusterMarker{ClusterID: 0xabc, Generation: 1})
		if err != nil {
			c.Fatal(err)
		}
		m := c.machines[2]
		m.expectedRefusal = ownership.ErrWrongStore
		for _, isEmptied := range []bool{false, true} {
			for _, test := range []struct {
				store    *memstore.Store
				expected string
			}{{memstore.New(), "no cluster marker"}, {foreignStore, "0000000000000abc"}} {
				m.kill()
				m.store = test.store
				if isEmptied {
					m.removeData()
				}
				before, _, _ := test.store.List(c.ctx, "", "")
				m.start()
				c.sleep(15 * time.Second)
				after, _, _ := test.store.List(c.ctx, "", "")
				if !errors.Is(m.exitError, ownership.ErrWrongStore) || len(after) != len(before) {
					c.Fatalf("got exit error %v and objects %v, expected a refusal before any write",
						m.exitError, after)
				}
				c.expectError(m.exitError, test.expected)
				c.expectError(m.exitError, c.getStatus().ClusterId)
			}
		}
	})
}

func TestRestoreYieldsThePublishedState(t *testing.T) {
	runInitializedCluster(t, 3, func(c *testCluster) {
		if _, err := c.getAgent().Split(c.ctx, &pb.SplitRequest{Hash: "0"}); err != nil {
			c.Fatal(err)
		}
		old := c.waitForStatus("no backlog", time.Minute, func(status *pb.ClusterStatus) bool {
			return status.IsHealthy && status.Total.BufferedBytes == 0
		})
		oldDisk := c.machines[0].disk
		for _, m := range c.machines {
			m.kill()
		}
		for _, m := range c.machines {
			m.removeData()
			m.start()
		}
		_, err := c.initialize(false)
		c.expectError(err, "--restore")
		response, err := c.initialize(true)
		if err != nil || response.ClusterId == old.ClusterId || response.Generation != 2 ||
			response.PartitionCount != 7 {
			c.Fatalf("got %v and error %v, expected a new cluster of generation 2 with 7 partitions", response, err)
		}
		c.commitToSessions()
		c.checkSessions(2)
		c.machines[0].kill()
		c.machines[0].disk, c.machines[0].expectedRefusal = oldDisk, ownership.ErrFenced
		c.machines[0].start()
		c.sleep(time.Second)
		c.expectError(c.machines[0].exitError, old.ClusterId)
	})
}
