package devcluster

import (
	"fmt"
	"math/rand/v2"
	"net"
	"sync"
)

// Random ports come from below the kernel's ephemeral range, so that no outgoing connection
// takes the port of a process while it is down.
const (
	minRandomPort      = 10000
	maxRandomPort      = 32000
	randomPortAttempts = 1000
)

// PortAllocator hands out loopback addresses. It keeps the UDP port of the same number bound,
// which stops allocators in other processes from choosing a TCP port that is briefly unused.
// The zero value picks random ports.
type PortAllocator struct {
	mutex        sync.Mutex
	nextPort     int // the next of consecutive ports, or 0
	reservations []net.PacketConn
}

// AllocateAddress returns a free host:port, which stays reserved until Close.
func (a *PortAllocator) AllocateAddress() (string, error) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.nextPort != 0 {
		a.nextPort++
		return a.reservePort(a.nextPort - 1)
	}
	var err error
	for range randomPortAttempts {
		var address string
		if address, err = a.reservePort(minRandomPort + rand.N(maxRandomPort-minRandomPort)); err == nil {
			return address, nil
		}
	}
	return "", err
}

func (a *PortAllocator) reservePort(port int) (string, error) {
	address := fmt.Sprintf("127.0.0.1:%d", port)
	reservation, err := net.ListenPacket("udp", address)
	if err != nil {
		return "", fmt.Errorf("port %d is unavailable: %w", port, err)
	}
	listener, err := net.Listen("tcp", address)
	if err != nil {
		_ = reservation.Close()
		return "", fmt.Errorf("port %d is unavailable: %w", port, err)
	}
	listener.Close()
	a.reservations = append(a.reservations, reservation)
	return address, nil
}

// Close releases every reservation.
func (a *PortAllocator) Close() {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	for _, reservation := range a.reservations {
		_ = reservation.Close()
	}
	a.reservations = nil
}
