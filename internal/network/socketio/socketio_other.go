//go:build !linux || race

package socketio

import "net"

// Wrap returns socket. The race detector needs the calls of package syscall, which order a read after its write.
func Wrap(socket *net.TCPConn) net.Conn { return socket }
