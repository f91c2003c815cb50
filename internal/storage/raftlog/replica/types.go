package replica

import (
	"errors"
)

// ErrNotLeader reports that this node does not lead the requested term.
var ErrNotLeader = errors.New("this log node is not the leader")

// Entry is a committed log entry.
type Entry struct {
	Index, Term uint64
	// Data is empty for entries that raftlog wrote for itself. It must not be
	// modified.
	Data []byte
	// Live is true if the entry was received from the leader that wrote it,
	// before it was committed, and false if it was replayed or inherited.
	Live bool
}

// StateMachine is the replicated state that the log drives.
type StateMachine interface {
	// Apply receives committed entries, in order and without gaps. Its calls never
	// overlap, but come from several goroutines. An error stops the node.
	Apply(entries []Entry) error
	// StoredIndex returns the index up to which the work that Apply has queued is
	// done. It may be called on any goroutine, and must not block.
	StoredIndex() uint64
	// IsStorageFull reports whether the node has no room for new work. It may be
	// called on any goroutine, and must not block.
	IsStorageFull() bool
	// DurablePosition returns the entry up to which the state survives a power
	// loss. After a restart, Apply resumes at the next one. It may be called on
	// any goroutine.
	DurablePosition() (index, term uint64)
	// Snapshot creates directory and fills it with the state as of index, which
	// is at least the last DurablePosition. A file that is a hard link must never
	// change. It may be called on any goroutine.
	Snapshot(directory string) (index uint64, err error)
	// Restore atomically and durably replaces the state by the snapshot in
	// directory, whose files it may move. It never overlaps with Apply.
	Restore(directory string) error
	// Discard is Restore with the empty state, whose index is 0.
	Discard() error
}

// Observer is told when this node gains and loses leadership. Its methods run
// one at a time, in order with StateMachine.Apply.
type Observer interface {
	// PrepareLeading is called repeatedly while a planned transfer is about to make this
	// node the leader of term. The transfer waits for it, but may still fail.
	PrepareLeading(term uint64)
	// BeginLeading follows the application of every entry that precedes term.
	BeginLeading(term uint64)
	// EndLeading follows every BeginLeading, before any entry of a later term
	// is applied.
	EndLeading(term uint64)
}

// Member identifies a log node.
type Member struct {
	Name    string
	Address string
}

// State is a node's role in its cell.
type State string

// The states of a node.
const (
	// StateRecovering follows a restart without a witness: the node neither votes nor
	// acknowledges entries until it has rejoined.
	StateRecovering State = "recovering"
	StateLearner    State = "learner"
	StateFollower   State = "follower"
	StateCandidate  State = "candidate"
	StateLeader     State = "leader"
)

// Status is a node's view of its cell.
type Status struct {
	State State
	Term  uint64
	// Leader is the leader's name, or "" if none is known.
	Leader       string
	CommitIndex  uint64
	AppliedIndex uint64
	Members      []MemberStatus
	// WaitReason says what a node without a leader is waiting for, if not for an election.
	WaitReason string
	// IsIncomplete means that the node started on an empty directory and has not
	// caught up since.
	IsIncomplete bool
	// IsRolledBack means the same for what a witness showed to be an old copy.
	IsRolledBack bool
	// HasCaughtUp means that this process has led, or has once been level with a leader,
	// and that its disk is not stuck.
	HasCaughtUp bool
	// NeedsTransfer means that this node leads and should call TransferLeadership:
	// its replacement has caught up, or another member is measurably healthier.
	NeedsTransfer bool
}

// MemberStatus describes one member. Only a leader knows whether it is active
// and how far it has caught up. A member that is rejoining is not a Voter.
// A voter that answers but stores no entries is not Active.
type MemberStatus struct {
	// IsSpare means that ReplaceLostMember has added it.
	IsSpare       bool
	Name, Address string
	Voter, Active bool
	// LagEntries counts committed entries that the member has not applied.
	LagEntries uint64
	// Replaces names the member that leaves when this one has caught up.
	Replaces string
	// The progress of a snapshot that is being sent to the member.
	SnapshotSentBytes, SnapshotTotalBytes int64
}
