package predictor

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func observeTenParts(table *PartTable, stream int, documentType string) {
	for range 2 {
		table.Observe(0, PartClass{Stream: stream, Type: documentType, Stages: 0b10, Count: 10})
	}
}

func TestStreamsTypesDoNotEvictAnotherStreamsPartCounts(t *testing.T) {
	var table PartTable
	observeTenParts(&table, 0, "scan")
	table.Observe(0, PartClass{Type: "pdf", Stages: 0b10, Count: 1})
	for index := range 1000 {
		table.Observe(time.Duration(index+1), PartClass{Stream: 1, Type: fmt.Sprint(index), Stages: 0b10, Count: 1})
	}
	require.Len(t, table, 2+maxExtraPartClasses)
	require.EqualValues(t, 10, table.Find(1, 0, "scan").Count)
	require.EqualValues(t, 1, table.Find(1, 0, "pdf").Count)
	require.Equal(t, "998", table.Find(1, 1, "998").Type, "a recent class")
}

func TestEveryStreamKeepsAPartCountAlsoInTheEncoding(t *testing.T) {
	const streamCount = 600
	var original, decoded Snapshot
	for stream := range streamCount {
		observeTenParts(&original.Parts, stream, "")
	}
	encoded, err := original.MarshalBinary()
	require.NoError(t, err)
	require.NoError(t, decoded.UnmarshalBinary(encoded))
	for stream := range streamCount {
		require.NotNil(t, decoded.Parts.Find(1, stream, ""), "stream %d", stream)
		observeTenParts(&decoded.Parts, stream, "")
		require.EqualValues(t, 10, decoded.Parts.Find(1, stream, "").Count)
	}
}

func TestOneLargeDocumentHasABoundedEffectOnThePartCount(t *testing.T) {
	for _, largeIndex := range []int{0, 10, 100} {
		var table PartTable
		for index := range 400 {
			class := PartClass{Stages: 1, Count: 2}
			if index == largeIndex {
				class.Count = 1500
			}
			table.Observe(0, class)
			require.LessOrEqual(t, table[0].Count, float32(2*maxPartCountRatio+0.01), "after request %d, of which %d is large", index, largeIndex)
		}
		require.InDelta(t, 2, table[0].Count, 0.01)
	}
}
