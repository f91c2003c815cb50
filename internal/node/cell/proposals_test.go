package cell_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestAcceptLingersOnlyIfNothingWaitsForItAndItsEntryIsSmall(t *testing.T) {
	c := startCell(t, "none")
	c.connectGateway()
	c.stop()
	for name, test := range map[string]struct {
		waitForOutcome   bool
		payloadBytes     int
		minWait, maxWait time.Duration
	}{
		"the client waits for the outcome": {true, 0, 9 * time.Millisecond, 10 * time.Millisecond},
		"the client waits for the accept":  {false, 0, 0, time.Millisecond},
		"the entry is large after 5 ms":    {true, 8 << 10, 4 * time.Millisecond, 5 * time.Millisecond},
	} {
		wait, commitDelay := c.node.MeasureAcceptLinger(test.waitForOutcome, test.payloadBytes)
		require.GreaterOrEqual(t, wait, test.minWait, name)
		require.LessOrEqual(t, wait, test.maxWait, name)
		require.Less(t, commitDelay, time.Millisecond, name)
	}
}
