package predictor

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/route"
)

func TestSkipsAreLearnedByStreamAndTypeInASmallSnapshot(t *testing.T) {
	const streamCount, scanningStream, mixedStream = 4000, 7, 3000
	random, table := rand.New(rand.NewPCG(1, 2)), NewSkipTable(nil, streamCount)
	table.Observe(0, "", 0b111, 0b111)
	require.Nil(t, table.TakeSnapshot())
	for index := range 200 * streamCount {
		stream, visited := index%streamCount, route.Set(0b101)
		if stream == scanningStream || (stream == mixedStream && random.IntN(4) == 0) {
			visited = 0b111
		}
		table.Observe(stream, "pdf", 0b111, visited)
		table.Observe(stream, "png", 0b111, 0b111)
	}
	encoded, err := Snapshot{Skips: table.TakeSnapshot()}.MarshalBinary()
	require.NoError(t, err)
	require.Less(t, len(encoded), 250)
	var decoded Snapshot
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	for _, snapshot := range []Snapshot{decoded, {Skips: NewSkipTable(decoded.Skips, streamCount).TakeSnapshot()}} {
		require.Zero(t, snapshot.VisitProbability(1, 0, "pdf"))
		require.InDelta(t, 1, snapshot.VisitProbability(2, 0, "pdf"), 1e-9)
		require.InDelta(t, 1, snapshot.VisitProbability(1, 0, "png"), 1e-9)
		require.InDelta(t, 1, snapshot.VisitProbability(1, scanningStream, "pdf"), 1e-9)
		require.InDelta(t, 0.25, snapshot.VisitProbability(1, mixedStream, "pdf"), 0.08)
	}
}

func TestSkipsOfHighStageIDsAreEncodedOnlyIfThereAreAny(t *testing.T) {
	for stage, isWide := range map[int]bool{narrowShareCount - 1: false, narrowShareCount: true, 31: true} {
		table := NewSkipTable(nil, 1)
		for range skipWindow {
			table.Observe(0, "pdf", 1|1<<stage, 1)
		}
		encoded, err := table.TakeSnapshot().AppendBinary(nil)
		require.NoError(t, err)
		require.Equal(t, isWide, encoded[0] == wideSharesMarker)
		decoded, rest, err := DecodeSkipSnapshot(encoded)
		require.NoError(t, err)
		require.Empty(t, rest)
		require.Equal(t, route.Set(1)<<stage, decoded.FindUsualSkips(0, "pdf"))
	}
}
