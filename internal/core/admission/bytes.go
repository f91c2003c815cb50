package admission

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// The unfinished requests of a cell may take maxBudgetBytes, and those of all cells together 1/memoryDivisor
	// of a node's memory. One node may hold them all, in the log too, and the heap grows to three times its live size.
	maxBudgetBytes = 1 << 30
	memoryDivisor  = 6
	// If any stream has a reservation, the last 1/reservedMemoryDivisor of that budget is for reserved requests.
	reservedMemoryDivisor = 4
	// The streams are charged anew once the mean size at a stage has changed by 1/sizeToleranceDivisor.
	sizeToleranceDivisor = 32
)

// heldBytes describes the unfinished requests of one stream.
type heldBytes struct {
	requestCount, payloadBytes, largePayloadBytes int64
	// expectedBytes is the size that each is expected to grow to.
	expectedBytes int64
}

func (h *heldBytes) add(requestCount int64, payloadBytes int) {
	h.requestCount += requestCount
	h.payloadBytes += requestCount * int64(payloadBytes)
	if payloadBytes >= largePayloadBytes {
		h.largePayloadBytes += requestCount * int64(payloadBytes)
	}
}

func (h *heldBytes) estimateMemory() int64 {
	return max(h.payloadBytes, h.requestCount*h.expectedBytes) + h.requestCount*requestOverheadBytes
}

// findLargestBytes returns the largest element of stageBytes among stages.
func findLargestBytes(stageBytes []int64, stages route.Set) (largest int64) {
	for stage := range (stages & route.NewFullSet(len(stageBytes))).All() {
		largest = max(largest, stageBytes[stage])
	}
	return largest
}

// updateExpectedBytes charges each unfinished request the mean size that requests have at the stage of its route where
// they are largest. Outputs may be far larger than payloads, and a backlog would grow to that size after its admission.
func (c *Controller) updateExpectedBytes() {
	stageBytes := make([]int64, len(c.queues))
	for stage := range c.queues {
		stageBytes[stage] = int64(c.queues[stage].inputBytes.getValue(0))
	}
	isSameSize := func(a, b int64) bool { return max(a, b)-min(a, b) <= max(b, requestOverheadBytes)/sizeToleranceDivisor }
	if slices.EqualFunc(stageBytes, c.stageBytes, isSameSize) {
		return
	}
	c.stageBytes, c.expectedBytes = stageBytes, 0
	for index := range c.streams {
		held := &c.streams[index].unfinished
		held.expectedBytes = findLargestBytes(stageBytes, c.streams[index].route)
		c.expectedBytes += held.requestCount * held.expectedBytes
	}
}

// countUnfinished adds requestCount, which may be negative, to the unfinished requests of stream.
func (c *Controller) countUnfinished(stream *streamState, requestCount int64, payloadBytes int) {
	stream.unfinished.add(requestCount, payloadBytes)
	c.unfinishedCount += requestCount
	c.expectedBytes += requestCount * stream.unfinished.expectedBytes
}

// ComputeBudgetBytes returns the memory that the unfinished requests of the cell may take.
func (s State) ComputeBudgetBytes() int64 {
	if s.MemoryBytes == 0 {
		return maxBudgetBytes
	}
	return int64(min(s.MemoryBytes/memoryDivisor/uint64(max(s.PoolCellCount, 1)), maxBudgetBytes))
}

func (c *Controller) grantBytes(now time.Duration, state State, grant *wire.Grant) {
	budget := state.ComputeBudgetBytes()
	c.updateExpectedBytes()
	grant.StageBytes = c.stageBytes
	sharedBudget := budget
	if c.hasReservations {
		sharedBudget -= budget / reservedMemoryDivisor
	}
	gatewayCount := int64(len(c.gateways))
	usedBytes := max(state.UnfinishedBytes, c.expectedBytes) + c.CountOverheadBytes()
	grant.Bytes, grant.ReservedBytes = (sharedBudget-usedBytes)/gatewayCount, (budget-usedBytes)/gatewayCount
	grant.LargePayloadBytes = int64(c.payloads.updateAvailableBytes(now)) / gatewayCount
	grant.RouteLargePayloadBytes = c.computeRoutePayloadCredits(now, grant.LargePayloadBytes)
	reservedWindow := c.payloads.getReservedLimit(now)
	grant.ReservedLargePayloadBytes = int64(max(reservedWindow-c.payloads.unfinishedBytes, 0)+c.payloads.limit/reservedMemoryDivisor) / gatewayCount
	if min(grant.Bytes, grant.LargePayloadBytes) <= 0 {
		grant.StreamsOverByteShare = c.listStreamsOverByteShare(sharedBudget, reservedWindow)
		// Sizes can rise after a backlog's admission. That must not extend those streams into the reserved part of the budget, unless the measured bytes fill it.
		memoryBytes, requestCount := c.sumHeldBytesExcept(grant.StreamsOverByteShare)
		usedBytes = max(min(usedBytes, sharedBudget+memoryBytes), state.UnfinishedBytes+requestCount*requestOverheadBytes)
		grant.ReservedBytes = (budget - usedBytes) / gatewayCount
	}
}

// CountOverheadBytes returns what the byte budget is charged for the unfinished requests besides State.UnfinishedBytes.
func (c *Controller) CountOverheadBytes() int64 { return c.unfinishedCount * requestOverheadBytes }

// sumHeldBytesExcept returns the estimated memory and the unfinished requests of the streams that are not in sortedIndexes.
func (c *Controller) sumHeldBytesExcept(sortedIndexes []uint32) (memoryBytes, requestCount int64) {
	for index := range c.streams {
		if _, isListed := slices.BinarySearch(sortedIndexes, uint32(index)); !isListed {
			held := &c.streams[index].unfinished
			memoryBytes, requestCount = memoryBytes+held.estimateMemory(), requestCount+held.requestCount
		}
	}
	return memoryBytes, requestCount
}

// computeRoutePayloadCredits returns a gateway's credit for each route whose even share of the payload window leaves it more than
// sharedCredit. Unless the links are congested, the payloads of the other routes wait at their stages and do not delay it.
func (c *Controller) computeRoutePayloadCredits(now time.Duration, sharedCredit int64) map[uint32]int64 {
	gatewayCount, routeWindow := int64(len(c.gateways)), int64(c.payloads.limit)/int64(max(len(c.routes), 1))
	if len(c.routes) < 2 || c.payloads.isCongested(now) || routeWindow/gatewayCount <= sharedCredit {
		return nil
	}
	unfinishedBytes := map[route.Set]int64{}
	for index := range c.streams {
		unfinishedBytes[c.streams[index].route] += c.streams[index].unfinished.largePayloadBytes
	}
	credits := map[uint32]int64{}
	for stages, bytes := range unfinishedBytes {
		if credit := (routeWindow - bytes) / gatewayCount; credit > max(sharedCredit, 0) {
			credits[uint32(stages)] = credit
		}
	}
	return credits
}

// listStreamsOverByteShare divides the memory budget and the payload window among the
// streams that hold some of it, in proportion to their reserved rates.
func (c *Controller) listStreamsOverByteShare(budget int64, window float64) (indexes []uint32) {
	var rateSum, largePayloadRateSum float64
	for index, settings := range c.chain.Streams {
		held := &c.streams[index].unfinished
		rateSum += settings.ReservedRate * float64(min(held.requestCount, 1))
		largePayloadRateSum += settings.ReservedRate * float64(min(held.largePayloadBytes, 1))
	}
	for index, settings := range c.chain.Streams {
		held := &c.streams[index].unfinished
		if settings.ReservedRate == 0 && held.requestCount > 0 || float64(held.estimateMemory())*rateSum > float64(budget)*settings.ReservedRate ||
			float64(held.largePayloadBytes)*largePayloadRateSum > window*settings.ReservedRate {
			indexes = append(indexes, uint32(index))
		}
	}
	return indexes
}
