package sim

import (
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
)

func TestOnlySmallStreamsOfOneDeadlineAndRouteAreGrouped(t *testing.T) {
	tight, loose, routed := workload.Stream{DeadlineMs: 100}, workload.Stream{DeadlineMs: 900}, workload.Stream{DeadlineMs: 100, Route: []string{"a"}}
	streams, requestCounts := []workload.Stream{tight, loose, tight, routed, tight, tight, tight, tight}, []int{600, 50, 5000, 50, 600, 600, 600, 150}
	require.Equal(t, &streamGroups{[]int{0, 1, 2, 3, 0, 5, 5, 5}, []int{12, 0, 50, 0, 0, 13, 0, 0}}, newStreamGroups(streams, requestCounts, 1000))
	require.Equal(t, &streamGroups{[]int{0, 1, 2, 3, 4, 5, 6, 7}, []int{6, 0, 50, 0, 6, 6, 6, 1}}, newStreamGroups(streams, requestCounts, 0))
}
