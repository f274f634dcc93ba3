package transport

import (
	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promauto"
)

type metrics struct {
	sentMessages, sentBytes, batches, receivedBytes, droppedMessages, disconnects prometheus.Counter
}

func newMetrics(registerer prometheus.Registerer) *metrics {
	newCounter := func(name, help string) prometheus.Counter {
		return promauto.With(registerer).NewCounter(prometheus.CounterOpts{
			Name: "qcommit_peer_" + name + "_total", Help: help,
		})
	}
	return &metrics{
		sentMessages:  newCounter("sent_messages", "Messages sent to peers."),
		sentBytes:     newCounter("sent_bytes", "Bytes sent to peers."),
		batches:       newCounter("sent_batches", "Batches of messages written to peer connections."),
		receivedBytes: newCounter("received_bytes", "Bytes received from peers."),
		droppedMessages: newCounter("dropped_messages",
			"Messages dropped for a full queue, an unreachable peer or their size."),
		disconnects: newCounter("disconnects", "Outgoing peer connections that failed or could not be established."),
	}
}

func (m *metrics) countWrite(messageCount, size int) {
	m.batches.Inc()
	m.sentMessages.Add(float64(messageCount))
	m.sentBytes.Add(float64(size))
}
