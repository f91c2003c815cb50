package replica

import (
	"log/slog"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/wal"
)

// The Raft IDs that BuildBootstrapFrame gives to the members log-2 and log-3.
const secondID, thirdID = 2, 3

// harness runs one voter, log-1, and the test supplies every message of its peers. It
// reaches sequences that are too rare for the seeded simulation.
type harness struct {
	*Replica
	t       *testing.T
	storage Storage
	state   recordingStateMachine
	tasks   []Task
	sent    []*logpb.RaftMessage
}

// newVoter returns a follower whose log holds entry 1 of term 1. floor may be nil.
func newVoter(t *testing.T, floor *logpb.Position) *harness {
	frame, err := BuildBootstrapFrame("cluster", "log-1", []Member{{"log-1", "a"}, {"log-2", "b"}, {"log-3", "c"}}, nil)
	require.NoError(t, err)
	disk := vfs.NewMem()
	disk.TestingSetDiskUsage(vfs.DiskUsage{AvailBytes: 1 << 40})
	log, contents, err := wal.Open(disk, "/log", 1<<20)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, log.Close()) })
	require.NoError(t, log.Append(frame))
	contents.State = frame.State
	contents.Terms.Put(1, 1)

	h := &harness{t: t}
	h.storage = Storage{Log: log, StateMachine: &h.state, Observer: &h.state}
	h.Replica, err = New(Config{
		ClusterID: "cluster", Name: "log-1", Limits: Limits{TailBytes: 1 << 20, ReadBytes: 1 << 20},
		Random: rand.New(rand.NewPCG(1, 2)), Logger: slog.New(slog.DiscardHandler),
	}, h, contents, &logpb.Position{Index: 1, Term: 1})
	require.NoError(t, err)
	membership := cloneMembership(h.membership)
	membership.Epoch, membership.Floor, membership.Members[0].VoterId = 1, floor, h.id
	h.Receive(&logpb.Envelope{Report: &logpb.Report{Name: "log-2", State: &logpb.State{Membership: membership}}})
	h.runTasks()
	require.Equal(t, StateFollower, h.getState())
	return h
}

// restartProcess replaces the replica by one that starts from the last write, which
// was witnessed. The log must still hold only entry 1.
func (h *harness) restartProcess() {
	contents := &wal.Contents{State: h.writer.durable}
	contents.Terms.Put(1, 1)
	config := h.config
	config.WitnessedWrite = WriteID{Process: contents.State.WriteProcess, Count: contents.State.WriteCount}
	var err error
	h.Replica, err = New(config, h, contents, &logpb.Position{Index: 1, Term: 1})
	require.NoError(h.t, err)
}

// newLeader returns the leader of term 2, whose first entry, at index 2, only log-2 has acknowledged.
func newLeader(t *testing.T) *harness {
	h := newVoter(t, nil)
	for h.getState() != StateCandidate {
		h.tick()
	}
	h.receive(raftpb.MsgPreVoteResp, &logpb.RaftMessage{From: secondID, Term: 2})
	h.receive(raftpb.MsgVoteResp, &logpb.RaftMessage{From: secondID, Term: 2})
	h.receive(raftpb.MsgAppResp, &logpb.RaftMessage{From: secondID, Term: 2, Index: 2})
	require.True(t, h.isLeading(2))
	return h
}

func (h *harness) Send(_ string, envelope *logpb.Envelope) {
	if envelope.Raft != nil {
		h.sent = append(h.sent, envelope.Raft)
	}
}

func (h *harness) StartTask(task Task)         { h.tasks = append(h.tasks, task) }
func (h *harness) SendSnapshot(Member, uint64) { h.t.Fatal("the replica sent a snapshot") }
func (h *harness) Fail(err error)              { h.t.Fatal(err) }

func (h *harness) runTasks() {
	for len(h.tasks) > 0 {
		task := h.tasks[0]
		h.tasks = h.tasks[1:]
		require.NoError(h.t, task.Run(h.storage))
		h.FinishTask(task)
	}
}

func (h *harness) tick() {
	h.Tick(h.state.StoredIndex())
	h.runTasks()
}

// receive delivers message and returns the messages that it causes.
func (h *harness) receive(messageType raftpb.MessageType, message *logpb.RaftMessage) []*logpb.RaftMessage {
	message.Type, message.To, h.sent = int32(messageType), h.id, nil
	h.Receive(&logpb.Envelope{Raft: message})
	h.runTasks()
	return h.sent
}

// recordingStateMachine keeps the entries that it applies. It has no durable
// state until Restore, which takes it to snapshotPosition.
type recordingStateMachine struct {
	entries                           []Entry
	snapshotPosition, durablePosition *logpb.Position
	isDiscarded                       bool
}

func (s *recordingStateMachine) Apply(entries []Entry) error {
	s.entries = append(s.entries, entries...)
	return nil
}

func (s *recordingStateMachine) Restore(string) error {
	s.durablePosition = s.snapshotPosition
	return nil
}

func (s *recordingStateMachine) Discard() error {
	s.isDiscarded = true
	return nil
}

func (s *recordingStateMachine) DurablePosition() (index, term uint64) {
	return s.durablePosition.GetIndex(), s.durablePosition.GetTerm()
}

func (s *recordingStateMachine) StoredIndex() uint64             { return 1 + uint64(len(s.entries)) }
func (s *recordingStateMachine) Snapshot(string) (uint64, error) { return s.StoredIndex(), nil }
func (s *recordingStateMachine) PrepareLeading(uint64)           {}
func (s *recordingStateMachine) BeginLeading(uint64)             {}
func (s *recordingStateMachine) EndLeading(uint64)               {}
func (s *recordingStateMachine) IsStorageFull() bool             { return false }
