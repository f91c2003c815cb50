package replica

import (
	"errors"
	"fmt"
	"time"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/wal"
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
	// Witness may be nil.
	Witness Witness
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
		r.environment.StartTask(&readTask{firstIndex: index, lastIndex: r.getLastReadableIndex(), maxBytes: r.config.Limits.ReadBytes})
	}
}

// getLastReadableIndex bounds a read from disk. The read reaches into the tail,
// because under load the tail's start moves on meanwhile: a reader that stopped
// there would need the disk again, and stay TailBytes behind for ever.
func (r *Replica) getLastReadableIndex() uint64 {
	return max(r.log.getTailIndex()-1, r.writer.durable.Commit)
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

type compactorState struct {
	isRunning bool
	// sampledIndex was the commit index at sampleTick, and expiredIndex one
	// ExpiryPeriod earlier.
	sampleTick                 int64
	sampledIndex, expiredIndex uint64
}

type compactTask struct {
	retention           wal.Retention
	startsPeriod        bool
	ignoresStateMachine bool
	compactedIndex      uint64
}

func (r *Replica) startCompaction() {
	c, limits := &r.compactor, r.config.Limits
	if c.isRunning || r.ticks%compactionTicks != 0 {
		return
	}
	c.isRunning = true
	if r.needsSnapshot && r.applier.discardWriteCount == 0 {
		r.environment.StartTask(r.buildDiscardingCompaction())
		return
	}
	neededIndex, replicatedIndex := r.findSlowestMatch()
	if neededIndex+1 >= r.log.getTailIndex() {
		r.log.cachedReads = nil
	}
	startsPeriod := time.Duration(r.ticks-c.sampleTick)*TickInterval >= limits.ExpiryPeriod
	if startsPeriod {
		c.sampleTick, c.sampledIndex, c.expiredIndex = r.ticks, r.commit, c.sampledIndex
	}
	r.environment.StartTask(&compactTask{startsPeriod: startsPeriod, retention: wal.Retention{
		DurableIndex: r.writer.durable.Commit, NeededIndex: neededIndex, PinnedIndex: r.updateLogPins(), ExpiredIndex: c.expiredIndex,
		MinBytes: limits.MinLogBytes, MaxBytes: limits.MaxLogBytes, DiskSpace: r.health.measured.DiskSpace, ReplicatedIndex: replicatedIndex,
	}})
}

func (t *compactTask) GetLane() Lane { return LaneCompact }

func (t *compactTask) Run(storage Storage) (err error) {
	if t.startsPeriod {
		if err := storage.Log.Seal(); err != nil {
			return fmt.Errorf("seal the log: %w", err)
		}
	}
	if stateIndex, _ := storage.StateMachine.DurablePosition(); !t.ignoresStateMachine {
		t.retention.DurableIndex = min(t.retention.DurableIndex, stateIndex)
	}
	if t.compactedIndex, err = storage.Log.Compact(t.retention); err != nil {
		return fmt.Errorf("compact the log: %w", err)
	}
	return nil
}

func (t *compactTask) finish(r *Replica) {
	r.compactor.isRunning = false
	// The sealed segment can go only after a write has started the next one.
	r.writer.isStateDirty = r.writer.isStateDirty || t.startsPeriod
	r.log.evictEntries(t.compactedIndex, 0)
	r.log.terms.Compact(t.compactedIndex)
}
