package replica

import (
	"go.etcd.io/raft/v3"
	"go.etcd.io/raft/v3/raftpb"
)

// This file drops the messages that followers do not need while entries flow.

// maxHeartbeatTicks is the period of heartbeats under load. Their responses carry the followers' health.
const maxHeartbeatTicks = 6

// canSkipHeartbeat reports whether acknowledgements of recent entries show that every active follower hears this
// leader. It decides for all together: their campaigns are staggered from the same last contact.
func (r *Replica) canSkipHeartbeat() bool {
	l := r.leadership
	for id, follower := range l.followers {
		if r.isActive(id) && r.ticks >= follower.quietUntilTick {
			return false
		}
	}
	return l.successorID == raft.None && r.ticks < l.heartbeatTick+maxHeartbeatTicks
}

// throttleMessage reports whether message is to be dropped.
func (r *Replica) throttleMessage(message *raftpb.Message) bool {
	l := r.leadership
	if l == nil || l.followers[message.GetTo()] == nil {
		return false
	}
	follower := l.followers[message.GetTo()]
	switch {
	case message.GetType() == raftpb.MsgHeartbeat:
		if !l.skipsHeartbeat {
			l.heartbeatTick = r.ticks
		} else if len(message.Context) == 0 && r.isActive(message.GetTo()) { // one with a context confirms a read
			return true
		}
		follower.hasEmptyAppend = false
	case message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && r.canChangeMembership():
		// Raft announces each commit with one, although the next entry or heartbeat carries the commit index too.
		// One for each heartbeat passes, since it also detects a lost MsgApp, and so does the one that announces
		// a new term's first entry or a membership.
		if follower.hasEmptyAppend {
			return true
		}
		follower.hasEmptyAppend = true
	}
	return false
}
