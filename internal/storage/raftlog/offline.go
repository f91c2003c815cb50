package raftlog

import (
	"errors"
	"fmt"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/wal"
)

// ErrNoLog describes a directory in which no node has stored its state.
var ErrNoLog = errors.New("holds no log")

// Bootstrap creates the log of one member of a new cell. Every member must get
// the same members and firstEntry, which is committed and applied like any other.
func Bootstrap(directory, clusterID, name string, members []Member, firstEntry []byte) error {
	frame, err := replica.BuildBootstrapFrame(clusterID, name, members, firstEntry)
	if err != nil {
		return err
	}
	return createLog(directory, frame)
}

// RestoredLog continues a state machine that was restored from a backup.
type RestoredLog struct {
	// Index and Term are the state machine's DurablePosition.
	Index, Term uint64
	// Entries follow that position. Time is that of the restore.
	Entries [][]byte
	Time    time.Time
	// HistoryID becomes that of Options.
	HistoryID uint64
}

// BootstrapRestored is Bootstrap for a restored cell. Every member must get the same members and log.
func BootstrapRestored(directory, clusterID, name string, members []Member, log RestoredLog) error {
	frame, err := replica.BuildBootstrapFrame(clusterID, name, members, nil)
	if err != nil {
		return err
	}
	frame.Previous, frame.Entries = &logpb.Position{Index: log.Index, Term: log.Term}, nil
	frame.State.Term, frame.State.Commit, frame.State.Membership.Index = log.Term, log.Index, log.Index
	frame.State.Membership.HistoryId = log.HistoryID
	replica.AppendForced(frame, log.Time, log.Entries)
	return createLog(directory, frame)
}

func createLog(directory string, frame *logpb.Frame) error {
	return useStoppedLog(directory, func(log *wal.Log, contents *wal.Contents) error {
		if contents.State != nil {
			return fmt.Errorf("%s already holds the log of node %q", directory, contents.State.Name)
		}
		return log.Append(frame)
	})
}

// LogSummary describes the log of a stopped node.
type LogSummary struct {
	Name, ClusterID string
	// Address is the node's own, or empty if it is no member.
	Address string
	// Of two logs, the one with the higher LastTerm is more advanced, and at equal
	// terms the one with the higher LastIndex.
	LastTerm, LastIndex uint64
	HistoryID           uint64
	// IsIncomplete means that the node had not finished rebuilding an empty disk.
	IsIncomplete bool
	MemberNames  []string
}

// InspectLog describes the log in directory without changing it. applied is nil or the state machine's DurablePosition.
func InspectLog(directory string, applied *logpb.Position) (summary LogSummary, err error) {
	err = useExistingLog(directory, func(_ *wal.Log, contents *wal.Contents) error {
		if err := checkStateExists(contents, applied); err != nil {
			return err
		}
		last := findLastPosition(contents, applied)
		summary = LogSummary{
			Name: contents.State.Name, ClusterID: contents.State.ClusterId, LastTerm: last.Term, LastIndex: last.Index,
			IsIncomplete: contents.State.IsIncomplete, HistoryID: contents.State.Membership.GetHistoryId(),
		}
		for _, member := range contents.State.Membership.GetMembers() {
			summary.MemberNames = append(summary.MemberNames, member.Name)
			if member.Name == summary.Name {
				summary.Address = member.Address
			}
		}
		return nil
	})
	return summary, err
}

// checkStateExists returns nil if applied is nil.
func checkStateExists(contents *wal.Contents, applied *logpb.Position) error {
	if applied != nil && contents.State.NeedsSnapshot && applied.Index < contents.Terms.GetBaseIndex() {
		return fmt.Errorf("%w. Recover from another node, or restore a backup", replica.ErrStateDiscarded)
	}
	return nil
}

// findLastPosition returns the position after which the node would continue. Entries are applied without
// waiting for the local disk, and a starting node discards a log that lacks the applied one.
func findLastPosition(contents *wal.Contents, applied *logpb.Position) *logpb.Position {
	if applied.GetIndex() > contents.State.Commit && !contents.Terms.Contains(applied) {
		return applied
	}
	return contents.Terms.GetPosition(contents.Terms.GetLastIndex())
}

// ForceRecovery makes a stopped node restart its cell alone. Every committed
// entry that its log lacks is lost, and the other members must be emptied. entries
// are appended to the log. applied is as for InspectLog, and historyID becomes that of Options.
func ForceRecovery(directory string, applied *logpb.Position, historyID uint64, entries ...[]byte) error {
	return useExistingLog(directory, func(log *wal.Log, contents *wal.Contents) error {
		if err := checkStateExists(contents, applied); err != nil {
			return err
		}
		last := findLastPosition(contents, applied)
		if last.Index == 0 {
			return fmt.Errorf("the log in %s has no entries", directory)
		}
		state, err := replica.BuildForcedState(contents.State)
		if err != nil {
			return err
		}
		state.Term, state.Commit = max(state.Term, last.Term), max(state.Commit, applied.GetIndex())
		state.Membership.HistoryId = historyID
		frame := &logpb.Frame{State: state, Previous: last}
		replica.AppendForced(frame, time.Now(), entries)
		return log.Append(frame)
	})
}

func useExistingLog(directory string, use func(*wal.Log, *wal.Contents) error) error {
	if _, err := vfs.Default.Stat(directory); err != nil {
		return err
	}
	return useStoppedLog(directory, func(log *wal.Log, contents *wal.Contents) error {
		if contents.State == nil {
			return fmt.Errorf("%s %w", directory, ErrNoLog)
		}
		return use(log, contents)
	})
}

func useStoppedLog(directory string, use func(*wal.Log, *wal.Contents) error) error {
	log, contents, err := wal.Open(vfs.Default, directory, defaultSegmentBytes)
	if err != nil {
		return err
	}
	return errors.Join(use(log, contents), log.Close())
}
