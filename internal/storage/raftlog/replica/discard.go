package replica

import (
	"errors"
	"fmt"
	"math"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/wal"
)

// A node whose disk has no room for a snapshot discards its state machine and its committed entries. It keeps its ID,
// its vote, its last position and its uncommitted entries, so it votes and takes part in a restart exactly as before.
//
// It does so only if its log lacks a committed entry, and appends nothing until it has installed a snapshot. Every quorum
// therefore has a more advanced log, whose node has a state machine: no election and no restart needs this node to lead.
//
// The steps, after each of which the process may end:
//
//  1. logpb.State.NeedsSnapshot becomes durable.
//  2. The state machine discards its state.
//  3. The uncommitted entries are written to a new segment, and compaction removes the earlier ones.
//
// The next process needs a snapshot only if its log no longer reaches back to its state machine.

// ErrStateDiscarded describes a node that cannot restart its cell.
var ErrStateDiscarded = errors.New("this node deleted its outdated ledger to make room for a snapshot, and has not received that snapshot")

// lacksEntry reports whether the log lacks the committed entry at position.
func (r *Replica) lacksEntry(position *logpb.Position) bool {
	return position.Index > r.commit && !r.log.terms.Contains(position)
}

// DiscardState begins to free the disk space of the state machine and the log for the snapshot of header. It is idempotent.
func (r *Replica) DiscardState(header *logpb.SnapshotHeader) error {
	if err := r.CheckSnapshot(header); err != nil || r.needsSnapshot {
		return err
	}
	if !r.lacksEntry(header.Position) {
		return fmt.Errorf("the log already has the snapshot's index %d", header.Position.Index)
	}
	r.config.Logger.Warn("deleting the outdated ledger to make room for a snapshot", "last_index", r.log.terms.GetLastIndex(), "snapshot_index", header.Position.Index)
	// Votes that are in flight could otherwise elect this node in a term before that of the snapshot.
	r.adoptSnapshotTerm(header)
	r.needsSnapshot, r.writer.isStateDirty, r.applier.discardWriteCount = true, true, r.lastWrite.Count+1
	r.advance()
	return nil
}

// selectDiscardTask returns nil unless step 2 is due.
func (r *Replica) selectDiscardTask() Task {
	if count := r.applier.discardWriteCount; count == 0 || r.writer.durable.WriteCount < count {
		return nil
	}
	return discardTask{}
}

type discardTask struct{}

func (discardTask) GetLane() Lane { return LaneApply }

func (discardTask) Run(storage Storage) error {
	if err := storage.StateMachine.Discard(); err != nil {
		return fmt.Errorf("discard the state machine: %w", err)
	}
	return storage.Log.Seal()
}

func (discardTask) finish(r *Replica) {
	r.applier.isRunning, r.applier.appliedIndex, r.applier.discardWriteCount = false, 0, 0
	r.election.hasCaughtUp = false
	r.writer.nextIndex, r.writer.isStateDirty = min(r.writer.nextIndex, r.commit+1), true
}

// buildDiscardingCompaction returns the task of step 3.
func (r *Replica) buildDiscardingCompaction() *compactTask {
	return &compactTask{ignoresStateMachine: true, retention: wal.Retention{DurableIndex: r.writer.durable.Commit, ExpiredIndex: math.MaxUint64, NeededIndex: math.MaxUint64}}
}
