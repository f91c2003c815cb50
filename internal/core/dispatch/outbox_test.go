package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/core/linger"
	"example.com/vireo/internal/protocol/wire"
)

// flushSequences returns the sequences of the requests in each transfer that is due.
func flushSequences(box *outbox, link LinkID, now, interval time.Duration) (transfers [][]uint64) {
	box.flush(now, interval, func([]*wire.Item) LinkID { return link }, func(_ LinkID, transfer *wire.Transfer) {
		var sequences []uint64
		for _, item := range transfer.Items {
			sequences = append(sequences, item.Sequence)
		}
		transfers = append(transfers, sequences)
	})
	return transfers
}

func acknowledgeUpTo(box *outbox, sequence uint64) {
	box.acknowledge(0, func(transfer sentTransfer) bool { return transfer.Sequence <= sequence })
}

func TestOutboxRepeatsWhatIsNotAcknowledgedInOrder(t *testing.T) {
	for name, test := range map[string]struct {
		change   func(*outbox)
		nextLink LinkID
		expected [][]uint64
	}{
		"another link alone repeats nothing":     {func(*outbox) {}, 2, [][]uint64{{3}}},
		"a closed link":                          {func(box *outbox) { box.requeue(1) }, 2, [][]uint64{{1, 2, 3}}},
		"another closed link":                    {func(box *outbox) { box.requeue(2) }, 1, [][]uint64{{3}}},
		"no link":                                {func(box *outbox) { box.requeue(1) }, 0, nil},
		"a closed link after an acknowledgement": {func(box *outbox) { acknowledgeUpTo(box, 1); box.requeue(1) }, 2, [][]uint64{{2, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			box := &outbox{}
			for sequence := range uint64(3) {
				flushSequences(box, 1, 0, 0)
				box.add(0, &wire.Item{Sequence: sequence + 1, Input: []byte("input")})
			}
			test.change(box)
			require.Equal(t, test.expected, flushSequences(box, test.nextLink, time.Hour, 0))
		})
	}
}

func TestOutboxStopsAtItsLimitOfUnacknowledgedBytes(t *testing.T) {
	const windowCount = maxUnacknowledgedBytes / maxTransferBytes
	box, input := &outbox{}, make([]byte, maxTransferBytes)
	for range windowCount + 2 {
		box.add(0, &wire.Item{Input: input})
	}
	require.Len(t, flushSequences(box, 1, 0, 0), windowCount)
	require.Empty(t, flushSequences(box, 1, time.Hour, 0))
	acknowledgeUpTo(box, windowCount)
	require.Len(t, flushSequences(box, 1, time.Hour, 0), 2)
	require.Equal(t, 2*len(input), box.outputBytes)
}

func TestOutboxCoalescesWithinTheInterval(t *testing.T) {
	const interval = time.Millisecond
	box := &outbox{}
	box.add(0, &wire.Item{Sequence: 1})
	require.Equal(t, [][]uint64{{1}}, flushSequences(box, 1, 0, interval))
	box.add(0, &wire.Item{Sequence: 2})
	box.add(0, &wire.Item{Sequence: 3})
	require.Empty(t, flushSequences(box, 1, interval-1, interval))
	require.Equal(t, [][]uint64{{2, 3}}, flushSequences(box, 1, interval, interval))
}

func TestOutboxLingersUntilATightItemAFullMessageOrAnotherWrite(t *testing.T) {
	const link, now, looseTime = 1, 500 * time.Microsecond, time.Minute
	for name, test := range map[string]struct {
		change   func(*outbox)
		expected [][]uint64
	}{
		"nothing":      {func(*outbox) {}, nil},
		"a tight item": {func(box *outbox) { box.addLingering(now, &wire.Item{Sequence: 4}, 150*time.Millisecond) }, [][]uint64{{3, 4}}},
		"a full message": {func(box *outbox) {
			box.addLingering(now, &wire.Item{Sequence: 4, Input: make([]byte, linger.FullMessageBytes)}, looseTime)
		}, [][]uint64{{3, 4}}},
		"a message for its link":     {func(box *outbox) { box.joinMessages([]Send{{Link: link}}) }, [][]uint64{{3}}},
		"a message for another link": {func(box *outbox) { box.joinMessages([]Send{{Link: link + 1}}) }, nil},
		"a closed link":              {func(box *outbox) { box.requeue(link) }, [][]uint64{{1, 2, 3}}},
	} {
		t.Run(name, func(t *testing.T) {
			box := &outbox{}
			box.addLingering(0, &wire.Item{Sequence: 1}, looseTime)
			box.addLingering(0, &wire.Item{Sequence: 2}, looseTime)
			require.Len(t, flushSequences(box, link, 0, 0), 1, "an idle link does not wait")
			box.addLingering(0, &wire.Item{Sequence: 3}, looseTime)
			test.change(box)
			require.Equal(t, test.expected, flushSequences(box, link, now, 0))
		})
	}
}
