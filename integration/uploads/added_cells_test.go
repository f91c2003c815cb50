package uploads

import (
	"bytes"
	"io"
	"net/http"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/slot"
)

// callbackReader is empty, and calls its function when it is read.
type callbackReader func() error

func (callback callbackReader) Read([]byte) (int, error) {
	if err := callback(); err != nil {
		return 0, err
	}
	return 0, io.EOF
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
	activateCell := callbackReader(func() error { return c.ActivateNewCell(c.newContext()) })
	_, answer := c.sendHTTP(http.MethodPost, "team/requests", keys[1], io.MultiReader(bytes.NewReader(make([]byte, 24<<20)), activateCell))
	require.Equal(t, "refused", answer.Status, "the payload belongs to the previous owner")
	require.Contains(t, answer.Error.Message, "moved to an added cell")
	for _, key := range keys {
		c.submitLarge("team", key)
		c.requireResult("team", key)
	}
}
