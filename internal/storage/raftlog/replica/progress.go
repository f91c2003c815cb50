package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/tracker"
)

// Heartbeats are small, have their own link and need no disk, so they do not show that a member stores entries.

const (
	// stuckTicks is how long a member may store nothing, although it lacks entries, and still count as healthy.
	stuckTicks = 300
	// A leader's timeout doubles with each resignation within resignationMemoryTicks of the
	// previous one, so that a network on which every leader is slow still commits.
	maxStuckDoubling       = 4
	resignationMemoryTicks = 30_000
)

// resignationHistory describes this process's resignations for lack of commits.
type resignationHistory struct {
	count    int
	lastTick int64
}

// watchCommits reports whether the leader has resigned, because no quorum stores its entries.
func (r *Replica) watchCommits() (hasResigned bool) {
	l, history, lastIndex := r.leadership, &r.resignations, r.log.terms.GetLastIndex()
	r.raft.WithProgress(func(id uint64, _ raft.ProgressType, progress tracker.Progress) {
		if f := l.followers[id]; f != nil {
			if f.stalledTicks++; progress.Match != f.match || progress.Match == lastIndex || f.isReceivingSnapshot {
				f.match, f.stalledTicks = progress.Match, 0
			}
		}
	})
	// If this disk is stalled too, all probably are, and an election only adds to the delay.
	if l.stalledTicks++; r.commit != l.watchedCommit || r.commit == lastIndex || r.isDiskStalled() {
		l.watchedCommit, l.stalledTicks = r.commit, 0
	}
	if r.ticks-history.lastTick > resignationMemoryTicks {
		history.count = 0
	}
	timeoutTicks := int64(stuckTicks) << min(history.count, maxStuckDoubling)
	if l.stalledTicks < timeoutTicks || r.isQuorumStoring(timeoutTicks) {
		return false
	}
	r.config.Logger.Warn("resigning, because no quorum stores the entries", "term", l.term)
	history.count, history.lastTick = history.count+1, r.ticks
	r.advance()
	r.restartRaft()
	// This node has the longest log, and would win again.
	r.election.campaignTick += stuckTicks
	return true
}

// isQuorumStoring also holds while a quorum is still catching up.
func (r *Replica) isQuorumStoring(timeoutTicks int64) bool {
	var voterCount, storingCount int
	for _, member := range r.membership.Members {
		if member.VoterId == 0 {
			continue
		}
		voterCount++
		if f := r.leadership.followers[member.VoterId]; member.VoterId == r.id || f != nil && f.stalledTicks < timeoutTicks {
			storingCount++
		}
	}
	return storingCount > voterCount/2
}

// isStuck reports whether the voter has stored none of the entries that it lacks for stuckTicks. Only a leader may call it.
func (r *Replica) isStuck(id uint64) bool {
	follower := r.leadership.followers[id]
	return follower != nil && follower.stalledTicks >= stuckTicks && isVoter(r.membership, id)
}

func (r *Replica) isDiskStuck() bool {
	return r.writer.running != nil && r.ticks-r.writer.running.startTick >= stuckTicks
}
