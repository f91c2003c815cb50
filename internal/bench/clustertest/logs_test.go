package clustertest

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestLogsAreMergedByTime(t *testing.T) {
	require.Equal(t, "05:00:01.000Z a | msg=first\n05:00:01.000Z a | from a program\n05:00:02.000Z b | msg=second\n05:00:03.000Z a | msg=third\n",
		mergeLogTails(map[string]string{
			"a": "time=2027-01-10T05:00:01.000Z msg=first node=a\nfrom a program\ntime=2027-01-10T05:00:03.000Z msg=third node=a\n",
			"b": "time=2027-01-10T05:00:02.000Z msg=second node=b\n",
		}))
}

func TestMergedLogsAreBounded(t *testing.T) {
	merged := mergeLogTails(map[string]string{"a": strings.Repeat(strings.Repeat("x", 1000)+"\n", 1000) + "last"})
	require.LessOrEqual(t, len(merged), maxLogLines*(maxLogLineLength+1))
	require.True(t, strings.HasSuffix(merged, "| last\n"), merged)
}
