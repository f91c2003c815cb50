package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

// flushSequences returns the sequences of the requests in each transfer that is due.
func flushSequences(box *outbox, now, interval time.Duration) (transfers [][]uint64) {
	box.flush(now, interval, func(transfer *wire.Transfer) {
		var sequences []uint64
		for _, item := range transfer.Items {
			sequences = append(sequences, item.Sequence)
		}
		transfers = append(transfers, sequences)
	})
	return transfers
}

func TestOutboxRepeatsWhatIsNotAcknowledgedInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*outbox)
		at       time.Duration
		expected [][]uint64
	}{
		"nothing is repeated on a link that stays": {func(*outbox) {}, time.Hour, [][]uint64{{3}}},
		"a closed link":                           {func(box *outbox) { box.closeLink(1); box.redirect(0, 2) }, 0, [][]uint64{{1, 2, 3}}},
		"no link":                                 {func(box *outbox) { box.closeLink(1) }, time.Hour, nil},
		"a closed link after an acknowledgement":  {func(box *outbox) { box.acknowledge(0, 1, 1); box.closeLink(1); box.redirect(0, 2) }, 0, [][]uint64{{2, 3}}},
		"an acknowledgement on another link":      {func(box *outbox) { box.acknowledge(0, 2, 2); box.closeLink(1); box.redirect(0, 2) }, 0, [][]uint64{{1, 2, 3}}},
		"a former destination has time to answer": {func(box *outbox) { box.redirect(0, 2) }, replayDelay - 1, [][]uint64{{3}}},
		"a former destination does not answer":    {func(box *outbox) { box.redirect(0, 2) }, replayDelay, [][]uint64{{1, 2, 3}}},
		"a former destination answers":            {func(box *outbox) { box.redirect(0, 2); box.acknowledge(0, 1, 2) }, replayDelay, [][]uint64{{3}}},
	} {
		t.Run(name, func(t *testing.T) {
			box := &outbox{link: 1}
			for sequence := range uint64(3) {
				flushSequences(box, 0, 0)
				box.add(0, &wire.Item{Sequence: sequence + 1, Input: []byte("input")})
			}
			test.change(box)
			require.Equal(t, test.expected, flushSequences(box, test.at, 0))
		})
	}
}

func TestOutboxStopsAtItsLimitOfUnacknowledgedBytes(t *testing.T) {
	const windowCount = maxUnacknowledgedBytes / maxTransferBytes
	box, input := &outbox{link: 1}, make([]byte, maxTransferBytes)
	for range windowCount + 2 {
		box.add(0, &wire.Item{Input: input})
	}
	require.Len(t, flushSequences(box, 0, 0), windowCount)
	require.Empty(t, flushSequences(box, time.Hour, 0))
	box.acknowledge(0, 1, windowCount)
	require.Len(t, flushSequences(box, time.Hour, 0), 2)
	require.Equal(t, 2*len(input), box.outputBytes)
}

func TestOutboxCoalescesWithinTheInterval(t *testing.T) {
	const interval = time.Millisecond
	box := &outbox{link: 1}
	box.add(0, &wire.Item{Sequence: 1})
	require.Equal(t, [][]uint64{{1}}, flushSequences(box, 0, interval))
	box.add(0, &wire.Item{Sequence: 2})
	box.add(0, &wire.Item{Sequence: 3})
	require.Empty(t, flushSequences(box, interval-1, interval))
	require.Equal(t, [][]uint64{{2, 3}}, flushSequences(box, interval, interval))
}
