package replica

import (
	"cmp"
	"errors"
	"fmt"

	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
	"go.etcd.io/raft/v3/tracker"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

const (
	// snapshotRetryTicks is the pause between two transfers to one follower.
	snapshotRetryTicks = 100
	// pinTimeoutTicks of a follower's silence end its pin on the log.
	pinTimeoutTicks = 500
)

// startSnapshots sends a snapshot to each live follower whose next entry has
// been compacted, or that has discarded its state.
func (r *Replica) startSnapshots() {
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		follower := r.leadership.followers[id]
		if follower == nil || progress.Next > r.log.terms.GetBaseIndex() && !follower.needsSnapshot {
			return
		}
		if !r.isActive(id) || follower.isReceivingSnapshot || r.ticks < follower.snapshotTick {
			return
		}
		follower.isReceivingSnapshot, follower.lacksRoom = true, false
		member := findMemberByID(r.membership, id)
		r.environment.SendSnapshot(Member{Name: member.Name, Address: member.Address}, id)
	})
}

// BeginSnapshotRound returns the header for sending round to the node with the
// given ID. The last round pins the log after it.
func (r *Replica) BeginSnapshotRound(id uint64, round snapshot.Round) (*logpb.SnapshotHeader, error) {
	terms := &r.log.terms
	if round.Index < terms.GetBaseIndex() || round.Index > terms.GetLastIndex() {
		return nil, fmt.Errorf("snapshot index %d is outside the log, (%d, %d]", round.Index, terms.GetBaseIndex(), terms.GetLastIndex())
	}
	if r.leadership != nil && r.leadership.followers[id] != nil && !round.HasSuccessor {
		r.leadership.followers[id].pinnedIndex = round.Index
	}
	return &logpb.SnapshotHeader{
		ClusterId: r.config.ClusterID, To: id, Position: terms.GetPosition(round.Index), Term: r.term, Membership: r.membership,
		Files: round.Files, HasSuccessor: round.HasSuccessor,
	}, nil
}

// updateLogPins returns the index after which entries stay despite MaxLogBytes, or
// 0. If a member lost the entries after its snapshot before it had fetched them, it
// would need another snapshot, and the same could happen to that one.
func (r *Replica) updateLogPins() (pinnedIndex uint64) {
	if r.leadership == nil {
		return 0
	}
	for id, follower := range r.leadership.followers {
		if follower.pinnedIndex == 0 {
			continue
		}
		if r.isCaughtUp(id) || r.ticks-follower.contactTick > pinTimeoutTicks {
			follower.pinnedIndex = 0
			continue
		}
		follower.pinnedIndex = max(follower.pinnedIndex, r.findMatch(id))
		pinnedIndex = min(cmp.Or(pinnedIndex, follower.pinnedIndex), follower.pinnedIndex)
	}
	return pinnedIndex
}

// FinishSnapshot ends a transfer that SendSnapshot began. installedIndex is the
// snapshot's index, or 0 if the transfer failed.
func (r *Replica) FinishSnapshot(id, installedIndex uint64) {
	if r.leadership == nil || r.leadership.followers[id] == nil {
		return
	}
	follower := r.leadership.followers[id]
	follower.isReceivingSnapshot, follower.snapshotTick = false, r.ticks+snapshotRetryTicks
	if follower.pinnedIndex = installedIndex; installedIndex > 0 {
		// The index is committed, so this acknowledgement cannot commit anything.
		r.deliverMessage(&raftpb.Message{Type: raftpb.MsgAppResp.Enum(), From: &id, To: new(r.id), Term: new(r.term), Index: &installedIndex})
		r.advance()
	}
}

// CheckSnapshot returns an error if this node cannot install a snapshot.
func (r *Replica) CheckSnapshot(header *logpb.SnapshotHeader) error {
	switch {
	case header.ClusterId != r.config.ClusterID || header.To != r.id || r.raft == nil:
		return errors.New("the snapshot is addressed to another process")
	case header.Position == nil:
		return errors.New("the snapshot has no position")
	case r.applier.restore != nil:
		return errors.New("another snapshot is being installed")
	case r.needsSnapshot && !r.lacksEntry(header.Position):
		return fmt.Errorf("the snapshot's index %d is in the log that this node is discarding", header.Position.Index)
	}
	return nil
}

// InstallSnapshot restores the state machine from the durable files in
// directory. Unless it fails, it later calls done, which must not block.
func (r *Replica) InstallSnapshot(header *logpb.SnapshotHeader, directory string, done func()) error {
	if err := r.CheckSnapshot(header); err != nil {
		return err
	}
	r.adoptSnapshotTerm(header)
	r.applier.restore = &restoreTask{position: header.Position, directory: directory, done: done}
	r.adoptMembership(header.Membership)
	r.advance()
	return nil
}

// adoptSnapshotTerm is needed because a leader of an earlier term may lack the snapshot's last
// entry, and would mistake an acknowledgement of that index for one of its own entry.
func (r *Replica) adoptSnapshotTerm(header *logpb.SnapshotHeader) {
	if header.Term > r.term {
		r.endLeadership()
		r.raiseTerm(header.Term)
		r.restartRaft()
	}
}

// restoreTask needs no record of its own to survive a crash: New restarts the
// log at the state machine's position if the log does not contain it.
type restoreTask struct {
	position  *logpb.Position
	directory string
	done      func()
	// isObsolete means that the log brought the state machine there first.
	isObsolete bool
}

func (t *restoreTask) GetLane() Lane { return LaneApply }

func (t *restoreTask) Run(storage Storage) error {
	if t.isObsolete {
		return nil
	}
	if err := storage.StateMachine.Restore(t.directory); err != nil {
		return fmt.Errorf("restore the snapshot of index %d: %w", t.position.Index, err)
	}
	if index, term := storage.StateMachine.DurablePosition(); index != t.position.Index || term != t.position.Term {
		return fmt.Errorf("the restored snapshot has index %d and term %d, expected %d and %d", index, term, t.position.Index, t.position.Term)
	}
	return nil
}

func (t *restoreTask) finish(r *Replica) {
	r.applier.isRunning, r.applier.restore = false, nil
	r.needsSnapshot, r.applier.discardWriteCount = false, 0
	r.applier.appliedIndex = max(r.applier.appliedIndex, t.position.Index)
	if t.position.Index > r.commit {
		r.endLeadership()
		r.commitPosition(t.position)
		if r.raft != nil {
			r.restartRaft()
		}
	}
	t.done()
}
