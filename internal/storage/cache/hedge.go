package cache

import (
	"sync"
	"time"
)

const (
	initialMedianLatency = 30 * time.Millisecond
	minMedianLatency     = 5 * time.Millisecond
	// expectedTimePerByte corresponds to 50 MB/s per connection.
	expectedTimePerByte = 20 * time.Nanosecond
	// Each successful fetch adds a token, so hedging adds at most 10% to the GETs, and none in an outage.
	tokensPerHedge = 10
	maxTokenCount  = 16 * tokensPerHedge
)

// hedgePolicy decides when a slow GET is duplicated. It is safe for concurrent use.
type hedgePolicy struct {
	mutex         sync.Mutex    // guards the fields below
	medianLatency time.Duration // estimate, without the transfer time
	tokenCount    int
}

func newHedgePolicy() *hedgePolicy {
	return &hedgePolicy{medianLatency: initialMedianLatency, tokenCount: maxTokenCount}
}

// getDelay returns the time after which a GET of size bytes counts as slow.
func (p *hedgePolicy) getDelay(size int64) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return 2*p.medianLatency + time.Duration(size)*expectedTimePerByte
}

func (p *hedgePolicy) takeToken() bool {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.tokenCount < tokensPerHedge {
		return false
	}
	p.tokenCount -= tokensPerHedge
	return true
}

// recordLatency moves the estimate one step towards the sample, which converges on the median.
func (p *hedgePolicy) recordLatency(latency time.Duration, size int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.tokenCount = min(p.tokenCount+1, maxTokenCount)
	step := p.medianLatency / 32
	if latency-time.Duration(size)*expectedTimePerByte < p.medianLatency {
		step = -step
	}
	p.medianLatency = max(p.medianLatency+step, minMedianLatency)
}
