package localcluster

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/netip"
	"sync"

	"example.com/vireo/internal/ops/config"
)

// Ports come from below the ephemeral ranges of Linux (32768), macOS (49152) and
// gVisor (16000), so no outgoing connection takes the port of a stopped node.
const (
	firstPort = 10000
	portCount = 6000
)

// PortSet reserves TCP ports for child processes. It holds the UDP port of the
// same number as a lock: other clusters on the machine honour it, it does not
// obstruct the child, and the kernel releases it if this process dies.
type PortSet struct {
	mutex sync.Mutex
	locks map[string]net.PacketConn
}

// ReserveAny returns a free loopback address.
func (ports *PortSet) ReserveAny() (string, error) {
	var err error
	for _, offset := range rand.Perm(portCount) {
		address := fmt.Sprintf("127.0.0.1:%d", firstPort+offset)
		if err = ports.reserveUnpinned(address); err == nil {
			return address, nil
		}
	}
	return "", fmt.Errorf("no port from %d to %d is free: %w", firstPort, firstPort+portCount-1, err)
}

// PinAddress makes ReserveAny skip address in every process until pin is closed, also while the cluster
// that owns address is stopped. The pin is the UDP port that is lower by portCount.
func PinAddress(address string) (pin io.Closer, err error) {
	parsed, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	return net.ListenPacket("udp", netip.AddrPortFrom(parsed.Addr(), parsed.Port()-portCount).String())
}

// reserveUnpinned probes the pin only under the port's lock, so that the probe never makes the owner's PinAddress fail.
func (ports *PortSet) reserveUnpinned(address string) error {
	if err := ports.reserve(address); err != nil {
		return err
	}
	pin, err := PinAddress(address)
	if err != nil {
		ports.release(address)
		return err
	}
	return pin.Close()
}

// ReserveCells names the log nodes of a local cluster, and gives each a free loopback address.
func (ports *PortSet) ReserveCells(cellCount int) ([]config.Cell, error) {
	cells := make([]config.Cell, cellCount)
	for cellIndex := range cells {
		cell, err := ports.reserveCell(cellIndex)
		if err != nil {
			return nil, err
		}
		cells[cellIndex] = cell
	}
	return cells, nil
}

func (ports *PortSet) reserveCell(cellIndex int) (cell config.Cell, _ error) {
	for index := range membersPerCell {
		address, err := ports.ReserveAny()
		if err != nil {
			return cell, err
		}
		cell.Members = append(cell.Members, config.Member{Name: fmt.Sprintf("log-%d-%d", cellIndex, index+1), Address: address})
	}
	return cell, nil
}

// hold is reserve for an address that this set may have reserved already.
func (ports *PortSet) hold(address string) error {
	ports.mutex.Lock()
	_, isHeld := ports.locks[address]
	ports.mutex.Unlock()
	if isHeld {
		return nil
	}
	return ports.reserve(address)
}

func (ports *PortSet) reserve(address string) error {
	lock, err := net.ListenPacket("udp", address)
	if err != nil {
		return err
	}
	probe, err := net.Listen("tcp", address)
	if err != nil {
		_ = lock.Close()
		return err
	}
	ports.mutex.Lock()
	defer ports.mutex.Unlock()
	if ports.locks == nil {
		ports.locks = make(map[string]net.PacketConn)
	}
	ports.locks[address] = lock
	return probe.Close()
}

func (ports *PortSet) release(address string) {
	ports.mutex.Lock()
	defer ports.mutex.Unlock()
	_ = ports.locks[address].Close()
	delete(ports.locks, address)
}

// ReleaseAll ends every reservation.
func (ports *PortSet) ReleaseAll() {
	ports.mutex.Lock()
	defer ports.mutex.Unlock()
	for _, lock := range ports.locks {
		_ = lock.Close()
	}
	clear(ports.locks)
}
