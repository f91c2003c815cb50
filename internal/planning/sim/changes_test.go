package sim

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// The tests of real clusters excuse the misses near a stall of the machine. These are their scenarios without stalls.

// runLightLoad runs one stream with a deadline of 3 s on fleet, after scheduleEvents. It returns the requests that were not on time, by cell.
func runLightLoad(t *testing.T, config Config, scheduleEvents func(*cluster)) map[int][]report.Result {
	w := config.Workload
	w.Streams, w.DurationSeconds = w.Streams[:1], 16
	w.Streams[0].Rate, w.Streams[0].DeadlineMs = 60, 3000
	var misses []report.Result
	config.ObserveMiss = func(miss report.Result) { misses = append(misses, miss) }
	simulated := newCluster(&config)
	scheduleEvents(simulated)
	require.NoError(t, simulated.run(t.Context()))

	missesByCell, arrivals := map[int][]report.Result{}, w.NewArrivals(0, 1)
	for arrival, ok := arrivals.Next(); ok; arrival, ok = arrivals.Next() {
		if index := slices.IndexFunc(misses, func(miss report.Result) bool { return miss.At == arrival.At }); index >= 0 {
			cell := simulated.selectGateway(arrival.ID).cell.index
			missesByCell[cell] = append(missesByCell[cell], misses[index])
		}
	}
	return missesByCell
}

func TestLossOfAPartitionCostsTheOtherNoRequest(t *testing.T) {
	t.Parallel()
	const lostAt, restartedAt = 3 * time.Second, 9 * time.Second
	missesByCell := runLightLoad(t, newPartitionedConfig(t, 2, 2), func(c *cluster) {
		c.schedule(lostAt, func() {
			for _, member := range c.cells[0].members {
				c.injectNodeFault(member, workload.Fault{Kind: workload.FaultKill}, restartedAt)
			}
		})
		c.schedule(restartedAt-time.Millisecond, func() { require.EqualValues(t, 4, c.listPartitionStages()[1][0].Workers) })
		c.schedule(c.workload.End()-time.Second, func() { require.Equal(t, []uint32{2, 2}, listFirstStageWorkers(c)) })
	})
	require.NotEmpty(t, missesByCell[0])
	require.Empty(t, missesByCell[1])
}

func TestReplacementOfEveryWorkerCostsNoRequest(t *testing.T) {
	t.Parallel()
	require.Empty(t, runLightLoad(t, newPartitionedConfig(t, 2), func(c *cluster) {
		for index, old := range c.workers {
			replacedAt := 3*time.Second + time.Duration(index)*500*time.Millisecond
			c.schedule(replacedAt, func() { c.addWorker(old.placement) })
			c.schedule(replacedAt+200*time.Millisecond, func() {
				old.post(old.session, old.session.Leave)
				old.exitOnceDrained()
			})
		}
	}))
}

func TestRestartOfEveryNodeRefusesOnlyDuringAHandover(t *testing.T) {
	t.Parallel()
	const handoverTime, maxRefusalTime = 5 * time.Millisecond, 20 * time.Millisecond
	var handoverTimes []time.Duration
	missesByCell := runLightLoad(t, newPartitionedConfig(t, 2), func(c *cluster) {
		for index, n := range c.nodes {
			c.schedule(time.Duration(3+3*index)*time.Second, func() {
				h := n.host
				if n.isLeader() {
					handoverTimes = append(handoverTimes, c.now)
					n.cell.loseLeader(handoverTime)
				}
				h.post(func() { h.core.Leave(c.getNodeTime()) })
				c.schedule(c.now+2*time.Second, func() {
					require.True(t, h.core.IsDrained(c.getNodeTime()), n.name)
					c.injectNodeFault(n, workload.Fault{Kind: workload.FaultKill}, c.now+300*time.Millisecond)
				})
			})
		}
	})
	require.NotEmpty(t, handoverTimes)
	for _, miss := range missesByCell[0] {
		isDuringHandover := slices.ContainsFunc(handoverTimes, func(at time.Duration) bool { return (miss.At - at).Abs() < maxRefusalTime })
		require.True(t, miss.Verdict == report.Refused && isDuringHandover, "%+v, with handovers at %v", miss, handoverTimes)
	}
}
