package raftlog_test

import (
	"context"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/sys/testwait"
)

type delayedConnection struct {
	net.Conn
	transferredBytes *atomic.Int64
	isDelayed        func() bool
}

func (c delayedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer)
	c.transferredBytes.Add(int64(count))
	return count, err
}

func (c delayedConnection) Write(data []byte) (int, error) {
	if c.isDelayed() {
		time.Sleep(40 * time.Millisecond)
	}
	c.transferredBytes.Add(int64(len(data)))
	return c.Conn.Write(data)
}

func dialDelayed(transferredBytes *atomic.Int64, isDelayed func(address string) bool) transport.SocketDialFunc {
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, network, address)
		return delayedConnection{connection, transferredBytes, func() bool { return isDelayed(address) }}, err
	}
}

func TestLeaderWithSlowLinksNeedsATransfer(t *testing.T) {
	c := newCluster(t, 3)
	var slowNode atomic.Pointer[testNode]
	c.configure = func(options *raftlog.Options) {
		options.Dialer.DialSocket = dialDelayed(new(atomic.Int64), func(address string) bool {
			node := slowNode.Load()
			return node != nil && (node.Name == options.Name || node.Address == address)
		})
		// The nodes share one machine, and stalls that affect all of them rightly outweigh the links' delay.
		options.AdjustHealth = func(health *replica.Health) { health.StallRatio, health.StealRatio = 0, 0 }
	}
	c.start(c.nodes...)
	testwait.Until(t, "the leader needs a transfer", func() bool {
		leader, _ := c.waitForLeader()
		slowNode.Store(leader)
		return leader.Status().NeedsTransfer
	})
}

func TestEntriesAreCompressedOnSlowLinks(t *testing.T) {
	const entryBytes = 1 << 20
	c := newCluster(t, 3)
	var transferredBytes atomic.Int64
	c.configure = func(options *raftlog.Options) {
		options.Dialer.DialSocket = dialDelayed(&transferredBytes, func(string) bool { return true })
	}
	c.start(c.nodes...)
	testwait.Until(t, "an entry of zeros reaches every member in a fraction of its size", func() bool {
		transferredBytes.Store(0)
		c.commit(1, entryBytes)
		c.waitUntilHealthy()
		return transferredBytes.Load() < entryBytes/4
	})
}

func TestTransferEndsSoonIfNoSuccessorCanBeElected(t *testing.T) {
	c := startCluster(t, 3)
	leader, _ := c.waitForLeader()
	c.stop(c.listOthers(leader)...)
	testwait.Until(t, "the node has no leader", func() bool { return leader.Status().Leader == "" })
	ctx, cancel := context.WithTimeout(t.Context(), waitTimeout)
	defer cancel()
	require.ErrorContains(t, leader.TransferLeadership(ctx), "no node was elected")
}

// narrowConnection stalls for good at the first read or write above 1400 bytes while isNarrow holds, as TCP does on a path that drops such packets.
type narrowConnection struct {
	net.Conn
	isNarrow  func() bool
	isStalled atomic.Bool
}

func (c *narrowConnection) dropsBytes(count int) bool {
	c.isStalled.CompareAndSwap(false, count > 1400 && c.isNarrow())
	return c.isStalled.Load()
}

func (c *narrowConnection) Read(buffer []byte) (int, error) {
	for {
		if count, err := c.Conn.Read(buffer); err != nil || !c.dropsBytes(count) {
			return count, err
		}
	}
}

func (c *narrowConnection) Write(data []byte) (int, error) {
	if c.dropsBytes(len(data)) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestLeaderWithSmallEntriesResignsIfLargePacketsAreDropped(t *testing.T) {
	c := newCluster(t, 3)
	var narrowNode atomic.Pointer[testNode]
	c.configure = func(options *raftlog.Options) {
		options.Dialer.DialSocket = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return &narrowConnection{Conn: connection, isNarrow: func() bool {
				node := narrowNode.Load()
				return node != nil && (node.Name == options.Name || node.Address == address)
			}}, err
		}
	}
	c.start(c.nodes...)
	leader := c.waitUntilHealthy()
	narrowNode.Store(leader)
	testwait.Until(t, "another node leads", func() bool {
		leader.Propose(leader.Status().Term, []byte("small"))
		return slices.ContainsFunc(c.listOthers(leader), func(node *testNode) bool { return node.machine.getLeadingTerm() != 0 })
	})
}
