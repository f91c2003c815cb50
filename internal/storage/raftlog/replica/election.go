package replica

import (
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// The replica runs the election timer itself and ticks Raft only on a leader,
// because the library's timeouts are spread over a factor of two and cannot be
// seeded. journal/failover.md has the measurements.
const (
	heartbeatTicks = 2
	// leaseTicks of silence make a follower willing to vote for another node.
	leaseTicks = 18
	// electionTicks of silence make the first follower campaign. This must
	// exceed a leader's pause plus a heartbeat interval.
	electionTicks = 25
	// staggerTicks separate the followers' first campaigns by more than a round
	// trip, which avoids split votes.
	staggerTicks = 3
	// A pre-vote is retried after 1 to 2 times preVoteTicks, and a vote after 1
	// to 2 times voteTicks. The latter doubles, because votes wait for a disk.
	preVoteTicks    = 5
	voteTicks       = 10
	maxVoteDoubling = 5
	// checkQuorumTicks is the period of a leader's check for a quorum, and the
	// timeout of a leadership transfer.
	checkQuorumTicks = 50
)

type electionTimer struct {
	// contactTick is when this node last led or heard from a leader.
	contactTick  int64
	campaignTick int64
	// failedTerms counts the terms that began since contactTick.
	failedTerms int
	// leaderCommit is the highest commit index that a leader has sent.
	leaderCommit uint64
	// leaderCommitSample was leaderCommit up to lagSampleTicks ago. hasCaughtUp is set
	// for good once the process has applied such a sample.
	leaderCommitSample uint64
	hasCaughtUp        bool
}

func (r *Replica) observeLeader(message *logpb.RaftMessage) {
	r.election.leaderCommit = max(r.election.leaderCommit, message.Commit)
	r.resetElectionTimer(electionTicks, message.From)
}

func (r *Replica) sampleLeaderCommit() {
	e := &r.election
	e.hasCaughtUp = e.hasCaughtUp || r.leadership != nil || e.leaderCommitSample > 0 && r.applier.appliedIndex >= e.leaderCommitSample
	e.leaderCommitSample = e.leaderCommit
}

func (r *Replica) resetElectionTimer(timeoutTicks int64, leaderID uint64) {
	r.election.contactTick, r.election.failedTerms = r.ticks, 0
	r.election.campaignTick = r.ticks + timeoutTicks + r.computeStagger(leaderID)
}

// computeStagger delays this node behind the other voters that precede it.
func (r *Replica) computeStagger(leaderID uint64) int64 {
	var delayTicks int64
	members := r.membership.Members
	for offset := range members {
		member := members[(r.config.FirstCandidate+offset)%len(members)]
		if member.Name == r.config.Name {
			break
		}
		if member.VoterId != 0 && member.VoterId != leaderID {
			delayTicks += staggerTicks
		}
	}
	return delayTicks
}

// observeNewTerm gives the election of a new term time to finish.
func (r *Replica) observeNewTerm() {
	timeoutTicks := int64(voteTicks) << min(r.election.failedTerms, maxVoteDoubling)
	r.election.campaignTick = max(r.election.campaignTick, r.ticks+timeoutTicks+r.config.Random.Int64N(timeoutTicks))
	r.election.failedTerms++
}

func (r *Replica) tickElection() {
	if r.ticks-r.election.contactTick >= leaseTicks {
		_ = r.raft.ForgetLeader() // never fails
	}
	if r.ticks < r.election.campaignTick {
		return
	}
	r.election.campaignTick = r.ticks + preVoteTicks + r.config.Random.Int64N(preVoteTicks)
	if isVoter(r.membership, r.id) && !r.isBelowFloor(r.log.getLastPosition()) && !r.isDiskStalled() && !r.needsSnapshot {
		_ = r.raft.Campaign() // never fails
	}
}

// isBelowFloor reports whether a log that ends at last lacks entries that the
// last whole-cell restart adopted.
func (r *Replica) isBelowFloor(last *logpb.Position) bool {
	return logpb.ComparePositions(last, r.membership.Floor) < 0
}

// ReportClosedLink starts an election early if the named node is the leader. If
// that node is in fact alive, the other followers ignore the pre-vote. A leader
// stops counting on the node, as a successor or for a quorum of a planned stop.
func (r *Replica) ReportClosedLink(name string) {
	if r.leadership != nil {
		r.markInactive(findMemberByName(r.membership, name))
		return
	}
	if findMemberByID(r.membership, r.leaderID).GetName() != name {
		return
	}
	r.election.campaignTick = r.ticks + 1 + r.computeStagger(r.leaderID)
	_ = r.raft.ForgetLeader() // never fails
	r.advance()
}
