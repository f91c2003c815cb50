package replica

import (
	"cmp"
	"math"
	"slices"

	"go.etcd.io/raft/v3"
)

const (
	// warmUpTicks after its start, a restarted node has grown its heap, and
	// every worker and gateway has had time to reconnect to it.
	warmUpTicks = 200
	// lagToleranceTicks covers how much two healthy followers' reports differ, since
	// each applies entries lazily and samples its stored index once per tick.
	lagToleranceTicks = lazyApplyTicks + 1
)

// listPossibleSuccessors returns the other active voters that are not being replaced.
func (r *Replica) listPossibleSuccessors() (ids []uint64) {
	for _, member := range r.membership.Members {
		if id := member.VoterId; id != r.id && r.isActive(id) && findReplacement(r.membership, member.Name) == nil {
			ids = append(ids, id)
		}
	}
	return ids
}

// findSuccessor chooses among the healthiest voters whose stored state is the most
// current. A slow leader takes the fastest. Any other prefers the one that started last, once
// that has warmed up: in a rolling restart the rest are still to be restarted, which would
// cost a further transfer.
func (r *Replica) findSuccessor() uint64 {
	ids := r.listBetterSuccessors()
	if len(ids) == 0 {
		ids = r.listPossibleSuccessors()
	}
	if len(ids) == 0 {
		return raft.None
	}
	ids = r.removeInferior(ids)
	compareProgress := func(a, b uint64) int { return cmp.Compare(r.findStoredIndex(a), r.findStoredIndex(b)) }
	bestIndex := r.findStoredIndex(slices.MaxFunc(ids, compareProgress))
	toleratedEntries := (r.applier.commitSamples[1] - r.applier.commitSamples[0]) * lagToleranceTicks / lagSampleTicks
	ids = slices.DeleteFunc(ids, func(id uint64) bool { return r.findStoredIndex(id)+1+toleratedEntries < bestIndex })
	followers := r.leadership.followers
	if followers[ids[0]].advantage == reasonSlow && followers[ids[0]].isBetterSuccessor() {
		return slices.MinFunc(ids, func(a, b uint64) int {
			return cmp.Compare(followers[a].health.GetSlowness(), followers[b].health.GetSlowness())
		})
	}
	return slices.MaxFunc(ids, func(a, b uint64) int {
		return cmp.Or(cmp.Compare(r.rankByUptime(a), r.rankByUptime(b)), compareProgress(a, b))
	})
}

// findStoredIndex returns the last entry that is in both the follower's log and its store.
func (r *Replica) findStoredIndex(id uint64) uint64 {
	return min(r.leadership.followers[id].storedIndex, r.findMatch(id))
}

// removeInferior drops the voters to which another one, which has caught up, is superior.
func (r *Replica) removeInferior(ids []uint64) []uint64 {
	followers := r.leadership.followers
	return slices.DeleteFunc(slices.Clone(ids), func(id uint64) bool {
		return slices.ContainsFunc(ids, func(other uint64) bool {
			return findDeficit(followers[id].health, followers[other].health) != "" && r.isCaughtUp(other)
		})
	})
}

// rankByUptime is negative during the follower's warm-up, and otherwise the higher the
// later it started.
func (r *Replica) rankByUptime(id uint64) int64 {
	uptimeTicks := r.leadership.followers[id].health.GetUptimeTicks()
	if uptimeTicks < warmUpTicks {
		return uptimeTicks - warmUpTicks
	}
	return math.MaxInt64 - uptimeTicks
}

// findTransferReason returns why this node should pass the leadership on, or "". The
// caller of TransferLeadership picks the moment, since it may have work to finish first.
func (r *Replica) findTransferReason() string {
	if r.leadership == nil {
		return ""
	}
	if r.isAwaitedByReplacement() {
		return reasonReplaced
	}
	if ids := r.listBetterSuccessors(); len(ids) > 0 {
		return r.leadership.followers[ids[0]].advantage
	}
	return ""
}

// isAwaitedByReplacement holds for a leader whose replacement has caught up. An earlier
// transfer would coincide with the snapshot, and be in vain if the replacement never
// starts. A sole voter simply leaves.
func (r *Replica) isAwaitedByReplacement() bool {
	replacement := findReplacement(r.membership, r.config.Name)
	return replacement != nil &&
		(r.isCaughtUp(replacement.LearnerId) || replacement.VoterId != 0) && r.findSuccessor() != raft.None
}
