package cell

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestSpareWaitsForASilentCellOnlyUntilItsTimeout(t *testing.T) {
	for expectedCell, reply := range []*wire.SpareReply{{IsLeading: true, IsReplacement: true}, {IsMember: true}} {
		synctest.Test(t, func(t *testing.T) {
			choice := newCellChoice(2, time.Minute)
			choice.recordReply(0, &wire.SpareReply{IsLeading: true, IsReplacement: true})
			require.False(t, choice.isAvailable())
			time.Sleep(time.Minute)
			require.True(t, choice.isAvailable())
			choice.recordReply(expectedCell, reply)
			cell, isChosen := choice.getCell()
			require.True(t, isChosen)
			require.Equal(t, expectedCell, cell)
		})
	}
}
