package daemon

import (
	"context"
	"errors"
	"net"
	"syscall"
	"time"
)

// refusesConnection reports whether the host of address is up and has no listener on its port.
func refusesConnection(ctx context.Context, address string) bool {
	dialer := net.Dialer{Timeout: time.Second}
	connection, err := dialer.DialContext(ctx, "tcp", address)
	if err == nil {
		connection.Close()
	}
	return errors.Is(err, syscall.ECONNREFUSED)
}
