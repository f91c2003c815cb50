package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

func TestRecordsAreChargedByTheirEncoding(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	c.stop()
	content, failure := make([]byte, pb.MaxPayloadBytes), &pb.Error{Code: pb.CodeStageError, Message: "bad page"}
	list, err := (&wire.PartList{JoinStep: 1, Parts: []*wire.Part{{Content: make([]byte, 3<<20), HasSucceeded: true}, {Error: failure}}}).MarshalVT()
	require.NoError(t, err)
	splitFailure := &wire.Item{Failure: failure, ResumePoint: &wire.Checkpoint{PartList: list}}
	for name, test := range map[string]struct {
		kind       dispatch.RecordKind
		item       *wire.Item
		keepFailed time.Duration
	}{
		"a kept failure with parts":      {dispatch.RecordCompletion, splitFailure, time.Hour},
		"a failure with parts, not kept": {dispatch.RecordCompletion, splitFailure, 0},
		"a kept failure with an input":   {dispatch.RecordCompletion, &wire.Item{Failure: failure, ResumePoint: &wire.Checkpoint{Input: content}}, time.Hour},
		"a result with an effect":        {dispatch.RecordCompletion, &wire.Item{Input: content, Effects: []*wire.StageEffect{{Data: content}}}, 0},
		"a checkpoint with an effect":    {dispatch.RecordCheckpoint, &wire.Item{Input: content, Effects: []*wire.StageEffect{{Data: content}}}, 0},
	} {
		const recordCount = 24
		sizes, err := c.node.MeasureEntries(test.kind, test.item, recordCount, test.keepFailed.Microseconds())
		require.NoError(t, err, name)
		require.NotEmpty(t, sizes, name)
		for _, size := range sizes {
			require.LessOrEqual(t, size.EncodedBytes, min(size.ChargedBytes, raftlog.MaxEntryBytes), name)
			require.Less(t, size.ChargedBytes, size.EncodedBytes+recordCount<<10, name)
		}
	}
}
