//go:build !linux

package transport

import "net"

// configureSocket does nothing: without TCP_USER_TIMEOUT, the write deadline detects a stalled connection.
func configureSocket(net.Conn) error { return nil }
