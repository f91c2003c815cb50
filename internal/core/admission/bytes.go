package admission

import (
	"time"

	"example.com/vireo/internal/protocol/wire"
)

const (
	// The unfinished requests of a cell may take maxBudgetBytes, and those of all cells together 1/memoryDivisor
	// of a node's memory. One node may hold them all, in the log too, and the heap grows to three times its live size.
	maxBudgetBytes = 1 << 30
	memoryDivisor  = 6
	// If any stream has a reservation, the last 1/reservedMemoryDivisor of that budget is for reserved requests.
	reservedMemoryDivisor = 4
)

// heldBytes describes the unfinished requests of one stream.
type heldBytes struct{ requestCount, payloadBytes, largePayloadBytes int64 }

func (h *heldBytes) add(requestCount int64, payloadBytes int) {
	h.requestCount += requestCount
	h.payloadBytes += requestCount * int64(payloadBytes)
	if payloadBytes >= largePayloadBytes {
		h.largePayloadBytes += requestCount * int64(payloadBytes)
	}
}

func (h *heldBytes) estimateMemory(expectedBytes int64) int64 {
	return max(h.payloadBytes, h.requestCount*expectedBytes) + h.requestCount*requestOverheadBytes
}

// grantBytes charges each unfinished request the mean size that requests have at the stage where they are
// largest. Outputs may be far larger than payloads, and a backlog would grow to that size after its admission.
func (c *Controller) grantBytes(now time.Duration, share float64, state State, grant *wire.Grant) {
	budget := int64(maxBudgetBytes)
	if state.MemoryBytes > 0 {
		budget = int64(min(state.MemoryBytes/memoryDivisor/uint64(max(state.PoolCellCount, 1)), maxBudgetBytes))
	}
	for stage := range c.queues {
		grant.ExpectedBytes = max(grant.ExpectedBytes, int64(c.queues[stage].inputBytes.getValue(0)))
	}
	sharedBudget := budget
	if c.hasReservations {
		sharedBudget -= budget / reservedMemoryDivisor
	}
	held := heldBytes{requestCount: int64(c.unfinishedCount), payloadBytes: state.UnfinishedBytes}
	gatewayCount, memory := int64(len(c.gateways)), held.estimateMemory(grant.ExpectedBytes)
	grant.Bytes, grant.ReservedBytes = (sharedBudget-memory)/gatewayCount, (budget-memory)/gatewayCount
	grant.LargePayloadBytes = int64(c.payloads.updateAvailableBytes(now)) / gatewayCount
	grant.ReservedLargePayloadBytes = max(grant.LargePayloadBytes, 0) + int64(c.payloads.limit)/reservedMemoryDivisor/gatewayCount
	if min(grant.Bytes, grant.LargePayloadBytes) <= 0 {
		grant.StreamsOverByteShare = c.listStreamsOverByteShare(sharedBudget, grant.ExpectedBytes)
	}
	grant.PlatformRate, grant.PlatformDelay = float32(share*c.platform.byteRate), float32(c.platform.reportedDelay.Seconds())
}

// listStreamsOverByteShare divides the memory budget and the payload window among the
// streams that hold some of it, in proportion to their reserved rates.
func (c *Controller) listStreamsOverByteShare(budget, expectedBytes int64) (indexes []uint32) {
	var rateSum, largePayloadRateSum float64
	for index, settings := range c.chain.Streams {
		held := &c.streams[index].unfinished
		rateSum += settings.ReservedRate * float64(min(held.requestCount, 1))
		largePayloadRateSum += settings.ReservedRate * float64(min(held.largePayloadBytes, 1))
	}
	for index, settings := range c.chain.Streams {
		held := &c.streams[index].unfinished
		if float64(held.estimateMemory(expectedBytes))*rateSum > float64(budget)*settings.ReservedRate ||
			float64(held.largePayloadBytes)*largePayloadRateSum > c.payloads.limit*settings.ReservedRate {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}
