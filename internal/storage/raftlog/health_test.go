package raftlog_test

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/sys/testwait"
)

type delayedConnection struct {
	net.Conn
	isDelayed func() bool
}

func (c delayedConnection) Write(data []byte) (int, error) {
	if c.isDelayed() {
		time.Sleep(40 * time.Millisecond)
	}
	return c.Conn.Write(data)
}

func TestLeaderWithSlowLinksNeedsATransfer(t *testing.T) {
	c := newCluster(t, 3)
	var slowNode atomic.Pointer[testNode]
	c.configure = func(options *raftlog.Options) {
		options.Dialer.DialSocket = func(ctx context.Context, network, address string) (net.Conn, error) {
			connection, err := new(net.Dialer).DialContext(ctx, network, address)
			return delayedConnection{connection, func() bool {
				node := slowNode.Load()
				return node != nil && (node.Name == options.Name || node.Address == address)
			}}, err
		}
	}
	c.start(c.nodes...)
	testwait.Until(t, "the leader needs a transfer", func() bool {
		leader, _ := c.waitForLeader()
		slowNode.Store(leader)
		return leader.Status().NeedsTransfer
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
