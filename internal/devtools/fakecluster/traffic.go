package fakecluster

import (
	"time"

	"github.com/qcommit/qcommit/internal/api/backend"
	pb "github.com/qcommit/qcommit/proto/qcommitv1"
)

// Traffic is what clients have sent to all nodes, including paused ones.
type Traffic struct {
	// Attempts is in arrival order.
	Attempts                               []Attempt
	ConnectionCount, PingCount, WatchCount int
}

// Attempt is one received request.
type Attempt struct {
	NodeIndex int
	Request   *pb.Request
	Time      time.Time
}

// RecordTraffic discards the recorded traffic and starts a new record.
func (c *Cluster) RecordTraffic() { c.update(func() { c.traffic = &Traffic{} }) }

// GetTraffic returns the traffic since RecordTraffic.
func (c *Cluster) GetTraffic() Traffic {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return *c.traffic
}

// addConnection and addBatch do nothing on a nil Traffic.
func (t *Traffic) addConnection() {
	if t != nil {
		t.ConnectionCount++
	}
}

func (t *Traffic) addBatch(nodeIndex int, batch *pb.RequestBatch, isPing bool) {
	if t == nil {
		return
	}
	if isPing {
		t.PingCount++
	}
	t.WatchCount += len(batch.WatchedRoutes.GetRoutes())
	for _, request := range batch.Requests {
		recorded := request.CloneVT()
		backend.MoveFromVersionedField(recorded)
		t.Attempts = append(t.Attempts, Attempt{nodeIndex, recorded, time.Now()})
	}
}
