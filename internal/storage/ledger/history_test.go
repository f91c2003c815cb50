package ledger

import (
	"bytes"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func TestHistoryIsOrderedBoundedAndTrimmed(t *testing.T) {
	const start = 1_800_000_000
	f := newMemoryFixture(t)
	add := func(second int64, data string) {
		f.commit(&wire.LogEntry{History: []*wire.HistoryRecord{{UnixSecond: second, Data: []byte(data)}}})
	}
	expect := func(fromSecond, toSecond int64, maxBytes int, expected string) {
		t.Helper()
		records, err := f.ReadHistory(fromSecond, toSecond, maxBytes)
		require.NoError(t, err)
		if actual := string(bytes.Join(records, nil)); actual != expected {
			t.Fatalf("ReadHistory(%d, %d, %d) = %q, expected %q", fromSecond, toSecond, maxBytes, actual, expected)
		}
	}
	add(start+1, "b")
	add(start, "a")
	add(start+1, "c")
	add(start+2, "d")
	f.restart()
	expect(start, start+1, 100, "abc")
	expect(start+1, start+2, 2, "bc")
	expect(start+2, start, 100, "")
	add(start+historyRetentionSeconds+historyTrimSeconds, "e")
	expect(0, math.MaxInt64, 100, "e")
}
