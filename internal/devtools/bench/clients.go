package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/qcommit/qcommit/client"
)

// clientPool holds independent SDK clients, which share no connection and no partition map.
type clientPool struct {
	options client.Options
	clients []atomic.Pointer[client.Client]

	mutex sync.Mutex
	// replaced is guarded by mutex. It holds the clients whose requests may still be in flight.
	replaced map[*client.Client]struct{}
}

func newClientPool(options client.Options, count int) (*clientPool, error) {
	pool := &clientPool{
		options:  options,
		clients:  make([]atomic.Pointer[client.Client], count),
		replaced: map[*client.Client]struct{}{},
	}
	for index := range count {
		if err := pool.replaceClient(index); err != nil {
			return nil, err
		}
	}
	return pool, nil
}

// newBulkPool returns clients for unpaced work.
func (p *clientPool) newBulkPool() (*clientPool, error) {
	const maxCount = 8
	options := p.options
	options.Timeout = max(options.Timeout, client.DefaultTimeout)
	return newClientPool(options, min(len(p.clients), maxCount))
}

func (p *clientPool) getClient(index int) *client.Client {
	return p.clients[index%len(p.clients)].Load()
}

func (p *clientPool) connectClients(ctx context.Context) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(16)
	for index := range p.clients {
		group.Go(func() error { return p.getClient(index).Connect(ctx) })
	}
	return group.Wait()
}

// replaceClient installs a client that is not connected, so its first requests pay for the connections.
// The previous one is closed when its requests have timed out at the latest.
func (p *clientPool) replaceClient(index int) error {
	created, err := client.New(p.options)
	if err != nil {
		return err
	}
	previous := p.clients[index].Swap(created)
	if previous == nil {
		return nil
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.replaced[previous] = struct{}{}
	time.AfterFunc(p.options.Timeout, func() {
		previous.Close()
		p.mutex.Lock()
		defer p.mutex.Unlock()
		delete(p.replaced, previous)
	})
	return nil
}

// runReplacements replaces random clients until ctx ends, so that they live meanLifetime on average.
func (p *clientPool) runReplacements(ctx context.Context, meanLifetime time.Duration) error {
	meanInterval := float64(meanLifetime) / float64(len(p.clients))
	for {
		select {
		case <-ctx.Done():
			return nil
		case <-time.After(time.Duration(rand.ExpFloat64() * meanInterval)):
		}
		if err := p.replaceClient(rand.IntN(len(p.clients))); err != nil {
			return err
		}
	}
}

func (p *clientPool) closeClients() {
	for index := range p.clients {
		p.getClient(index).Close()
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for previous := range p.replaced {
		previous.Close()
	}
}
