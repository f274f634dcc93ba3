package objstore

import (
	"net"

	"golang.org/x/sys/unix"
)

// getSendQueueSize returns the bytes written to connection that its peer has not acknowledged, or 0
// if that is unknown. The queue holds megabytes, which take minutes on a congested link.
func getSendQueueSize(connection net.Conn) (size int) {
	tcp, isTCP := connection.(*net.TCPConn)
	if !isTCP {
		return 0
	}
	if socket, err := tcp.SyscallConn(); err == nil {
		// Both calls fail only for a closed connection, which ends the attempt.
		_ = socket.Control(func(descriptor uintptr) { size, _ = unix.IoctlGetInt(int(descriptor), unix.SIOCOUTQ) })
	}
	return size
}
