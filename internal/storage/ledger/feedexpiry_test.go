package ledger

import (
	"math/rand/v2"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestOutcomeLeavesItsFeedAfterALoweredRetention(t *testing.T) {
	f := newMemoryFixture(t)
	f.finish("short", "result", "before")
	f.commit(&wire.LogEntry{Chain: makeChain(2, time.Second)})
	f.finish("short", "result", "a", "b")
	require.NoError(t, f.Flush())
	f.restart()
	f.advanceClock(2 * time.Second)
	f.finish("short", "result", "after")
	for offset, key := range []string{"before", "", "", "after"} {
		outcomes, err := f.ReadFeed("short", uint64(offset), 1<<20)
		if key == "" {
			require.ErrorIs(t, err, ErrOffsetOutOfRange)
			continue
		}
		require.Len(t, outcomes, 1)
		require.Equal(t, key, outcomes[0].Key)
	}
	f.advanceClock(time.Hour)
	require.Empty(t, f.GetFeedStatus("short").Gaps)
}

func TestOutcomeIsReadableUntilItIsExpiredAndAcknowledged(t *testing.T) {
	type record struct {
		clock, retention    time.Duration
		mayLeave, mustLeave bool
	}
	for seed := range uint64(200) {
		random, feed := rand.New(rand.NewPCG(seed, 0)), &feedState{}
		var records []*record
		clock, retention := time.Duration(0), time.Minute
		for range 300 {
			clock += time.Duration(random.IntN(1<<random.IntN(12))) * time.Millisecond
			switch choice := random.IntN(10); {
			case choice == 0:
				retention = time.Second << random.IntN(7)
			case choice < 4:
				kinds := []wire.SinkChange_Kind{wire.SinkChange_KIND_REGISTER, wire.SinkChange_KIND_ACKNOWLEDGE, wire.SinkChange_KIND_REMOVE}
				feed.changeSink(&wire.SinkChange{Kind: kinds[choice-1], Name: strconv.Itoa(random.IntN(2)), Offset: random.Uint64N(feed.end + 1)})
			default:
				feed.appendOutcome(clock.Microseconds(), retention)
				records = append(records, &record{clock: clock, retention: retention})
			}
			feed.trim(clock.Microseconds())
			for index, r := range records {
				offset := uint64(index)
				if offset < feed.limitBySinks(feed.end) {
					r.mayLeave, r.mustLeave = clock >= r.clock+r.retention, clock >= r.clock+r.retention+r.retention/expiriesPerRetention
				}
				if isReadable := offset >= feed.start && feed.getStatus().findRangeEnd(offset) > offset; isReadable && r.mustLeave || !isReadable && !r.mayLeave {
					t.Fatalf("seed %d, clock %v: isReadable is %v for offset %d, %+v", seed, clock, isReadable, offset, r)
				}
			}
		}
	}
}
