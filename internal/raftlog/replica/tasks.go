package replica

import (
	"errors"

	"example.com/vireo/internal/raftlog/logpb"
	"example.com/vireo/internal/raftlog/wal"
)

// Lane is a kind of task. Tasks of different lanes may run concurrently.
type Lane int

// The lanes.
const (
	LaneWrite Lane = iota
	LaneApply
	LaneRead
	LaneCompact
	LaneCount
)

// compactionTicks is the period of compaction.
const compactionTicks = 20

// Storage is what tasks act on.
type Storage struct {
	Log          *wal.Log
	StateMachine StateMachine
	Observer     Observer
}

// Task is blocking work that runs outside the replica.
type Task interface {
	GetLane() Lane
	// Run does the work. An error must stop the node.
	Run(storage Storage) error
	finish(r *Replica)
}

// readTask loads old entries for a follower that is catching up.
type readTask struct {
	firstIndex, lastIndex uint64
	maxBytes              int
	entries               []*logpb.Entry
}

func (r *Replica) startRead() {
	if r.isReading || r.log.missedIndex == 0 {
		return
	}
	index := r.log.missedIndex
	r.log.missedIndex = 0
	if index > r.log.terms.GetBaseIndex() && r.log.findEntry(index) == nil {
		r.isReading = true
		r.environment.StartTask(&readTask{firstIndex: index, lastIndex: r.log.getTailIndex() - 1, maxBytes: r.config.Limits.ReadBytes})
	}
}

func (t *readTask) GetLane() Lane { return LaneRead }

func (t *readTask) Run(storage Storage) (err error) {
	t.entries, err = storage.Log.Read(t.firstIndex, t.lastIndex, t.maxBytes)
	if errors.Is(err, wal.ErrCompacted) {
		return nil
	}
	return err
}

func (t *readTask) finish(r *Replica) {
	r.isReading = false
	if len(t.entries) > 0 {
		r.log.cacheEntries(t.entries)
	}
}

type compactTask struct {
	retention      wal.Retention
	compactedIndex uint64
}

func (r *Replica) startCompaction() {
	if r.isCompacting || r.ticks%compactionTicks != 0 {
		return
	}
	neededIndex := r.findSlowestMatch()
	if neededIndex+1 >= r.log.getTailIndex() {
		r.log.cachedReads = nil
	}
	r.isCompacting = true
	r.environment.StartTask(&compactTask{retention: wal.Retention{
		DurableIndex: r.writer.durable.Commit, NeededIndex: neededIndex,
		MinBytes: r.config.Limits.MinLogBytes, MaxBytes: r.config.Limits.MaxLogBytes,
	}})
}

func (t *compactTask) GetLane() Lane { return LaneCompact }

func (t *compactTask) Run(storage Storage) (err error) {
	stateIndex, _ := storage.StateMachine.DurablePosition()
	t.retention.DurableIndex = min(t.retention.DurableIndex, stateIndex)
	t.compactedIndex, err = storage.Log.Compact(t.retention)
	return err
}

func (t *compactTask) finish(r *Replica) {
	r.isCompacting = false
	r.log.evictEntries(t.compactedIndex, 0)
	r.log.terms.Compact(t.compactedIndex)
}
