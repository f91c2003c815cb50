package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRecordWaitsForASmallShareOfItsRequestsTime(t *testing.T) {
	const now, ms = time.Hour, time.Millisecond
	for name, test := range map[string]struct {
		kind                     RecordKind
		state                    requestState
		totalTime, age, expected time.Duration
	}{
		"a tight outcome":                   {RecordCompletion, stateEnded, 160 * ms, 100 * ms, 5 * ms},
		"a loose checkpoint":                {RecordCheckpoint, stateCommitting, 2000 * ms, 1000 * ms, maxEntryInterval},
		"fast stages, a distant deadline":   {RecordCompletion, stateEnded, time.Minute, 16 * ms, ms},
		"an outcome near its deadline":      {RecordCompletion, stateEnded, 2000 * ms, 1996 * ms, ms},
		"a late outcome":                    {RecordCompletion, stateEnded, 160 * ms, 163 * ms, 5 * ms},
		"an outcome that is not late yet":   {RecordCompletion, stateEnded, 160 * ms, 161 * ms, 0},
		"an accept whose stages have begun": {RecordAccept, stateDispatched, 160 * ms, 0, maxEntryInterval},
		"an accept that a stage waits for":  {RecordAccept, stateCommitting, 2000 * ms, 0, 0},
		"an intent":                         {RecordIntent, stateDispatched, 2000 * ms, 1000 * ms, 0},
	} {
		r := &Request{state: test.state, totalTime: test.totalTime, Transit: 2 * ms, Deadline: now - test.age + test.totalTime}
		record := Record{Kind: test.kind, Request: r}
		require.Equal(t, test.expected, record.ComputeEntryInterval(now), name)
	}
}

func TestSeveralCellsLengthenOnlyTheWaitOfARecordWithTimeLeft(t *testing.T) {
	const now, ms = time.Hour, time.Millisecond
	for timeLeft, expected := range map[time.Duration]time.Duration{48 * ms: 8 * ms, 8 * ms: 2 * ms} {
		record := Record{Kind: RecordCompletion, Request: &Request{totalTime: 128 * ms, Deadline: now + timeLeft}, cellCount: 4}
		require.Equal(t, expected, record.ComputeEntryInterval(now))
	}
}

func TestSlowNetworkShortensOnlyTheWaitOfATightRecord(t *testing.T) {
	const now, ms = time.Hour, time.Millisecond
	for totalTime, expected := range map[time.Duration]time.Duration{160 * ms: 2500 * time.Microsecond, 2000 * ms: maxEntryInterval} {
		record := Record{Kind: RecordCheckpoint, Request: &Request{totalTime: totalTime, Deadline: now + totalTime/2}, cellCount: 4, minRoundTrip: ms}
		require.Equal(t, expected, record.ComputeEntryInterval(now))
	}
}
