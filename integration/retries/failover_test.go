package retries

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/sys/testwait"
)

func TestRetryReportsEveryFailureThroughAFailover(t *testing.T) {
	t.Parallel()
	c, keys := startCluster(t, 1, "classify, effect: none"), listKeys(100)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.repairStage("classify")
	leader, err := c.FindLeader(c.newContext(), 0)
	require.NoError(t, err)
	request := selectStream("mail")
	request.Rate = 100
	var killer errgroup.Group
	killer.Go(func() error {
		testwait.Until(t, "a part of the page has started", func() bool { return len(c.listFailures(request.Filter)) < len(keys)-10 })
		return leader.Kill()
	})
	assert.Equal(t, map[string]int{"": len(keys)}, c.retry(request))
	require.NoError(t, killer.Wait())
	c.requireOneExecution("mail", 2, 0, keys...)
}
