package cell_test

import (
	"bytes"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/storage/datadir"
)

func (c *testCell) countLoggedCopies(content string) (copyCount int) {
	paths, err := filepath.Glob(filepath.Join(datadir.GetLogDirectory(c.layout.GetDataDirectory(c.name)), "*.wal"))
	require.NoError(c.t, err)
	for _, path := range paths {
		segment, err := os.ReadFile(path)
		require.NoError(c.t, err)
		copyCount += bytes.Count(segment, []byte(content))
	}
	return copyCount
}

func TestOutputThatRepeatsAnEarlierRecordIsLoggedOnce(t *testing.T) {
	payload, other := strings.Repeat("p", 2000), strings.Repeat("o", 2000)
	for name, test := range map[string]struct {
		input, result string
		hasFailover   bool
	}{
		"both stages return the payload":     {payload, payload, false},
		"the same, with a failover":          {payload, payload, true},
		"the last stage returns its input":   {other, other, true},
		"the last stage returns the payload": {other, payload, false},
		"only the first returns the payload": {payload, other, false},
	} {
		t.Run(name, func(t *testing.T) {
			c := startCell(t, "none", "idempotent")
			c.connectGateway().submit("k", payload)
			c.connectWorker("stage-0").runBatch("k", test.input)
			last := c.connectWorker("stage-1")
			batch := last.receiveBatch("k")
			if test.hasFailover {
				c.restart()
				last = c.connectWorker("stage-1")
				batch = last.receiveBatch("k")
			}
			require.Equal(t, test.input, string(batch.Inputs[0]))
			gateway := c.connectGateway()
			read := gateway.newSubmission(modeGet, "k", "")
			gateway.send(read)
			gateway.receiveReply(read)
			last.sendResult(batch, "", test.result)
			delivered := gateway.receiveReply(read).Outcome

			c.restart()
			stored := c.connectGateway().call(modeGet, "k", "").Outcome
			require.Equal(t, test.result, string(stored.Result))
			require.Len(t, stored.Stages, 2)
			require.True(t, proto.Equal(delivered, stored), "delivered %v, stored %v", delivered, stored)
			require.Equal(t, 1, c.countLoggedCopies(payload))
			require.LessOrEqual(t, c.countLoggedCopies(other), 1)
		})
	}
}
