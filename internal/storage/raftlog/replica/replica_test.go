package replica

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// The leader of term 5 has committed entry 10 of term 3. A deposed leader of term 4 has
// another entry 10, which it would commit on an acknowledgement of that index in its term.
func TestSnapshotIsNotAcknowledgedToAnEarlierLeader(t *testing.T) {
	h := newVoter(t, nil)
	h.state.snapshotPosition = &logpb.Position{Index: 10, Term: 3}
	header := &logpb.SnapshotHeader{ClusterId: "cluster", To: h.id, Term: 5, Position: h.state.snapshotPosition, Membership: h.membership}
	require.NoError(t, h.InstallSnapshot(header, "/snapshot", func() {}))
	h.runTasks()
	require.EqualValues(t, 10, h.GetStatus().CommitIndex)

	replies := h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: thirdID, Term: 4, Index: 1, LogTerm: 1, Entries: []*logpb.Entry{{Index: 2, Term: 4}}})
	require.Len(t, replies, 1)
	require.Zero(t, replies[0].Index, "the acknowledged index")
	require.EqualValues(t, 5, replies[0].Term)
}

func TestLearnerIsAdmittedOnlyIfTheLogHoldsItsCommittedEntry(t *testing.T) {
	for name, test := range map[string]struct {
		commit     *logpb.Position
		isAdmitted bool
	}{
		"an entry of the log":      {&logpb.Position{Index: 2, Term: 2}, true},
		"an entry of another term": {&logpb.Position{Index: 2, Term: 1}, false},
		"an entry after the log":   {&logpb.Position{Index: 3, Term: 2}, false},
	} {
		t.Run(name, func(t *testing.T) {
			const learnerID = 30
			h := newLeader(t)
			h.Receive(&logpb.Envelope{Report: &logpb.Report{Name: "log-3", Id: learnerID, IsRecovering: true, State: &logpb.State{}, Commit: test.commit}})
			h.receive(raftpb.MsgAppResp, &logpb.RaftMessage{From: secondID, Term: 2, Index: h.log.terms.GetLastIndex()})
			require.Equal(t, test.isAdmitted, findMemberByID(h.membership, learnerID) != nil)
		})
	}
}

// Both candidates are ahead of the voter, so Raft alone would vote for either.
func TestCandidateBelowTheRestartFloorGetsNoVote(t *testing.T) {
	for _, messageType := range []raftpb.MessageType{raftpb.MsgPreVote, raftpb.MsgVote} {
		h := newVoter(t, &logpb.Position{Index: 5, Term: 1})
		require.Empty(t, h.receive(messageType, &logpb.RaftMessage{From: secondID, Term: 2, Index: 4, LogTerm: 1}), messageType)
		replies := h.receive(messageType, &logpb.RaftMessage{From: thirdID, Term: 2, Index: 5, LogTerm: 1})
		require.Len(t, replies, 1, messageType)
		require.False(t, replies[0].Reject, messageType)
	}
}

func TestProposalDuringATransferIsDroppedAndTheTransferContinues(t *testing.T) {
	h := newLeader(t)
	require.NoError(t, h.TransferLeadership())
	h.Propose(2, []byte("while the successor prepares"))
	h.receive(raftpb.MsgHeartbeatResp, &logpb.RaftMessage{From: secondID, Term: 2, IsPrepared: true})
	h.Propose(2, []byte("after that"))
	require.EqualValues(t, 3, h.log.terms.GetLastIndex())

	replies := h.receive(raftpb.MsgAppResp, &logpb.RaftMessage{From: secondID, Term: 2, Index: 3})
	require.True(t, slices.ContainsFunc(replies, func(reply *logpb.RaftMessage) bool {
		return raftpb.MessageType(reply.Type) == raftpb.MsgTimeoutNow
	}), "the successor is told to campaign")
}

func TestTransferStopsWaitingForASuccessorThatNeverPrepares(t *testing.T) {
	h := newLeader(t)
	require.NoError(t, h.TransferLeadership())
	for range maxPreparationTicks {
		require.Equal(t, StateLeader, h.getState())
		h.receive(raftpb.MsgHeartbeatResp, &logpb.RaftMessage{From: secondID, Term: 2})
		h.tick()
	}
	vote := h.sent[len(h.sent)-1]
	require.Equal(t, []uint64{uint64(raftpb.MsgVoteResp), secondID, 3}, []uint64{uint64(vote.Type), vote.To, vote.Term})
}

func TestUnrequestedVoteElectsOnlyANodeThatHasTheVotersLog(t *testing.T) {
	for lastIndex, expected := range map[uint64]State{2: StateLeader, 3: StateFollower} {
		h := newVoter(t, nil)
		h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: secondID, Term: 2, Index: 1, LogTerm: 1, Entries: []*logpb.Entry{{Index: 2, Term: 2}}})
		h.receive(raftpb.MsgVoteResp, &logpb.RaftMessage{From: secondID, Term: 3, Index: lastIndex, LogTerm: 2, Commit: lastIndex})
		require.Equal(t, expected, h.getState())
	}
}

func TestEntryIsLiveOnlyIfItsOwnLeaderSentItBeforeItsCommit(t *testing.T) {
	h := newVoter(t, nil)
	h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: secondID, Term: 3, Index: 1, LogTerm: 1, Commit: 1, Entries: []*logpb.Entry{{Index: 2, Term: 2}}})
	h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: secondID, Term: 3, Index: 2, LogTerm: 2, Commit: 3, Entries: []*logpb.Entry{{Index: 3, Term: 3}, {Index: 4, Term: 3}}})
	h.receive(raftpb.MsgHeartbeat, &logpb.RaftMessage{From: secondID, Term: 3, Commit: 4})
	for range lazyApplyTicks {
		h.tick()
	}
	require.Equal(t, []Entry{{Index: 2, Term: 2}, {Index: 3, Term: 3}, {Index: 4, Term: 3, Live: true}}, h.state.entries)
}

func TestVotesElectOnlyOnceTheTermIsDurable(t *testing.T) {
	h := newVoter(t, nil)
	for h.getState() != StateCandidate {
		h.tick()
	}
	h.Receive(&logpb.Envelope{Raft: &logpb.RaftMessage{Type: int32(raftpb.MsgPreVoteResp), To: h.id, From: secondID, Term: 2}})
	for _, id := range []uint64{secondID, thirdID} {
		h.Receive(&logpb.Envelope{Raft: &logpb.RaftMessage{Type: int32(raftpb.MsgVoteResp), To: h.id, From: id, Term: 2}})
	}
	require.Equal(t, StateCandidate, h.getState())
	h.runTasks()
	require.Equal(t, StateLeader, h.getState())
}

func TestResumedIDKeepsItsVote(t *testing.T) {
	h := newVoter(t, nil)
	// The term is durable before the vote, which alone must cause a write.
	h.receive(raftpb.MsgVote, &logpb.RaftMessage{From: thirdID, Term: 2})
	require.False(t, h.receive(raftpb.MsgVote, &logpb.RaftMessage{From: secondID, Term: 2, Index: 1, LogTerm: 1})[0].Reject)
	id := h.id
	h.restartProcess()
	require.Equal(t, id, h.id)
	require.True(t, h.receive(raftpb.MsgVote, &logpb.RaftMessage{From: thirdID, Term: 2, Index: 1, LogTerm: 1})[0].Reject)
}

func TestSurrenderedIDIsReportedOnlyOnceItCannotBeResumed(t *testing.T) {
	h := newVoter(t, nil)
	id := h.id
	// The leader counts on an entry that the log lacks.
	h.Receive(&logpb.Envelope{Raft: &logpb.RaftMessage{Type: int32(raftpb.MsgHeartbeat), To: h.id, From: secondID, Term: 2, Commit: 9}})
	require.Equal(t, StateRecovering, h.getState())
	require.False(t, h.canReport())
	h.runTasks()
	require.True(t, h.canReport())
	h.restartProcess()
	require.NotEqual(t, id, h.id)
}

// A restart that leaves out a running member withstands one old disk fewer.
func TestMembersStayPresentWhenANodeDrawsANewID(t *testing.T) {
	h := newVoter(t, nil)
	for _, name := range []string{"log-2", "log-3"} {
		h.Receive(&logpb.Envelope{Report: &logpb.Report{Name: name, State: &logpb.State{Membership: h.membership}}})
	}
	h.startRecovery("a restart of the cell timed out")
	require.Empty(t, h.takeAttendance().absentNames)
}

func TestEntriesAreAppliedOnlyInADurableTerm(t *testing.T) {
	h := newVoter(t, nil)
	h.Receive(&logpb.Envelope{Raft: &logpb.RaftMessage{
		Type: int32(raftpb.MsgApp), To: h.id, From: secondID, Term: 5, Index: 1, LogTerm: 1, Commit: 2, Entries: []*logpb.Entry{{Index: 2, Term: 3}},
	}})
	require.Len(t, h.tasks, 1)
	require.Equal(t, LaneWrite, h.tasks[0].GetLane())
	h.runTasks()
	require.Len(t, h.state.entries, 1)
}

func TestStateIsDiscardedOnlyForAnEntryThatTheLogLacks(t *testing.T) {
	h := newVoter(t, nil)
	h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: secondID, Term: 2, Index: 1, LogTerm: 1, Entries: []*logpb.Entry{{Index: 2, Term: 2}}})
	discardFor := func(index uint64) error {
		return h.DiscardState(&logpb.SnapshotHeader{ClusterId: "cluster", To: h.id, Term: 3, Position: &logpb.Position{Index: index, Term: 2}})
	}
	require.Error(t, discardFor(2))
	require.NoError(t, discardFor(3))
	require.Len(t, h.tasks, 1)
	require.Equal(t, LaneWrite, h.tasks[0].GetLane(), "NeedsSnapshot is durable first")
	h.runTasks()
	require.True(t, h.state.isDiscarded)
	require.Error(t, discardFor(2))

	require.Empty(t, h.receive(raftpb.MsgApp, &logpb.RaftMessage{From: secondID, Term: 3, Index: 2, LogTerm: 2, Entries: []*logpb.Entry{{Index: 3, Term: 2}}}))
	for range 2 * electionTicks {
		h.tick()
	}
	require.Empty(t, h.sent, "the node does not campaign")
	for lastIndex := range uint64(2) {
		responses := h.receive(raftpb.MsgVote, &logpb.RaftMessage{From: thirdID, Term: 4 + lastIndex, Index: 1 + lastIndex, LogTerm: 1 + lastIndex})
		require.Len(t, responses, 1)
		require.Equal(t, lastIndex == 0, responses[0].Reject, "the node votes by its last position")
		require.True(t, responses[0].NeedsSnapshot)
	}
}
