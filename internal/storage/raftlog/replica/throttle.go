package replica

import "go.etcd.io/raft/v3/raftpb"

// maxHeartbeatTicks is the period of heartbeats under load. Their responses carry the followers' health.
const maxHeartbeatTicks = 6

// followerTraffic selects the messages that a follower does not need while entries flow.
type followerTraffic struct {
	// Until quietUntilTick, the acknowledgement of a recent entry shows that both sides hear each other.
	quietUntilTick int64
	heartbeatTick  int64
	// hasEmptyAppend means that a MsgApp without entries has followed the heartbeat of heartbeatTick.
	hasEmptyAppend bool
}

// throttleMessage reports whether message is to be dropped.
func (r *Replica) throttleMessage(message *raftpb.Message) bool {
	if r.leadership == nil || r.leadership.followers[message.GetTo()] == nil {
		return false
	}
	traffic := &r.leadership.followers[message.GetTo()].traffic
	switch {
	case message.GetType() == raftpb.MsgHeartbeat:
		// One with a context confirms a read.
		if len(message.Context) == 0 && r.ticks < min(traffic.quietUntilTick, traffic.heartbeatTick+maxHeartbeatTicks) {
			return true
		}
		traffic.heartbeatTick, traffic.hasEmptyAppend = r.ticks, false
	case message.GetType() == raftpb.MsgApp && len(message.Entries) == 0 && r.canChangeMembership():
		// Raft announces each commit with one, although the next entry or heartbeat carries the commit index too.
		// One for each heartbeat passes, since it also detects a lost MsgApp, and so does the one that announces
		// a new term's first entry or a membership.
		if traffic.hasEmptyAppend {
			return true
		}
		traffic.hasEmptyAppend = true
	}
	return false
}
