package answerjson

import (
	"encoding/json"
	"reflect"
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"

	pb "example.com/vireo/api/vireov1"
)

func drawFinishedReply(t *rapid.T) *pb.Reply {
	drawCount := func() uint32 { return rapid.Uint32().Draw(t, "count") }
	drawFlag := func() bool { return rapid.Bool().Draw(t, "flag") }
	outcome := &pb.Outcome{CompletedLate: drawFlag()}
	if drawFlag() {
		outcome.Result = rapid.SliceOf(rapid.Byte()).Draw(t, "result")
	}
	if drawFlag() {
		outcome.Error = &pb.Error{Code: pb.CodeStageError, Message: rapid.String().Draw(t, "message")}
	}
	if drawFlag() {
		outcome.BacklogUs = int64(drawCount())
		outcome.PartCounts = &pb.PartCounts{Total: drawCount(), Failed: drawCount()}
	}
	for range rapid.IntRange(0, 3).Draw(t, "stage count") {
		timing := &pb.StageTiming{BudgetUs: drawCount(), QueueUs: drawCount(), RunUs: drawCount(), BatchSize: drawCount(), Attempts: drawCount()}
		outcome.Stages = append(outcome.Stages, timing)
	}
	if drawFlag() {
		outcome.StageOrder = []uint32{2, 0, 1}
	}
	return &pb.Reply{
		Status: pb.Status_STATUS_FINISHED, Outcome: outcome, RequestId: &pb.RequestID{Cell: drawCount(), Term: 3, Sequence: rapid.Uint64().Draw(t, "sequence")},
		DeadlineUs: rapid.Int64Range(-1e12, 1e12).Draw(t, "deadline"), Duplicate: drawFlag(), Overdue: drawFlag(),
		Generation: drawCount(), LatestGeneration: drawCount(),
	}
}

func TestAppendOutcomeMatchesTheEncodedDocument(t *testing.T) {
	for kind, fieldCount := range map[reflect.Type]int{reflect.TypeFor[Document](): 13, reflect.TypeFor[Outcome](): 8, reflect.TypeFor[Stage](): 6} {
		require.Equal(t, fieldCount, kind.NumField(), "add the new field of %s to AppendOutcome and drawFinishedReply", kind)
	}
	rapid.Check(t, func(t *rapid.T) {
		reply, stageNames := drawFinishedReply(t), []string{"decode", "a<b"}
		key := rapid.OneOf(rapid.String(), rapid.StringMatching(`[ -~]*`), rapid.Just("\xff")).Draw(t, "key")
		document := NewDocument("team-a", key, reply, stageNames)
		document.Late = false
		expected, err := json.Marshal(document)
		require.NoError(t, err)
		require.Equal(t, string(expected), string(AppendOutcome(nil, "team-a", key, reply, stageNames, `,"late":false`))+"}")
	})
}
