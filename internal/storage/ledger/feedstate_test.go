package ledger

import (
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestSinkAboveTheLimitIsRegisteredOnlyAfterARemoval(t *testing.T) {
	f := newMemoryFixture(t)
	for number := range MaxSinkCount {
		f.changeSink(wire.SinkChange_KIND_REGISTER, strconv.Itoa(number), 0)
	}
	f.changeSink(wire.SinkChange_KIND_REGISTER, "last", 0)
	require.Len(t, f.GetFeedStatus().Sinks, MaxSinkCount)

	f.changeSink(wire.SinkChange_KIND_REMOVE, "0", 0)
	f.changeSink(wire.SinkChange_KIND_REGISTER, "last", 0)
	require.Equal(t, "last", f.GetFeedStatus().Sinks[MaxSinkCount-1].Name)
}
