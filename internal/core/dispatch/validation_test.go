package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// listOutcomeCodes returns the error code of each logged outcome, which is "" for a success.
func (l *testLeader) listOutcomeCodes() (codes []string) {
	l.runFor(time.Millisecond)
	for _, record := range l.records {
		if record.Kind == RecordCompletion {
			codes = append(codes, record.Item.Failure.GetCode())
		}
	}
	return codes
}

func TestMalformedPartListInTheLogFailsOnlyItsRequest(t *testing.T) {
	for name, input := range map[string][]byte{
		"a join behind the route":        wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{{}}, JoinStep: 9}),
		"a join at the end of the route": wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{{}}, JoinStep: 3}),
		"a resume point behind the join": wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{{ResumePoint: &wire.Checkpoint{Step: 7}}}, JoinStep: 2}),
		"an undecodable list":            append(wire.EncodePartList(&wire.PartList{}), 0xff),
	} {
		for origin, start := range map[string]func(*testLeader, *Request){
			"recovery": func(l *testLeader, r *Request) {
				l.Recover(l.now, r)
				l.RecoverParts(l.now, map[RequestID]LoggedState{})
			},
			"retry": func(l *testLeader, r *Request) {
				l.AcceptRetry(l.now, r)
				l.runFor(time.Millisecond)
				l.CommitRecords(l.now, l.records)
			},
		} {
			t.Run(name+" in a "+origin, func(t *testing.T) {
				l := startLeader("x")
				healthy := &Request{ID: RequestID{1, 1}, Route: []uint32{0, 1}, Deadline: l.now + time.Minute}
				l.Recover(l.now, healthy)
				start(l, &Request{ID: RequestID{1, 2}, Route: []uint32{0, 1, 1}, Deadline: l.now + time.Minute, LoggedState: LoggedState{Step: 1, Input: input}})
				require.Equal(t, []string{pb.CodeStageError}, l.listOutcomeCodes())
				require.Equal(t, stateDispatched, healthy.state)
			})
		}
	}
}

func TestLeaderLogsNothingOfAMalformedReport(t *testing.T) {
	const completionKind = wire.ItemKind_ITEM_KIND_COMPLETION
	failure := &pb.Error{Code: pb.CodeAttemptsExhausted}
	list := wire.EncodePartList(&wire.PartList{Parts: []*wire.Part{{}}, JoinStep: 9})
	for name, report := range map[string]*wire.Item{
		"a step behind the route":    {Kind: completionKind, Step: 3},
		"an effect of another stage": {Kind: completionKind, Step: 2, Effects: []*wire.StageEffect{{Stage: 5}}},
		"a list as the result":       {Kind: completionKind, Step: 2, Input: list},
		"a malformed resume point":   {Kind: completionKind, Step: 2, Failure: failure, ResumePoint: wire.NewResumePoint(1, list)},
		"an undecodable reference":   {Kind: checkpointKind, Step: 1, Input: append(wire.EncodeOutput(nil, &pb.Object{}), 0xff)},
	} {
		l, _ := startLeaderWithRequest(false)
		l.handleReport(l.now, nil, report)
		require.Equal(t, []string{pb.CodeStageError}, l.listOutcomeCodes(), name)
		require.Len(t, l.records, 1, name)
		require.Nil(t, l.records[0].Item.ResumePoint, name)
	}
}
