package transport

import (
	"cmp"
	"net"
	"syscall"

	"golang.org/x/sys/unix"
)

// configureSocket makes the kernel close a connection whose data stays unacknowledged for progressTimeout.
func configureSocket(socket net.Conn) error {
	rawSocket, err := socket.(syscall.Conn).SyscallConn()
	if err != nil {
		return err
	}
	var optionError error
	err = rawSocket.Control(func(descriptor uintptr) {
		optionError = unix.SetsockoptInt(int(descriptor), unix.IPPROTO_TCP, unix.TCP_USER_TIMEOUT,
			int(progressTimeout.Milliseconds()))
	})
	return cmp.Or(err, optionError)
}
