package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/protocol/wire"
)

func (c *testCell) updateReservations(rates ...float64) {
	c.chain = newTestChain(rates...)
	c.controller.UpdateChain(c.chain)
	for _, gate := range c.gates {
		gate.UpdateChain(c.chain)
	}
}

func countReserved(c *testCell, stream int, since time.Duration) (count int) {
	for _, request := range c.queue {
		if request.stream == stream && request.ticket.addedAt > since && request.ticket.kind != wire.AdmissionKind_ADMISSION_KIND_SURPLUS {
			count++
		}
	}
	return count
}

func TestRaisedReservationGivesAFloodNoUnusedCredit(t *testing.T) {
	c, rates := newTestCell(newTestChain(10, 500), testWorkers), []float64{1000, 1000}
	c.run(60*time.Second, rates)
	c.updateReservations(500, 10)
	changedAt := c.now
	c.run(500*time.Millisecond, rates)
	require.InDelta(t, 250, countReserved(c, 0, changedAt), 75)
}

func TestRaisedReservationCoversTheFirstBurstOfAStreamWithinItsRate(t *testing.T) {
	c := newTestCell(newTestChain(10), testWorkers)
	c.run(5*time.Second, []float64{5})
	c.updateReservations(500)
	changedAt := c.now
	c.run(100*time.Millisecond, []float64{20_000})
	require.Greater(t, countReserved(c, 0, changedAt), 1800)
}

func TestReservationIsCheckedAgainstThePresentCosts(t *testing.T) {
	c := newTestCell(newTestChain(50), testWorkers)
	c.state.Model = trainScaledModel(10)
	c.run(10*time.Second, []float64{50})
	require.Error(t, c.controller.CheckReservations(newTestChain(500), listTestWorkers))
	c.state.Model = trainModel()
	c.run(3*time.Second, []float64{50})
	require.NoError(t, c.controller.CheckReservations(newTestChain(500), listTestWorkers))
}

func listTestWorkers([]float64) []float64 { return []float64{testWorkers} }
