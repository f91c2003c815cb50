package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/sys/testfuzz"
)

// No message that a peer can encode, and no input in the log, may cause a panic.

func addMutatedMessage(f *testing.F, message interface{ MarshalVT() ([]byte, error) }) {
	encoded, err := message.MarshalVT()
	require.NoError(f, err)
	testfuzz.AddMutations(f, encoded)
}

func newFuzzedPartList() *wire.PartList {
	return &wire.PartList{JoinStep: 2, Parts: []*wire.Part{{Content: []byte("x")}, {Error: &pb.Error{Code: "c"}, ResumePoint: &wire.Checkpoint{Input: []byte("y")}}}}
}

func FuzzResultOfASpan(f *testing.F) {
	result := wire.NewGroupResult(1, 3)
	result.EnteredStages[0], result.RunUs = 3, 100
	failLastMember(result)
	addMutatedMessage(f, result)
	f.Fuzz(func(t *testing.T, data []byte) {
		result, chain := &wire.BatchResult{}, newSpanChain()
		if result.UnmarshalVTUnsafe(data) != nil {
			return
		}
		keepFailures(chain)
		d := startSpanDispatcher(t, chain, newMachineHello())
		result.Id = d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}}).Id
		d.HandleWorkerMessage(d.now, testWorkerLink, &wire.FromWorker{Result: result})
		d.runFor(10 * time.Millisecond)
	})
}

func FuzzMessageOfAWorker(f *testing.F) {
	forwarded := &wire.Item{Term: 1, Sequence: 2, Step: 1, Stream: 1, Tier: 1, Route: []uint32{1, 2}, Retry: &wire.Retry{Step: 2}}
	addMutatedMessage(f, &wire.FromWorker{Transfer: &wire.Transfer{Stage: 1, Items: []*wire.Item{forwarded}}})
	addMutatedMessage(f, &wire.FromWorker{SlotStatus: &wire.SlotStatus{UnavailableSlots: []uint32{1}, Stages: []uint32{1}, UnreadyStages: []uint32{2}}})
	addMutatedMessage(f, &wire.FromWorker{TimedOutBatch: 1, TimedOutMember: 2, Join: &wire.Join{Epoch: 2, Stage: 1}})
	addMutatedMessage(f, &wire.FromWorker{TimedOutBatch: 1, TimedOutMember: 2})
	f.Fuzz(func(t *testing.T, data []byte) {
		if message := new(wire.FromWorker); message.UnmarshalVTUnsafe(data) == nil {
			d := startSpanDispatcher(t, newSpanChain(), newMachineHello())
			d.sendItem(t, &wire.Item{Route: []uint32{0, 1, 2}})
			d.HandleWorkerMessage(d.now, testWorkerLink, message)
			d.runFor(10 * time.Millisecond)
			d.CloseLink(d.now, testWorkerLink)
			d.runFor(10 * time.Millisecond)
		}
	})
}

// runLeaderWithInput recovers a request whose checkpoint at step 1 has input, and gives report, unless nil, to it or to each of its parts.
func runLeaderWithInput(input []byte, report *wire.Item) {
	chain := newSpanChain()
	keepFailures(chain)
	chain.Stages[0].Split, chain.Stages[2].Join = &pb.Split{MaxParts: 4}, &pb.Join{From: "a"}
	l := NewLeader(0, LeaderConfig{CellCount: 1, Term: 1, ParsePolicy: scheduler.ParsePolicy, Chain: chain, NewPart: func(*Request, RequestID, int) *Request { return &Request{} }})
	request := &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1, 2}, Deadline: time.Minute, LoggedState: LoggedState{Step: 1, Input: input}}
	l.Recover(0, request)
	l.RecoverParts(0, map[RequestID]LoggedState{})
	for _, r := range append(request.ListUnfinishedParts(), request) {
		if report != nil {
			report.Term, report.Sequence, report.Base = r.ID.Term, r.ID.Sequence, r.Step
			l.handleReport(0, &host{}, report)
		}
		l.CommitRecords(0, append([]Record(nil), l.TakeOutput(0).Records...))
	}
}

func FuzzLoggedPartList(f *testing.F) {
	addMutatedMessage(f, newFuzzedPartList())
	f.Fuzz(func(_ *testing.T, data []byte) {
		runLeaderWithInput((&wire.Checkpoint{PartList: data}).EncodeInput(), &wire.Item{Kind: wire.ItemKind_ITEM_KIND_COMPLETION, Step: 1, Failure: &pb.Error{}})
	})
}

func FuzzReport(f *testing.F) {
	report := newProgress("name", wire.ItemKind_ITEM_KIND_COMPLETION)
	report.Step, report.Effects[0].Stage, report.Retry = 1, 1, &wire.Retry{Step: 1}
	report.Failure, report.ResumePoint = &pb.Error{Code: pb.CodeDeadlineExceeded}, &wire.Checkpoint{Step: 1, Input: []byte("x")}
	addMutatedMessage(f, report)
	addMutatedMessage(f, &wire.Item{Kind: checkpointKind, Step: 2, Input: wire.EncodePartList(newFuzzedPartList())})
	f.Fuzz(func(_ *testing.T, data []byte) {
		if report := new(wire.Item); report.UnmarshalVTUnsafe(data) == nil {
			runLeaderWithInput(nil, report)
			runLeaderWithInput(wire.EncodePartList(newFuzzedPartList()), report)
		}
	})
}
