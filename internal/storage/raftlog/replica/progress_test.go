package replica

import (
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// tickWithHeartbeats lets both followers answer a heartbeat of term 2 at each tick.
func (h *harness) tickWithHeartbeats(tickCount int) {
	for range tickCount {
		h.tick()
		for _, id := range []uint64{secondID, thirdID} {
			h.receive(raftpb.MsgHeartbeatResp, &logpb.RaftMessage{From: id, Term: 2, Applied: h.commit})
		}
	}
}

func TestLeaderResignsIfOnlyItsHeartbeatsArrive(t *testing.T) {
	h := newLeader(t)
	h.tickWithHeartbeats(2 * stuckTicks)
	require.True(t, h.isLeading(2), "while idle")
	h.Propose(2, []byte("entry"))
	h.tickWithHeartbeats(stuckTicks + 4*electionTicks)
	require.Equal(t, StateFollower, h.getState(), "it neither leads nor campaigns")
}

func TestLeaderStaysWhileItsQuorumCatchesUp(t *testing.T) {
	h := newLeader(t)
	for range 5 {
		h.Propose(2, []byte("entry"))
	}
	h.receive(raftpb.MsgAppResp, &logpb.RaftMessage{From: secondID, Term: 2, Index: 6})
	for index := uint64(2); index <= 6; index++ {
		h.tickWithHeartbeats(stuckTicks / 2)
		h.receive(raftpb.MsgAppResp, &logpb.RaftMessage{From: thirdID, Term: 2, Index: index})
	}
	require.True(t, h.isLeading(2))
}

func TestFollowerThatStoresNothingIsNotActive(t *testing.T) {
	h := newLeader(t)
	h.tickWithHeartbeats(stuckTicks + 1)
	members := h.GetStatus().Members
	require.True(t, members[1].Active)
	require.False(t, members[2].Active)
	require.EqualValues(t, 2, members[2].LagEntries)
	h.receive(raftpb.MsgAppResp, &logpb.RaftMessage{From: thirdID, Term: 2, Index: 2})
	h.tick()
	require.True(t, h.GetStatus().Members[2].Active)
}

func TestFollowerWithAStuckDiskHasNotCaughtUp(t *testing.T) {
	h := newVoter(t, nil)
	for range 2 * lagSampleTicks {
		h.receive(raftpb.MsgHeartbeat, &logpb.RaftMessage{From: secondID, Term: 2, Commit: 1})
		h.tick()
	}
	require.True(t, h.GetStatus().HasCaughtUp)
	h.Receive(&logpb.Envelope{Raft: &logpb.RaftMessage{
		Type: int32(raftpb.MsgApp), From: secondID, To: h.id, Term: 2, Index: 1, LogTerm: 1, Entries: []*logpb.Entry{{Index: 2, Term: 2}},
	}})
	for range stuckTicks {
		h.Tick(1)
	}
	require.False(t, h.GetStatus().HasCaughtUp)
	h.runTasks()
	require.True(t, h.GetStatus().HasCaughtUp)
}
