package raftlog

import (
	"fmt"

	"golang.org/x/sys/unix"
)

// DefaultWitnessDirectory is memory-backed, and writable for services and containers.
const DefaultWitnessDirectory = "/dev/shm"

func checkMemoryBacked(directory string) error {
	var filesystem unix.Statfs_t
	if err := unix.Statfs(directory, &filesystem); err != nil {
		return fmt.Errorf("%s: %w", directory, err)
	}
	if filesystem.Type != unix.TMPFS_MAGIC {
		return fmt.Errorf("%s is not on a tmpfs, so it could be restored together with the disk", directory)
	}
	return nil
}
