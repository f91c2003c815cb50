package retries

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
)

// BenchmarkListAndRetry times the commands on 100,000 failures in two cells. Run it with -benchtime 1x.
func BenchmarkListAndRetry(b *testing.B) {
	c, keys := startCluster(b, 2, listChainStages()...), listKeys(100_000)
	c.breakStage("classify")
	c.submitFailing("mail", keys...)
	c.repairStage("classify")
	timeCommand := func(unit string, arguments ...string) string {
		startedAt := time.Now()
		output := c.runCommand(c.Token, 0, append(append([]string{"requests"}, arguments...), "--stream", "mail")...)
		b.ReportMetric(time.Since(startedAt).Seconds(), unit)
		return output
	}
	require.Equal(b, len(keys)+1, strings.Count(timeCommand("list-s", "list"), "\n"))
	require.Contains(b, timeCommand("list-key-s", "list", "--key", keys[0]), keys[0])
	require.Contains(b, timeCommand("dry-run-s", "retry", "--dry-run"), "would retry 100000 ")
	startedAt := time.Now()
	require.Contains(b, timeCommand("retry-s", "retry"), "Retried 100000 ")
	for _, key := range keys[len(keys)-100:] {
		require.Equal(b, client.StatusSucceeded, c.readGeneration("mail", key, 2).Status)
	}
	b.ReportMetric(time.Since(startedAt).Seconds(), "finish-s")
	c.requireOneExecution("mail", 2, 1, keys...)
}
