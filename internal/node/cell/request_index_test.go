package cell

import (
	"hash/maphash"
	"testing"
	"time"

	"example.com/vireo/internal/protocol/slot"
)

func TestKeyLeavesTheIndexOnlyAfterTheStoreHasHeldIt(t *testing.T) {
	stored, unstored := &request{digest: slot.Hash("s", "stored")}, &request{digest: slot.Hash("s", "unstored")}
	index := requestIndex{seed: maphash.MakeSeed(), finished: []finishedKey{{request: stored, commitIndex: 7}, {request: unstored, commitIndex: 9}}}
	index.insert(stored)
	index.insert(unstored)
	for _, step := range []struct {
		now           time.Duration
		storedIndex   uint64
		expectedCount int
		expectedFloor uint64
	}{
		{now: time.Second, storedIndex: 8, expectedCount: 2},
		{now: time.Second + evictionDelay - 1, storedIndex: 8, expectedCount: 2},
		{now: time.Second + evictionDelay, storedIndex: 8, expectedCount: 1, expectedFloor: 7},
		{now: time.Minute, storedIndex: 9, expectedCount: 1, expectedFloor: 7},
		{now: time.Hour, storedIndex: 9, expectedCount: 0, expectedFloor: 9},
	} {
		index.evict(step.now, func() uint64 { return step.storedIndex }, nil)
		if index.byDigest.Len() != step.expectedCount || index.floor != step.expectedFloor {
			t.Fatalf("after %+v the index has %d keys and the floor %d", step, index.byDigest.Len(), index.floor)
		}
	}
}
