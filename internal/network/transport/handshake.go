package transport

import (
	"cmp"
	"crypto/tls"
	"crypto/x509"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"time"
)

// The dialing node sends peerMagic, performs the TLS handshake if configured, and sends one byte each
// for the protocol version and the channel. The accepting node answers with that version. From version
// 2 on, each then adds its instance ID in 8 bytes.
const (
	// peerMagic starts with a byte that starts neither HTTP nor TLS.
	peerMagic       = "\xc7QCP"
	protocolVersion = 2
	// oneWayProtocolVersion carries messages only from the dialing node.
	oneWayProtocolVersion = 1
	handshakeTimeout      = 2 * time.Second
)

func requireClientCertificate(config *tls.Config) *tls.Config {
	config = config.Clone()
	config.ClientAuth = tls.RequireAndVerifyClientCert
	if config.ClientCAs == nil {
		config.ClientCAs = x509.NewCertPool() // With nil, any public certificate authority could admit a peer.
	}
	return config
}

func (l *link) sendHandshake(address string, version byte) error {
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
	if _, err := connection.Write(l.appendInstanceID([]byte{version, byte(l.key.channel)}, version)); err != nil {
		return err
	}
	var reply [1]byte
	if _, err := io.ReadFull(connection, reply[:]); err != nil {
		return err
	}
	if reply[0] != version {
		return newVersionError(reply[0])
	}
	return cmp.Or(l.readInstanceID(version), connection.SetDeadline(time.Time{}))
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
	version := request[0]
	l.key.channel = Channel(request[1])
	if version < oneWayProtocolVersion || version > protocolVersion {
		return newVersionError(version)
	}
	if l.key.channel >= ChannelCount {
		return fmt.Errorf("channel is %d, expected less than %d", l.key.channel, ChannelCount)
	}
	if err := l.readInstanceID(version); err != nil {
		return err
	}
	_, err := connection.Write(l.appendInstanceID([]byte{version}, version))
	return cmp.Or(err, connection.SetDeadline(time.Time{}))
}

func (l *link) appendInstanceID(buffer []byte, version byte) []byte {
	if version == oneWayProtocolVersion {
		return buffer
	}
	return binary.LittleEndian.AppendUint64(buffer, l.network.instanceID)
}

func (l *link) readInstanceID(version byte) error {
	if version == oneWayProtocolVersion {
		return nil
	}
	return binary.Read(l.connection, binary.LittleEndian, &l.key.instanceID)
}

func newVersionError(version byte) error {
	return fmt.Errorf("peer protocol version is %d, expected %d: all nodes need compatible releases and TLS settings",
		version, protocolVersion)
}
