package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
)

// Ports come from below the default ephemeral ranges of Linux and macOS, so that no outgoing
// connection takes the port of a stopped node. They are above 10080, the highest port that browsers and fetch refuse.
const (
	firstPort = 10081
	lastPort  = 32767
)

// PortReservations holds the UDP port with the number of each TCP port that the cluster uses. Other
// clusters therefore avoid those ports even while no process listens on them.
type PortReservations struct {
	sockets []net.PacketConn
}

// reserveAddress fails if address is reserved or has a TCP listener.
func (r *PortReservations) reserveAddress(address string) error {
	socket, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		socket.Close()
		return err
	}
	r.sockets = append(r.sockets, socket)
	return listener.Close()
}

// AllocateAddress reserves a free loopback address.
func (r *PortReservations) AllocateAddress() (address string, err error) {
	for range 1000 {
		address = fmt.Sprintf("127.0.0.1:%d", firstPort+rand.IntN(lastPort-firstPort+1))
		if err = r.reserveAddress(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no free loopback port from %d to %d: %w", firstPort, lastPort, err)
}

// ReleaseAll ends all reservations.
func (r *PortReservations) ReleaseAll() {
	for _, socket := range r.sockets {
		socket.Close()
	}
	r.sockets = nil
}
