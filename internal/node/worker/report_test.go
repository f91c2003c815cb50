package worker

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

func TestVersionsInErrorMessagesNeverExceedAFrame(t *testing.T) {
	s := &session{Config: Config{Hello: &wire.WorkerHello{Stages: []*wire.HostedStage{{Version: strings.Repeat("\x00", 64)}}}}}
	result := wire.NewBatchResult(8000)
	result.Outputs[0] = make([]byte, transport.MaxFrameBytes-2<<20)
	for item := 1; item < len(result.Statuses); item++ {
		result.Statuses[item] = wire.ItemStatus_ITEM_STATUS_FAILED
	}
	s.appendVersions(&wire.Batch{}, result)
	require.Less(t, result.SizeVT(), transport.MaxFrameBytes)
	require.Contains(t, string(result.Outputs[1]), "worker version")
}
