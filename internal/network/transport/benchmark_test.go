package transport

import (
	"fmt"
	"slices"
	"syscall"
	"testing"
	"time"
)

// echoHandler answers each message with a short one, as a follower does.
type echoHandler struct {
	network Network
	address string
}

func (h echoHandler) HandleMessage([]byte) {
	h.network.Send(Replication, h.address, rawMessage("acknowledged"))
}
func (echoHandler) HandleDisconnect(string) {}

func getCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireSuccess(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureRoundTrips reports the latency of a window of messages, and the CPU time of both sides per message.
func measureRoundTrips(b *testing.B, send func(rawMessage), replies <-chan []byte) {
	for _, shape := range []struct{ size, window int }{{2 << 10, 1}, {2 << 10, 16}, {64 << 10, 1}} {
		b.Run(fmt.Sprintf("size=%d/window=%d", shape.size, shape.window), func(b *testing.B) {
			message, startCPUTime := make(rawMessage, shape.size), getCPUTime(b)
			var latencies []time.Duration
			for b.Loop() {
				startTime := time.Now()
				for range shape.window {
					send(message)
				}
				for range shape.window {
					<-replies
				}
				latencies = append(latencies, time.Since(startTime))
			}
			b.ReportMetric(float64(getCPUTime(b)-startCPUTime)/1e3/float64(b.N*shape.window), "cpu-us/message")
			slices.Sort(latencies)
			b.ReportMetric(float64(latencies[len(latencies)/2])/1e3, "p50-us")
			b.ReportMetric(float64(latencies[len(latencies)*99/100])/1e3, "p99-us")
		})
	}
}

func BenchmarkTCP(b *testing.B) {
	source, destination := startNode(b, TCPOptions{}), startNode(b, TCPOptions{})
	destination.SetHandler(Replication, echoHandler{destination, source.address})
	measureRoundTrips(b, func(message rawMessage) { source.Send(Replication, destination.address, message) },
		source.messages)
}
