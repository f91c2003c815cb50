// Package replica is the deterministic core of a log node: etcd's Raft, the
// election timer, membership changes and the recovery protocol. Messages, ticks
// and finished tasks go in; messages and tasks come out through an Environment.
// It has no goroutines, clock or I/O, and is not safe for concurrent use.
//
// Invariants:
//   - A Raft ID is admitted to one epoch, and passes to the next process only if a
//     witness shows that the disk is current. Raft thus never meets a voter that has
//     forgotten something, whatever its disk did.
//   - A node without an admitted ID is recovering: it neither votes nor
//     acknowledges, and its log does not change. It says so only once no later
//     process can resume the previous ID.
//   - Votes and acknowledgements leave only after everything before them is
//     durable and witnessed. A node leads or applies entries only in a durable term.
//   - Entries stay in memory until they are committed and written.
//   - A membership takes effect when it is known to be committed, and is durable
//     before the state machine passes its index.
//   - A node that has discarded its state machine lacks a committed entry; see discard.go.
//
// A recovering node leaves that state in one of two ways. If there is a leader, that adds the new ID as a learner, which keeps its log
// and catches up, and one joint configuration then moves the vote from the old ID to the new one. Otherwise the cell restarts
// as restart.go describes, if enough members are present in both halves of any membership change that may have committed:
//   - all members, of which a majority is not empty: at once;
//   - four of five, none of them known to be empty or old: after absenceTicks;
//   - any other majority that is not known to be empty or old: once ConfirmDisk has been called on those.
package replica

import (
	"fmt"
	"log/slog"
	"math/rand/v2"
	"time"

	"go.etcd.io/raft/v3"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/wal"
)

// TickInterval is the period of Tick. Timeouts count ticks, not time, so that a
// process that resumes from a pause does not blame its peers for it.
const TickInterval = 10 * time.Millisecond

// Environment performs a replica's I/O. No method may block or call the replica.
type Environment interface {
	// Send delivers envelope to the named member, or drops it.
	Send(name string, envelope *logpb.Envelope)
	// StartTask arranges for task.Run and then Replica.FinishTask. Each Lane has
	// at most one task at a time.
	StartTask(task Task)
	// SendSnapshot arranges for a transfer and then Replica.FinishSnapshot.
	SendSnapshot(member Member, id uint64)
	// Fail stops the node.
	Fail(err error)
}

// Limits bounds the memory and the disk space of the log.
type Limits struct {
	// TailBytes of committed entries stay in memory for slow readers.
	TailBytes int
	// ReadBytes is the size of one read from disk and of one batch to apply.
	ReadBytes int
	// SegmentBytes is the size of a file of the log.
	SegmentBytes int64
	// MinLogBytes of applied entries stay on disk; a leader keeps up to
	// MaxLogBytes for a member that is behind, and more for one that is catching
	// up from a snapshot.
	MinLogBytes, MaxLogBytes int64
	// ExpiryPeriod keeps payloads from staying on a quiet cell's disks. Entries
	// that no member needs are deleted within three periods, despite MinLogBytes.
	ExpiryPeriod time.Duration
}

// Config describes a node.
type Config struct {
	ClusterID, Name string
	// HistoryID names the forced recovery or restore that the node's callers expect, or is 0. The node takes part in no other.
	HistoryID uint64
	// Seeds are contacted in addition to the members that the log names.
	Seeds  []Member
	Limits Limits
	// FirstCandidate is the index of the member that campaigns first. Cells that share
	// machines use different ones, so that their leaders spread out.
	FirstCandidate int
	// WitnessedWrite is what the Witness last recorded, or zero.
	WitnessedWrite WriteID
	// Random draws Raft IDs and timeouts. No two processes may share a seed.
	Random *rand.Rand
	Logger *slog.Logger
}

// Replica is one node's share of the protocol.
type Replica struct {
	config      Config
	environment Environment
	ticks       int64

	id uint64
	// raft is nil while the node is recovering.
	raft     *raft.RawNode
	log      memoryLog
	term     uint64
	vote     uint64
	commit   uint64
	leaderID uint64
	// membership is immutable, and nil until an empty node hears from a peer.
	membership *logpb.Membership
	// isIncomplete, isRolledBack and needsSnapshot are described in logpb.State.
	isIncomplete, isRolledBack, needsSnapshot bool
	// lastWrite is the write that was last started.
	lastWrite WriteID
	// confirmedUntilTick ends the last ConfirmDisk.
	confirmedUntilTick int64
	// leadership is nil unless Raft is in the leader state.
	leadership *leadership
	// transferredTerm is the last term in which this node voted for its successor.
	transferredTerm uint64
	resignations    resignationHistory

	election    electionTimer
	health      healthState
	preparation preparation
	recovery    recoveryState
	writer      writerState
	applier     applierState
	isReading   bool
	compactor   compactorState
}

// New returns a replica for the given log, whose state machine has
// applied the entries up to applied.
func New(config Config, environment Environment, contents *wal.Contents, applied *logpb.Position) (*Replica, error) {
	state := contents.State
	if state == nil {
		if applied.Index > 0 {
			return nil, fmt.Errorf("%w: it is missing, although entries up to %d were applied", wal.ErrCorrupt, applied.Index)
		}
		state = &logpb.State{ClusterId: config.ClusterID, Name: config.Name, IsIncomplete: true}
	}
	if state.ClusterId != config.ClusterID || state.Name != config.Name {
		return nil, fmt.Errorf("the log belongs to node %q of cluster %q, not to node %q of cluster %q",
			state.Name, state.ClusterId, config.Name, config.ClusterID)
	}
	if state.Membership != nil && state.Membership.HistoryId != config.HistoryID {
		return nil, fmt.Errorf("%w: the log has history %d, and history_ids in topology.json has %d for its cell. If the cell was recovered from another node, "+
			"move this node's data directory aside. To keep this log instead, give every node the topology.json of its history",
			ErrOtherHistory, state.Membership.HistoryId, config.HistoryID)
	}
	base := contents.Terms.GetBaseIndex()
	if applied.Index < base && !state.NeedsSnapshot {
		return nil, fmt.Errorf("%w: it starts after entry %d, but only entries up to %d were applied", wal.ErrCorrupt, base, applied.Index)
	}
	r := &Replica{
		config: config, environment: environment, log: newMemoryLog(contents),
		term: max(state.Term, applied.Term), commit: state.Commit,
		membership: state.Membership, isIncomplete: state.IsIncomplete, isRolledBack: state.IsRolledBack, needsSnapshot: applied.Index < base,
		writer:   writerState{nextIndex: contents.Terms.GetLastIndex() + 1, durable: state},
		applier:  applierState{appliedIndex: applied.Index},
		recovery: recoveryState{reports: map[string]receivedReport{}},
	}
	r.commitPosition(applied)
	if r.needsSnapshot {
		r.applier.discardWriteCount = state.WriteCount // the previous process may have ended before step 3 of discard.go
	}
	r.applier.commitSamples = [2]uint64{r.commit, r.commit}
	r.startProcess(state)
	return r, nil
}

// commitPosition records that the state machine holds position. It can be ahead
// of the log, because entries are applied without waiting for the local disk.
func (r *Replica) commitPosition(position *logpb.Position) {
	if position.Index <= r.commit {
		return
	}
	if !r.log.terms.Contains(position) {
		r.log.reset(position)
		r.writer.nextIndex = position.Index + 1
	}
	r.commit, r.writer.isStateDirty = position.Index, true
	r.raiseTerm(position.Term)
}

func (r *Replica) raiseTerm(term uint64) {
	if term > r.term {
		r.term, r.vote, r.writer.isStateDirty = term, raft.None, true
	}
}

// Tick advances the timers by TickInterval. storedIndex is the state machine's.
func (r *Replica) Tick(storedIndex uint64) {
	r.ticks++
	r.applier.storedIndex = storedIndex
	if r.ticks%lagSampleTicks == 0 {
		r.applier.commitSamples = [2]uint64{r.applier.commitSamples[1], r.commit}
		r.sampleLeaderCommit()
	}
	r.log.pacer.refill(r.applier.commitSamples[0], r.commit)
	switch {
	case r.leadership != nil:
		r.tickLeader()
	case r.raft != nil:
		r.tickElection()
	}
	r.advance()
	r.tickRecovery()
	r.startCompaction()
	r.advance()
}

// Receive handles a message from another node, and takes ownership of it.
func (r *Replica) Receive(envelope *logpb.Envelope) {
	if envelope.Raft != nil {
		r.receiveRaftMessage(envelope.Raft)
	} else if envelope.Report.GetState() != nil {
		r.receiveReport(envelope.Report)
	}
	r.advance()
}

// FinishTask handles the result of a task whose Run succeeded.
func (r *Replica) FinishTask(task Task) {
	task.finish(r)
	r.advance()
}

// advance ends every input: it drains Raft and starts the tasks that are due.
func (r *Replica) advance() {
	r.advanceTransfer()
	for r.raft != nil && r.raft.HasReady() {
		r.handleReady(r.raft.Ready())
	}
	if r.raft != nil && findMemberByID(r.membership, r.id) == nil {
		r.startRecovery("the node's Raft ID was removed")
	}
	if (r.isIncomplete || r.isRolledBack) && r.raft != nil && r.commit >= r.membership.Index {
		// The membership admitted this ID after the previous one's last acknowledgement.
		r.isIncomplete, r.isRolledBack, r.writer.isStateDirty = false, false, true
	}
	r.startWrite()
	r.startApply()
	r.startRead()
	r.log.evictEntries(r.writer.durable.Commit, r.config.Limits.TailBytes)
}
