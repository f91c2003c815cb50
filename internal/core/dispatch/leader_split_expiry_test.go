package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestExpiredSplitsEndPromptlyOnAFullDisk(t *testing.T) {
	const requestCount, inventoryCount = 12, 4
	// runExpiry returns how many split requests are unfinished inventoryCount inventories after their deadline.
	runExpiry := func(freeBytes int64) int {
		chain := newSplitChain(4)
		chain.Streams[0].FailLate, chain.Streams[0].KeepFailedUs = true, time.Hour.Microseconds()
		m := newSplitModel(t, 1, chain)
		partLoad{requestCount: requestCount, partCount: 5, checkpointBytes: 200_000}.submit(m)
		runStage := m.runStage
		m.runStage = func(r *Request, work, report *wire.Item) bool { return work.Route[0] < 2 && runStage(r, work, report) }
		m.runTicks(10)
		require.Equal(t, requestCount, m.CountUnfinishedRequests())
		m.diskBytes, m.now, m.queued = 2*m.countStateBytes()+freeBytes, m.now+time.Hour, nil
		m.runTicks(inventoryCount)
		unfinishedCount := m.CountUnfinishedRequests()
		m.requireDrained()
		return unfinishedCount
	}
	require.Zero(t, runExpiry(1<<30))
	require.Zero(t, runExpiry(1<<20))
}
