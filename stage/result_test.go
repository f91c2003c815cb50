package stage

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

func TestLargestAtMostOnceBatchFitsWithSkipTargetsAndEscapedOutputs(t *testing.T) {
	encoded, output := wire.NewBatchResult(route.MaxAtMostOnceBatch), wire.EncodeOutput(make([]byte, pb.MaxPayloadBytes), nil)
	for item := range encoded.Outputs {
		encoded.Outputs[item] = output
		encoded.SetSkipTarget(item, strings.Repeat("x", maxSkipTargetBytes))
	}
	require.Zero(t, limitResultSize(encoded))
}
