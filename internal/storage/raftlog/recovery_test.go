package raftlog_test

import (
	"errors"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/wal"
)

// An entry is committed on two nodes. One of them loses it and the other stops.
// Plain Raft would now elect a leader without the entry.
func TestOldOrEmptyDiskCannotOutvoteCommittedEntry(t *testing.T) {
	// Without a witness, nothing shows that a disk is old.
	for fault, expectedReason := range map[string]string{"old disk": "cannot prove that its disks are current", "empty disk": "vireo recover"} {
		t.Run(fault, func(t *testing.T) {
			c := startCluster(t, 3)
			holder, victim, lagging := c.nodes[0], c.nodes[1], c.nodes[2]
			c.stop(victim)
			oldDirectory := c.copyDirectory(victim)
			c.start(victim)
			c.waitUntilHealthy()
			c.stop(lagging)
			c.commit(3, 100)
			c.stop(holder, victim)
			if victim.directory = oldDirectory; fault == "empty disk" {
				c.wipe(victim)
			}
			c.start(victim, lagging)
			for _, node := range []*testNode{victim, lagging} {
				waitForReason(t, node, "Absent: log-0.") // the two have heard each other
				waitForReason(t, node, expectedReason)
			}
			c.start(holder)
			c.waitUntilHealthy()
		})
	}
}

func TestWipedNodeRejoinsByItself(t *testing.T) {
	c := startCluster(t, 5)
	c.commit(5, 100)
	for _, node := range c.nodes[:2] {
		c.stop(node)
		c.wipe(node)
	}
	c.start(c.nodes[:2]...)
	c.waitUntilHealthy()
	c.stop(c.nodes[2:4]...)
	c.commit(1, 100)
}

func TestRestartedMajorityRecoversWithTheSurvivor(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(5, 100)
	leader, _ := c.waitForLeader()
	followers := c.listOthers(leader)
	c.stop(followers...)
	c.start(followers...)
	c.waitUntilHealthy()
}

func TestEmptyDirectoriesNeverFormACell(t *testing.T) {
	c := newCluster(t, 1)
	c.wipe(c.nodes[0])
	c.start(c.nodes...)
	waitForReason(t, c.nodes[0], "vireo init")
}

func TestLostMajorityNeedsForcedRecovery(t *testing.T) {
	c := startCluster(t, 3)
	survivor := c.waitUntilHealthy()
	others := c.listOthers(survivor)
	// The two others could commit an entry before the survivor has written it.
	c.stop(others[1])
	c.commit(5, 100)
	_, oldTerm := c.waitForLeader()
	c.stop(c.nodes...)
	supersededDirectory := others[0].directory
	c.wipe(others[0])
	c.wipe(others[1])
	c.start(c.nodes...)
	waitForReason(t, survivor, "lost their data")
	if err := raftlog.ForceRecovery(survivor.getLogDirectory(), nil, 0); err == nil || !strings.Contains(err.Error(), "lock") {
		t.Fatalf("ForceRecovery of a running node returned %v, expected a lock error", err)
	}
	c.stop(survivor)
	require.NoError(t, raftlog.ForceRecovery(survivor.getLogDirectory(), nil, 0))
	c.start(survivor)
	c.waitUntilHealthy()
	if _, term := c.waitForLeader(); term < oldTerm+1000 {
		t.Fatalf("term %d is too close to term %d, which the lost members may have passed", term, oldTerm)
	}

	c.stop(others[0])
	others[0].directory = supersededDirectory
	c.start(others[0])
	if err := c.waitForExit(others[0]); !errors.Is(err, replica.ErrSuperseded) {
		t.Fatalf("a node with data from before the recovery returned %v, expected ErrSuperseded", err)
	}
}

func TestOldMajorityWithItsOwnLeaderStopsAfterAForcedRecovery(t *testing.T) {
	c := startCluster(t, 3)
	survivor, others := c.nodes[0], c.nodes[1:]
	c.stop(survivor)
	c.commit(1, 100)
	require.NoError(t, raftlog.ForceRecovery(survivor.getLogDirectory(), nil, 0))
	c.start(survivor)
	for _, node := range others {
		require.ErrorIs(t, c.waitForExit(node), replica.ErrSuperseded)
	}
}

func TestUnusableDirectoryIsRefused(t *testing.T) {
	c := startCluster(t, 3)
	c.commit(5, 100)
	c.waitUntilHealthy()
	require.NoError(t, c.nodes[2].machine.flush())
	c.stop(c.nodes...)
	checkRefusal := func(node *testNode, expected string) {
		t.Helper()
		if err := c.tryStart(node); err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("Open returned %v, expected %q", err, expected)
		}
	}

	c.nodes[0].directory = c.nodes[1].directory
	checkRefusal(c.nodes[0], `belongs to node "log-1"`)

	require.NoError(t, os.Truncate(filepath.Join(c.nodes[1].getLogDirectory(), "0000000000000001.wal"), 10))
	checkRefusal(c.nodes[1], "Move the node's data directory aside")

	require.NoError(t, os.RemoveAll(c.nodes[2].getLogDirectory()))
	checkRefusal(c.nodes[2], wal.ErrCorrupt.Error())
}

func TestBootstrapIsPrivateAndHappensOnce(t *testing.T) {
	c := newCluster(t, 1)
	node := c.nodes[0]
	info, err := os.Stat(node.getLogDirectory())
	require.NoError(t, err)
	if mode := info.Mode().Perm(); mode != 0o700 {
		t.Errorf("the directory has mode %o, expected 700", mode)
	}
	if err := raftlog.Bootstrap(node.getLogDirectory(), clusterID, node.Name, c.seeds, nil); err == nil {
		t.Error("a second Bootstrap succeeded")
	}
}
