package uploads

import (
	"bytes"
	"cmp"
	"io"
	"net/http"
	"strconv"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/slot"
)

// callbackReader calls its function when it is first read, and ends when that has returned.
// Meanwhile it yields zeros at twice the least rate of an upload, so that a slow function causes no read timeout.
type callbackReader struct {
	callback func() error
	result   chan error
}

func (r *callbackReader) Read(buffer []byte) (int, error) {
	const bytesPerSecond, interval = 32 << 10, 100 * time.Millisecond
	if r.result == nil {
		r.result = make(chan error, 1)
		go func() { r.result <- r.callback() }()
	}
	select {
	case err := <-r.result:
		r.result <- err
		return 0, cmp.Or(err, io.EOF)
	case <-time.After(interval):
		count := min(len(buffer), int(bytesPerSecond*interval/time.Second))
		clear(buffer[:count])
		return count, nil
	}
}

func TestAddedCellAcceptsNoPayloadThatThePreviousOwnerWouldRemove(t *testing.T) {
	t.Parallel()
	c := startCluster(t, settings{store: "{url: local, max_payload_mib: 32, sweep_interval: 1h}"})
	var keys []string
	for index := 0; len(keys) < 2; index++ {
		if key := strconv.Itoa(index); (slot.Fence{OriginalCellCount: 1, CellCount: 2}).Excludes(slot.Hash("team", key)) {
			keys = append(keys, key)
		}
	}
	c.submitLarge("team", keys[0])
	require.NoError(t, c.StartNewCell(c.newContext()))
	// The first part exceeds the sockets' buffers, so the gateway has named the object before the fence.
	activateCell := &callbackReader{callback: func() error { return c.ActivateNewCell(c.newContext()) }}
	_, answer := c.sendHTTP(http.MethodPost, "team/requests", keys[1], io.MultiReader(bytes.NewReader(make([]byte, 24<<20)), activateCell))
	require.Equal(t, "refused", answer.Status, "the payload belongs to the previous owner")
	require.Contains(t, answer.Error.Message, "moved to an added cell")
	for _, key := range keys {
		c.submitLarge("team", key)
		c.requireResult("team", key)
	}
}
