package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestBlockedOutboxKeepsFewCopiesOfARequest(t *testing.T) {
	const requestCount, input = 100, "input"
	box := &outbox{}
	distinct := []*wire.Item{{Base: 1}, {Retry: &wire.Retry{FailedAttempts: 1}}, {Kind: wire.ItemKind_ITEM_KIND_RETRY}, {Kind: wire.ItemKind_ITEM_KIND_RETRY}}
	for index := range uint64(100 * requestCount) {
		box.add(0, &wire.Item{Kind: wire.ItemKind_ITEM_KIND_WORK, Sequence: index % requestCount, Input: []byte(input)})
		if index == requestCount {
			for _, item := range distinct {
				box.add(0, item)
			}
		}
		flushSequences(box, 0, time.Hour, 0)
	}
	require.LessOrEqual(t, len(box.queue), 2*(requestCount+len(distinct)))
	require.Equal(t, distinct, box.queue[requestCount:requestCount+len(distinct)])
	require.Equal(t, (len(box.queue)-len(distinct))*len(input), box.outputBytes)
}
