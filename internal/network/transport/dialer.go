package transport

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"time"
)

const (
	// dialTimeout applies to each IP address.
	dialTimeout = time.Second
	// lookupTimeout lets a resolver wait its default 5 s for each of two failed name servers.
	lookupTimeout = 15 * time.Second
)

// dialer connects to the node that advertises one address. The resolution of its host can be slow, fail, or lead
// to another node. Only the sender's goroutine calls its methods.
type dialer struct {
	network *TCP
	channel Channel
	address string
	// verifiedIP is where the last handshake has found the node, or "". It needs no resolver.
	verifiedIP string
	// firstIndex rotates the resolved IP addresses, so that a wrong one does not hide the others.
	firstIndex int
	// wasMisdirected is the result of the last handshake after a resolution.
	wasMisdirected bool
}

func (d *dialer) dialLink() (*link, error) {
	host, port, err := net.SplitHostPort(d.address)
	if err != nil {
		return nil, err
	}
	if d.verifiedIP != "" && d.verifiedIP != host {
		if l, err := d.dialIP(d.verifiedIP, port); err == nil && l.hasIdentity() && !l.isMisdirected {
			return l, nil
		} else if err == nil {
			l.cancel(errMisdirected)
		}
	}
	ctx, cancel := context.WithTimeout(d.network.ctx, lookupTimeout)
	defer cancel()
	ips, err := d.network.options.LookupHost(ctx, cmp.Or(host, "localhost"))
	for index := range ips {
		var l *link
		ip := ips[(d.firstIndex+index)%len(ips)]
		d.verifiedIP = ""
		if l, err = d.dialIP(ip, port); err == nil {
			d.recordIdentity(l, ip, index)
			return l, nil
		}
	}
	return nil, err
}

func (d *dialer) recordIdentity(l *link, ip string, skippedCount int) {
	d.firstIndex += skippedCount
	if l.isMisdirected {
		d.firstIndex++
	} else if l.hasIdentity() {
		d.verifiedIP = ip
	}
	if l.isMisdirected && !d.wasMisdirected {
		d.network.options.Logger.Info("the address leads to a node that advertises another; it is an alias or stale",
			"address", d.address, "ip", ip, "channel", d.channel)
	}
	d.wasMisdirected = l.isMisdirected
}

func (d *dialer) dialIP(ip, port string) (*link, error) {
	t := d.network
	socket, err := (&net.Dialer{Timeout: dialTimeout}).DialContext(t.ctx, "tcp", net.JoinHostPort(ip, port))
	if err != nil {
		return nil, err
	}
	l, err := t.newLink(socket)
	if err != nil {
		return nil, err
	}
	l.key.channel = d.channel
	if err = l.sendHandshake(d.address); err == nil {
		err = t.pollers[d.channel].Add(l.connection, l)
	}
	if err != nil {
		l.cancel(err)
		return nil, fmt.Errorf("handshake: %w", err)
	}
	return l, nil
}
