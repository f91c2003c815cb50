package raftlog

import (
	"errors"
	"fmt"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

// ErrDataInTheWay ends a node whose disk has room for the leader's snapshot only
// without the node's own data, all of which a quorum of other members holds. The
// caller is to empty the data directory and start the node again.
var ErrDataInTheWay = errors.New("the disk has no room for a snapshot beside this node's stale data")

// logRoomDivisor gives a part of the disk that is less than the members of a full cell keep free.
const logRoomDivisor = 64

// checkRoom returns nil if the new files of header fit on the disk.
func (n *Node) checkRoom(header *logpb.SnapshotHeader, isDispensable bool) error {
	usage, err := n.options.FS.GetDiskUsage(n.options.Directory)
	if err != nil {
		return err
	}
	// The log must be able to grow meanwhile. A segment's file is sparse, and a small disk ends it early.
	neededBytes, availableBytes := min(n.options.Limits.SegmentBytes, int64(usage.TotalBytes/logRoomDivisor)), int64(usage.AvailBytes)
	for _, file := range header.Files {
		if !file.IsKept {
			neededBytes += file.SizeBytes
		}
	}
	if neededBytes <= availableBytes {
		return nil
	}
	if isDispensable && n.options.StateDirectory != "" {
		// The listing fails if the state machine deletes a file meanwhile; the leader retries.
		files, err := snapshot.ListFiles(n.options.FS, n.options.StateDirectory)
		if err != nil {
			return err
		}
		var stateBytes int64
		for _, file := range files {
			stateBytes += file.SizeBytes
		}
		if neededBytes <= availableBytes+stateBytes {
			n.stop(ErrDataInTheWay)
			return ErrDataInTheWay
		}
	}
	return fmt.Errorf("the snapshot needs %d MiB, and the disk has %d MiB available", neededBytes>>20, availableBytes>>20)
}
