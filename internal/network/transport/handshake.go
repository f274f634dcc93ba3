package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"time"
)

// The dialing node sends peerMagic, performs the TLS handshake if configured, and starts this exchange:
//
//	dialing node:   | version: 1 | channel: 1 | instance ID: 8 |
//	accepting node: | version: 1 | instance ID: 8 | length: 2 | advertised address |
//	dialing node:   | length: 2 | dialed address |
//
// Equal addresses prove that the dialed name has led to the right node. Release 0.4.0 refuses any other version and
// knows no addresses. Its instance IDs are odd, so later releases use even ones, and omit the addresses for an odd one.
const (
	// peerMagic starts with a byte that starts neither HTTP nor TLS.
	peerMagic        = "\xc7QCP"
	protocolVersion  = 2
	handshakeTimeout = 2 * time.Second
)

func generateInstanceID() uint64 { return rand.Uint64()<<2 | 2 }

// hasIdentity reports whether the peer takes part in the exchange of addresses.
func (l *link) hasIdentity() bool { return l.key.instanceID%2 == 0 }

func requireClientCertificate(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	if config.ClientCAs == nil {
		config.ClientCAs = x509.NewCertPool() // With nil, any public certificate authority could admit a peer.
	}
	return config
}

func (l *link) sendHandshake(address string) error {
	connection := l.connection
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	if _, err := io.WriteString(connection, peerMagic); err != nil {
		return err
	}
	if config := l.network.options.ClientTLS.Clone(); config != nil {
		config.DynamicRecordSizingDisabled = true
		if config.ServerName == "" {
			config.ServerName, _, _ = net.SplitHostPort(address) // The dial has validated address.
		}
		if _, err := connection.StartTLS(tls.Client, config); err != nil {
			return err
		}
	}
	if _, err := connection.Write(l.appendInstanceID(protocolVersion, byte(l.key.channel))); err != nil {
		return err
	}
	var reply [1]byte
	if _, err := io.ReadFull(connection, reply[:]); err != nil {
		return err
	}
	if reply[0] != protocolVersion {
		return newVersionError(reply[0])
	}
	err := l.readInstanceID()
	if err == nil && l.hasIdentity() {
		if err = l.compareAddress(address); err == nil {
			_, err = connection.Write(appendAddress(nil, address))
		}
	}
	return cmp.Or(err, connection.SetDeadline(time.Time{}))
}

// receiveHandshake is the counterpart of sendHandshake.
func (l *link) receiveHandshake() error {
	connection := l.connection
	if err := connection.SetDeadline(time.Now().Add(handshakeTimeout)); err != nil {
		return err
	}
	var magic [len(peerMagic)]byte
	if _, err := io.ReadFull(connection, magic[:]); err != nil {
		return err
	}
	if string(magic[:]) != peerMagic {
		return fmt.Errorf("magic is %q, expected %q", magic, peerMagic)
	}
	if config := l.network.options.ServerTLS; config != nil {
		state, err := connection.StartTLS(tls.Server, config)
		if err != nil {
			return err
		}
		if len(state.VerifiedChains) == 0 { // GetConfigForClient can override ClientAuth.
			return errors.New("the peer presented no verified TLS certificate")
		}
	}
	var request [2]byte
	if _, err := io.ReadFull(connection, request[:]); err != nil {
		return err
	}
	l.key.channel = Channel(request[1])
	if request[0] != protocolVersion {
		return newVersionError(request[0])
	}
	if l.key.channel >= ChannelCount {
		return fmt.Errorf("channel is %d, expected less than %d", l.key.channel, ChannelCount)
	}
	if err := l.readInstanceID(); err != nil {
		return err
	}
	reply, address := l.appendInstanceID(protocolVersion), l.network.options.Address
	if l.hasIdentity() {
		reply = appendAddress(reply, address)
	}
	_, err := connection.Write(reply)
	if err == nil && l.hasIdentity() {
		err = l.compareAddress(address)
	}
	return cmp.Or(err, connection.SetDeadline(time.Time{}))
}

func (l *link) appendInstanceID(prefix ...byte) []byte {
	return binary.LittleEndian.AppendUint64(prefix, l.network.instanceID)
}

func (l *link) readInstanceID() error {
	return binary.Read(l.connection, binary.LittleEndian, &l.key.instanceID)
}

func appendAddress(buffer []byte, address string) []byte {
	return append(binary.LittleEndian.AppendUint16(buffer, uint16(len(address))), address...)
}

// compareAddress reads the peer's address, and sets l.isMisdirected.
func (l *link) compareAddress(expected string) error {
	var length uint16
	if err := binary.Read(l.connection, binary.LittleEndian, &length); err != nil {
		return err
	}
	address := make([]byte, length)
	_, err := io.ReadFull(l.connection, address)
	l.isMisdirected = string(address) != expected
	return err
}

func newVersionError(version byte) error {
	return fmt.Errorf("peer protocol version is %d, expected %d: all nodes need the same TLS settings and release "+
		"0.4.0 or later; upgrade every node to 0.4.0 first, or stop all nodes and start them with this release",
		version, protocolVersion)
}
