package raftlog

import (
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/snapshot"
)

// StateMachine is the replicated state that the log drives.
type StateMachine interface {
	replica.StateMachine
	// NewSnapshotVerifier covers the snapshot in directory, which this node took if isLocal,
	// and otherwise received. It may be called on any goroutine.
	NewSnapshotVerifier(directory string, isLocal bool) snapshot.Verifier
	// CheckTransferSpace returns an error if the disk needs the space that the snapshot
	// in directory keeps. It may be called on any goroutine.
	CheckTransferSpace(directory string) error
}

// The types that a node shares with its deterministic core.
type (
	// Entry is a committed log entry.
	Entry = replica.Entry
	// Observer is told when this node gains and loses leadership.
	Observer = replica.Observer
	// Member identifies a log node.
	Member = replica.Member
	// Spare is a log node that offers to replace a member.
	Spare = replica.Spare
	// State is a node's role in its cell.
	State = replica.State
	// Status is a node's view of its cell.
	Status = replica.Status
	// MemberStatus describes one member.
	MemberStatus = replica.MemberStatus
)

// The states of a node.
const (
	StateRecovering = replica.StateRecovering
	StateLearner    = replica.StateLearner
	StateFollower   = replica.StateFollower
	StateCandidate  = replica.StateCandidate
	StateLeader     = replica.StateLeader
)

// ActivityTimeout is how long a leader takes to notice that a member has stopped.
const ActivityTimeout = replica.ActivityTimeout

var (
	// ErrNotLeader reports that this node does not lead the requested term.
	ErrNotLeader = replica.ErrNotLeader
	// ErrChangeInProgress means that the call can be repeated in a moment.
	ErrChangeInProgress = replica.ErrChangeInProgress
)

// ClockExchange passes estimates of the log clock between members, before any vote. Its methods are called concurrently, and must not block.
type ClockExchange interface {
	// GetClock returns nil if there is no estimate.
	GetClock() *logpb.TermClock
	ReceiveClock(senderName string, clock *logpb.TermClock)
}
