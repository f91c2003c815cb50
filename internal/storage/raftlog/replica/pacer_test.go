package replica

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

func TestOldEntriesArePacedOnlyWhileOthersCommit(t *testing.T) {
	const entryBytes, entryCount = catchUpBytesPerTick / 4, 100
	var log memoryLog
	data := make([]byte, entryBytes-entryOverheadBytes)
	appendEntries := func(count int) {
		for range count {
			log.putEntry(&logpb.Entry{Index: log.terms.GetLastIndex() + 1, Term: 1, Data: data}, false)
		}
	}
	// countSentEntries reads one entry at a time from firstIndex until it is refused.
	countSentEntries := func(firstIndex uint64) (count int) {
		for index := firstIndex; index <= entryCount; index++ {
			if _, err := (raftStorage{log: &log}).Entries(index, index+1, maxMessageBytes); err != nil {
				break
			}
			count++
		}
		return count
	}
	appendEntries(entryCount)
	log.pacer.refill(entryCount, entryCount)
	log.pacer.refill(90, entryCount)
	require.Equal(t, 4, countSentEntries(1), "the least rate")
	require.Equal(t, 10, countSentEntries(91), "recent entries")

	appendEntries(3)
	log.pacer.refill(90, entryCount)
	require.Equal(t, 4+2*3, countSentEntries(1), "the least rate and twice the log's")

	log.pacer.refill(entryCount, entryCount)
	require.Equal(t, entryCount, countSentEntries(1), "no commit since the sample")
}
