package raftlog

import (
	"errors"
	"fmt"
	"io/fs"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

const (
	// logRoomDivisor gives a part of the disk that is less than the members of a full cell keep free.
	logRoomDivisor = 64
	// discardTimeout bounds the wait for the space of deleted files. The sender then tries again.
	discardTimeout      = 30 * time.Second
	discardPollInterval = 20 * time.Millisecond
)

// makeRoom returns nil once the files of header fit on the disk, in place of those in directory. It
// discards the node's state and committed entries if that is both necessary and sufficient.
func (n *Node) makeRoom(header *logpb.SnapshotHeader, directory string) error {
	neededBytes, availableBytes, err := n.measureRoom(header, directory)
	if err != nil || neededBytes <= availableBytes {
		return err
	}
	// The listing fails if the state machine deletes a file meanwhile; the leader retries.
	stateBytes, err := n.measureDirectory(n.options.StateDirectory)
	if err != nil {
		return err
	}
	if ownBytes := stateBytes + n.storage.Log.CountBytes(); neededBytes > availableBytes+ownBytes {
		return noRoomError{fmt.Errorf("the snapshot needs %d MiB, and the disk has %d MiB available and %d MiB of this node's data; enlarge it",
			neededBytes>>20, availableBytes>>20, ownBytes>>20)}
	}
	n.withReplica(func(r *replica.Replica) { err = r.DiscardState(header) })
	for deadline := time.Now().Add(discardTimeout); err == nil && neededBytes > availableBytes; {
		if time.Now().After(deadline) {
			return noRoomError{fmt.Errorf("the snapshot needs %d MiB, and the disk has %d MiB available", neededBytes>>20, availableBytes>>20)}
		}
		select {
		case <-n.lifetime.Done():
			return n.lifetime.Err()
		case <-time.After(discardPollInterval):
		}
		neededBytes, availableBytes, err = n.measureRoom(header, directory)
	}
	return err
}

// noRoomError is the refusal of a snapshot that does not fit on its receiver's disk.
type noRoomError struct{ error }

func isNoRoomError(err error) bool { return errors.As(err, new(noRoomError)) }

// measureRoom counts the previous round of the transfer, in directory, as available: each of its files is kept or deleted.
func (n *Node) measureRoom(header *logpb.SnapshotHeader, directory string) (neededBytes, availableBytes int64, _ error) {
	usage, usageError := n.options.FS.GetDiskUsage(n.options.Directory)
	receivedBytes, err := n.measureDirectory(directory)
	// The log must be able to grow meanwhile. A segment's file is sparse, and a small disk ends it early.
	logRoomBytes := min(n.options.Limits.SegmentBytes, int64(usage.TotalBytes/logRoomDivisor))
	return logRoomBytes + sumFileBytes(header.Files), int64(usage.AvailBytes) + receivedBytes, errors.Join(usageError, err)
}

// measureDirectory returns 0 if directory does not exist.
func (n *Node) measureDirectory(directory string) (sizeBytes int64, _ error) {
	if _, err := n.options.FS.Stat(directory); errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	files, err := snapshot.ListFiles(n.options.FS, directory)
	return sumFileBytes(files), err
}

func sumFileBytes(files []*logpb.SnapshotFile) (sizeBytes int64) {
	for _, file := range files {
		sizeBytes += file.SizeBytes
	}
	return sizeBytes
}
