package replica

import (
	"fmt"

	"go.etcd.io/raft/v3"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// No reply waits for a follower, so it applies one batch per lazyApplyTicks, or one per tick
// from lazyApplyBytes on. That bounds what a new leader has left to apply.
const (
	lazyApplyTicks = 3
	lazyApplyBytes = 256 << 10
)

type applierState struct {
	appliedIndex, storedIndex uint64
	// commitSamples are taken every lagSampleTicks, oldest first. A state machine
	// that has reached the older one counts as caught up.
	commitSamples [2]uint64
	isRunning     bool
	// The last task that caught up set nextTick and nextLazyTick. committedBytes have committed since.
	nextTick, nextLazyTick int64
	committedBytes         int
	// notices are in log order.
	notices []leadershipNotice
	// restore is the snapshot that is waiting or being installed, if any.
	restore *restoreTask
	// discardWriteCount is 0, or the write after which the state machine is to be discarded.
	discardWriteCount uint64
}

// leadershipNotice is an Observer call that is due once index is applied.
type leadershipNotice struct {
	index, term uint64
	kind        noticeKind
}

type noticeKind uint8

const (
	noticePrepare noticeKind = iota
	noticeBegin
	noticeEnd
)

type applyTask struct {
	// If entries is nil, they are read from disk, from firstIndex to lastIndex.
	entries               []Entry
	firstIndex, lastIndex uint64
	maxBytes              int
	isUrgent              bool
}

// IsUrgent reports whether task applies a leader's entries from memory. Replies wait
// for such a task, and it is short unless the state machine's queue is full.
func IsUrgent(task Task) bool {
	apply, isApply := task.(*applyTask)
	return isApply && apply.isUrgent
}

func (r *Replica) startApply() {
	if r.applier.isRunning {
		return
	}
	if task := r.selectApplyTask(); task != nil {
		r.applier.isRunning = true
		r.environment.StartTask(task)
	}
}

func (r *Replica) selectApplyTask() Task {
	a := &r.applier
	lastIndex := r.commit
	if len(a.notices) > 0 {
		if notice := a.notices[0]; notice.index <= a.appliedIndex {
			a.notices = a.notices[1:]
			return notice
		}
		lastIndex = a.notices[0].index
	}
	if r.writer.durable.Term < r.term {
		// After a crash, the node would acknowledge its state machine's index to a leader
		// of an earlier term, which may have another entry there.
		return nil
	}
	if durable := r.writer.durable.Membership; durable != r.membership {
		// After a crash, nothing would replay a membership change that the state
		// machine has passed.
		lastIndex = min(lastIndex, r.findMembershipEntry(a.appliedIndex+1)-1)
	} else if a.restore != nil && len(a.notices) == 0 {
		a.restore.isObsolete = a.restore.position.Index <= a.appliedIndex
		return a.restore
	}
	if r.needsSnapshot && len(a.notices) == 0 {
		return r.selectDiscardTask()
	}
	if lastIndex <= a.appliedIndex || r.isApplyDeferred() {
		return nil
	}
	task := r.buildApplyTask(a.appliedIndex+1, lastIndex)
	if uint64(len(task.entries)) == lastIndex-a.appliedIndex {
		a.nextTick, a.nextLazyTick, a.committedBytes = r.ticks+1, r.ticks+lazyApplyTicks, 0
		task.isUrgent = r.leadership != nil
	}
	return task
}

func (r *Replica) isApplyDeferred() bool {
	a := &r.applier
	switch {
	case r.leadership != nil || len(a.notices) > 0:
		return false
	case r.leaderID == raft.None || a.committedBytes >= lazyApplyBytes:
		return r.ticks < a.nextTick
	default:
		return r.ticks < a.nextLazyTick
	}
}

// findMembershipEntry returns the first membership change from index on that is
// not in a finished write's state, or the index after the commit index.
func (r *Replica) findMembershipEntry(index uint64) uint64 {
	for _, entry := range r.log.sliceTail(max(index, r.writer.durable.Commit+1, r.log.getTailIndex())) {
		if entry.IsMembership {
			return entry.Index
		}
	}
	return r.commit + 1
}

func (r *Replica) buildApplyTask(firstIndex, lastIndex uint64) *applyTask {
	task := &applyTask{firstIndex: firstIndex, maxBytes: r.config.Limits.ReadBytes}
	if firstIndex < r.log.getTailIndex() {
		task.lastIndex = min(lastIndex, r.getLastReadableIndex())
		return task
	}
	totalBytes := 0
	for _, entry := range r.log.sliceTail(firstIndex)[:lastIndex-firstIndex+1] {
		task.addEntry(entry.Entry, entry.isLive)
		if totalBytes += measureEntry(entry.Entry); totalBytes >= task.maxBytes {
			break
		}
	}
	return task
}

func (t *applyTask) addEntry(entry *logpb.Entry, isLive bool) {
	converted := Entry{Index: entry.Index, Term: entry.Term, Live: isLive}
	if !entry.IsMembership {
		converted.Data = entry.Data
	}
	t.entries = append(t.entries, converted)
}

func (t *applyTask) GetLane() Lane { return LaneApply }

func (t *applyTask) Run(storage Storage) error {
	if t.entries == nil {
		stored, err := storage.Log.Read(t.firstIndex, t.lastIndex, t.maxBytes)
		if err != nil {
			return err
		}
		for _, entry := range stored {
			t.addEntry(entry, false)
		}
	}
	t.lastIndex = t.firstIndex + uint64(len(t.entries)) - 1
	if err := storage.StateMachine.Apply(t.entries); err != nil {
		return fmt.Errorf("apply entries %d to %d: %w", t.firstIndex, t.lastIndex, err)
	}
	return nil
}

func (t *applyTask) finish(r *Replica) {
	r.applier.isRunning, r.applier.appliedIndex = false, t.lastIndex
	r.releaseBarriers()
}

func (n leadershipNotice) GetLane() Lane { return LaneApply }

func (n leadershipNotice) Run(storage Storage) error {
	switch n.kind {
	case noticePrepare:
		storage.Observer.PrepareLeading(n.term)
	case noticeBegin:
		storage.Observer.BeginLeading(n.term)
	case noticeEnd:
		storage.Observer.EndLeading(n.term)
	}
	return nil
}

func (n leadershipNotice) finish(r *Replica) {
	r.applier.isRunning = false
	if n.kind == noticePrepare {
		r.finishPreparationRound()
	}
}
