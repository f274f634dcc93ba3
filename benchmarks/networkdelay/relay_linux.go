package main

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"log"
	"os/exec"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

const (
	deviceName    = "delay"
	maxPacketSize = 65535
	// routingScript sends every packet from a local socket to the TUN device, by a rule that precedes the local
	// table. A packet that a relay writes back does not match that rule, and is delivered.
	routingScript = `
		ip link set dev lo up
		ip link set dev "$1" mtu "$2" txqueuelen 10000 up
		echo 1 >"/proc/sys/net/ipv4/conf/$1/accept_local"
		echo 1 >"/proc/sys/net/ipv4/conf/$1/route_localnet"
		ip route add 127.0.0.0/8 dev "$1" src 127.0.0.1 table 100
		ip rule add priority 1 iif lo table 100
		ip rule add priority 2 table local
		ip rule delete priority 0`
)

// startRelays creates a TUN device with one queue and one relay for each of histograms, and routes the loopback traffic
// through it. The kernel assigns each connection to one queue, so its packets stay in order.
func startRelays(delay time.Duration, histograms []latenessHistogram) error {
	for index := range histograms {
		descriptor, err := openDeviceQueue()
		if err != nil {
			return fmt.Errorf("create the TUN device %q: %w", deviceName, err)
		}
		go func() {
			err := relayPackets(descriptor, delay, &histograms[index])
			log.Fatalf("relay %d: %v", index, err)
		}()
	}
	output, err := exec.Command("sh", "-ec", routingScript, "sh", deviceName,
		fmt.Sprint(maxPacketSize)).CombinedOutput()
	if err != nil {
		return fmt.Errorf("route the loopback traffic: %w: %s", err, bytes.TrimSpace(output))
	}
	return nil
}

func openDeviceQueue() (descriptor int, err error) {
	request, err := unix.NewIfreq(deviceName)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_MULTI_QUEUE)
	descriptor, err = unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_NONBLOCK|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("open /dev/net/tun: %w", err)
	}
	return descriptor, unix.IoctlIfreq(descriptor, unix.TUNSETIFF, request)
}

// headerSize covers a queued packet's due time (8 bytes) and size (4 bytes).
const headerSize = 12

// relayPackets writes each packet back after delay, and returns only with an error. It polls instead of sleeping,
// because the wake-up of an idle virtual CPU would add a variable part of the delay. It allocates nothing per packet,
// because a garbage collection would stall all relays.
func relayPackets(descriptor int, delay time.Duration, histogram *latenessHistogram) error {
	var queue bytes.Buffer
	startTime, record := time.Now(), make([]byte, headerSize+maxPacketSize)
	for {
		size, errno := transferPacket(unix.SYS_READ, descriptor, record[headerSize:])
		if errno == 0 {
			binary.NativeEndian.PutUint64(record, uint64(time.Since(startTime)+delay))
			binary.NativeEndian.PutUint32(record[8:], uint32(size))
			queue.Write(record[:headerSize+size])
			continue // Reads have priority, so that a backlog is in queue, where histogram sees it.
		}
		if errno != unix.EAGAIN {
			return fmt.Errorf("read a packet: %w", errno)
		}
		if queue.Len() == 0 {
			continue
		}
		lateness := time.Since(startTime) - time.Duration(binary.NativeEndian.Uint64(queue.Bytes()))
		if lateness < 0 {
			continue
		}
		histogram.addPacket(lateness)
		size = int(binary.NativeEndian.Uint32(queue.Next(headerSize)[8:]))
		if _, errno := transferPacket(unix.SYS_WRITE, descriptor, queue.Next(size)); errno != 0 {
			return fmt.Errorf("write a packet: %w", errno)
		}
	}
}

// transferPacket keeps the goroutine's processor, which the runtime would hand to another thread after 20 us.
func transferPacket(call uintptr, descriptor int, packet []byte) (int, unix.Errno) {
	size, _, errno := unix.RawSyscall(
		call, uintptr(descriptor), uintptr(unsafe.Pointer(unsafe.SliceData(packet))), uintptr(len(packet)))
	return int(size), errno
}
