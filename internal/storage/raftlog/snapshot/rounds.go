package snapshot

import (
	"strconv"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// lastRoundsPerLog is how many times the last round of a transfer fits into the
// log that a leader keeps for a member that is behind.
const lastRoundsPerLog = 32

// Round is one snapshot of a transfer.
type Round struct {
	// Number counts from 1.
	Number    int
	Directory string
	Index     uint64
	Files     []*logpb.SnapshotFile
	// SentBytes is the size of the files that are not kept.
	SentBytes    int64
	HasSuccessor bool
}

// Source prepares the rounds of one transfer, each with only the files that the
// one before it lacked, until little is new. Sending a large state takes longer
// than the log lasts, so the member could not catch up from the first one.
type Source struct {
	FS vfs.FS
	// Root is an empty directory, which the caller removes afterwards.
	Root        string
	MaxLogBytes int64
	// TakeSnapshot creates directory, with the state as of index.
	TakeSnapshot func(directory string) (index uint64, err error)
	// IsSameFile must report true only for two files with the same content.
	IsSameFile func(filesystem vfs.FS, firstPath, secondPath string) bool

	previous Round
}

// PrepareRound takes the next snapshot and removes the previous one.
func (s *Source) PrepareRound() (round Round, err error) {
	round.Number = s.previous.Number + 1
	round.Directory = s.FS.PathJoin(s.Root, strconv.Itoa(round.Number))
	if round.Index, err = s.TakeSnapshot(round.Directory); err != nil {
		return Round{}, err
	}
	if round.Files, err = ListFiles(s.FS, round.Directory); err != nil {
		return Round{}, err
	}
	isFirst := round.Number == 1
	for _, file := range round.Files {
		file.IsKept = !isFirst && s.IsSameFile(s.FS, s.FS.PathJoin(round.Directory, file.Path), s.FS.PathJoin(s.previous.Directory, file.Path))
		if !file.IsKept {
			round.SentBytes += file.SizeBytes
		}
	}
	round.HasSuccessor = round.SentBytes > s.MaxLogBytes/lastRoundsPerLog && (isFirst || round.SentBytes < s.previous.SentBytes)
	if !isFirst {
		err = s.FS.RemoveAll(s.previous.Directory)
	}
	s.previous = round
	return round, err
}

// IsHardLink reports whether two paths name one file.
func IsHardLink(filesystem vfs.FS, firstPath, secondPath string) bool {
	first, firstError := filesystem.Stat(firstPath)
	second, secondError := filesystem.Stat(secondPath)
	if firstError != nil || secondError != nil {
		return false
	}
	a, hasInode := first.Sys().(*syscall.Stat_t)
	b, _ := second.Sys().(*syscall.Stat_t)
	return hasInode && a.Dev == b.Dev && a.Ino == b.Ino
}
