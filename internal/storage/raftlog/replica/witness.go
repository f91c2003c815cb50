package replica

import (
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// A node cannot tell from its disk whether that is an old copy. A witness in the
// machine's memory can: it records each write of the log after its sync, and before
// any message that depends on it. It does not outlast the machine's uptime.

// WriteID identifies one write of the log.
type WriteID struct {
	// Process is drawn at each start. Count rises with each write, also across starts.
	Process, Count uint64
}

// Witness keeps the last write in storage that no copy of the disk includes.
type Witness interface {
	Record(write WriteID) error
}

// checkWitness compares the last write on the disk with the last one witnessed,
// which is zero without a witness. Neither result holds if nothing is proven.
func checkWitness(state *logpb.State, witnessed WriteID) (isCurrent, isOld bool) {
	isOld = state.WriteCount < witnessed.Count
	return !isOld && witnessed.Count > 0 && state.WriteProcess == witnessed.Process, isOld
}

// startProcess resumes the previous process's ID if the disk provably holds every
// vote and acknowledgement of that ID, and otherwise starts recovering.
func (r *Replica) startProcess(state *logpb.State) {
	isCurrent, isOld := checkWitness(state, r.config.WitnessedWrite)
	r.lastWrite = WriteID{Process: r.config.Random.Uint64(), Count: max(state.WriteCount, r.config.WitnessedWrite.Count)}
	if isOld && !r.isIncomplete {
		r.isRolledBack = true
		r.config.Logger.Warn("the data directory is an old copy", "write_count", state.WriteCount, "witnessed_write_count", r.lastWrite.Count)
	}
	if !isCurrent || findMemberByID(r.membership, state.RaftId) == nil {
		r.startRecovery("the process started, and no witness shows that the disk is current")
		return
	}
	if r.id = state.RaftId; r.term == state.Term {
		r.vote = state.Vote
	}
	r.config.Logger.Info("resuming the previous Raft ID", "term", r.term, "last_index", r.log.terms.GetLastIndex())
	r.finishRecovery(electionTicks)
}
