package replica

import (
	"fmt"

	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// diskStallTicks is how long a write may take before the node avoids leading.
const diskStallTicks = 50

// writerState implements group commit: while one write runs, everything that
// arrives waits for the next.
type writerState struct {
	// nextIndex is the first entry that no write has taken.
	nextIndex      uint64
	unwrittenBytes int
	// isStateDirty forces a write. A moved commit index alone does not.
	isStateDirty bool
	// responses wait for the next write.
	responses []*raftpb.Message
	running   *writeTask
	// durable is the state of the last finished write.
	durable *logpb.State
}

type writeTask struct {
	frame     *logpb.Frame
	responses []*raftpb.Message
	startTick int64
}

func (r *Replica) needsWrite() bool {
	return r.writer.isStateDirty || r.writer.nextIndex <= r.log.terms.GetLastIndex()
}

func (r *Replica) isDiskStalled() bool {
	return r.writer.running != nil && r.ticks-r.writer.running.startTick >= diskStallTicks
}

// deliverWhenDurable holds response until the present state is on disk.
func (r *Replica) deliverWhenDurable(response *raftpb.Message) {
	switch w := &r.writer; {
	case r.needsWrite():
		w.responses = mergeResponse(w.responses, response)
	case w.running != nil:
		w.running.responses = mergeResponse(w.running.responses, response)
	default:
		r.deliverMessage(response)
	}
}

// mergeResponse replaces the response that the new one supersedes, so that a
// write ends in one acknowledgement and a stuck disk accumulates none.
func mergeResponse(responses []*raftpb.Message, response *raftpb.Message) []*raftpb.Message {
	for i, old := range responses {
		if old.GetType() == response.GetType() && old.GetFrom() == response.GetFrom() && old.GetTo() == response.GetTo() &&
			old.GetTerm() == response.GetTerm() && old.GetReject() == response.GetReject() {
			if response.GetReject() || response.GetIndex() >= old.GetIndex() {
				responses[i] = response
			}
			return responses
		}
	}
	return append(responses, response)
}

func (r *Replica) captureState() *logpb.State {
	state := &logpb.State{
		ClusterId: r.config.ClusterID, Name: r.config.Name, Term: r.term, Commit: r.commit,
		Membership: r.membership, IsIncomplete: r.isIncomplete, IsRolledBack: r.isRolledBack, NeedsSnapshot: r.needsSnapshot,
		WriteProcess: r.lastWrite.Process, WriteCount: r.lastWrite.Count,
	}
	if r.raft != nil {
		state.RaftId, state.Vote = r.id, r.vote
	}
	return state
}

func (r *Replica) startWrite() {
	w := &r.writer
	if w.running != nil || !r.needsWrite() {
		return
	}
	r.lastWrite.Count++
	frame := &logpb.Frame{State: r.captureState(), Previous: r.log.terms.GetPosition(w.nextIndex - 1)}
	for _, entry := range r.log.sliceTail(w.nextIndex) {
		frame.Entries = append(frame.Entries, entry.Entry)
	}
	*w = writerState{
		nextIndex: r.log.terms.GetLastIndex() + 1, durable: w.durable,
		running: &writeTask{frame: frame, responses: w.responses, startTick: r.ticks},
	}
	r.environment.StartTask(w.running)
}

func (t *writeTask) GetLane() Lane { return LaneWrite }

func (t *writeTask) Run(storage Storage) error {
	if err := storage.Log.Append(t.frame); err != nil {
		return fmt.Errorf("write the log: %w", err)
	}
	if storage.Witness == nil {
		return nil
	}
	if err := storage.Witness.Record(WriteID{Process: t.frame.State.WriteProcess, Count: t.frame.State.WriteCount}); err != nil {
		return fmt.Errorf("write the witness: %w", err)
	}
	return nil
}

func (t *writeTask) finish(r *Replica) {
	r.writer.running, r.writer.durable = nil, t.frame.State
	for _, response := range t.responses {
		if response.GetFrom() == r.id || response.GetTo() == r.id {
			r.deliverMessage(response)
		}
	}
}
