//go:build !linux

package objstore

import "net"

// getSendQueueSize returns 0, so bytes count as transferred when the socket accepts them.
func getSendQueueSize(net.Conn) int { return 0 }
