package main

import (
	"bytes"
	"errors"
	"fmt"
	"log"
	"os/exec"
	"runtime"
	"time"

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

// startRelays creates a TUN device with one queue for each of cpus, and routes the loopback traffic through it. The
// kernel assigns each connection to one queue, so its packets stay in order. histograms has one element per CPU.
func startRelays(cpus []int, delay time.Duration, histograms []latenessHistogram) error {
	for index, cpu := range cpus {
		descriptor, err := openDeviceQueue()
		if err != nil {
			return fmt.Errorf("create the TUN device %q: %w", deviceName, err)
		}
		go func() {
			err := relayPackets(descriptor, cpu, delay, &histograms[index])
			log.Fatalf("relay on CPU %d: %v", cpu, err)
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

type delayedPacket struct {
	size    int
	dueTime time.Time
}

// relayPackets writes each packet back after delay, and returns only with an error. It polls instead of sleeping,
// because the wake-up of an idle virtual CPU would add a variable part of the delay.
func relayPackets(descriptor, cpu int, delay time.Duration, histogram *latenessHistogram) error {
	runtime.LockOSThread()
	var affinity unix.CPUSet
	affinity.Set(cpu)
	if err := unix.SchedSetaffinity(0, &affinity); err != nil {
		return fmt.Errorf("set the CPU affinity: %w", err)
	}
	var packets []delayedPacket
	var contents bytes.Buffer
	readBuffer := make([]byte, maxPacketSize)
	for {
		size, err := unix.Read(descriptor, readBuffer)
		if err == nil {
			contents.Write(readBuffer[:size])
			packets = append(packets, delayedPacket{size, time.Now().Add(delay)})
			continue // Reads have priority, so that a backlog is in packets, where histogram sees it.
		}
		if !errors.Is(err, unix.EAGAIN) {
			return fmt.Errorf("read a packet: %w", err)
		}
		if len(packets) == 0 {
			continue
		}
		lateness := time.Since(packets[0].dueTime)
		if lateness < 0 {
			continue
		}
		histogram.addPacket(lateness)
		if _, err := unix.Write(descriptor, contents.Next(packets[0].size)); err != nil {
			return fmt.Errorf("write a packet: %w", err)
		}
		packets = packets[1:]
	}
}
