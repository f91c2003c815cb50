package admission

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// Time constants of the moving averages, in seconds.
const (
	rateMemory     = 0.05
	costMemory     = 0.5
	baselineMemory = 600
)

const (
	// burstAllowance is how many seconds of its reserved rate a stream may send
	// above that rate before the surplus counts as a flood. It refills below
	// refillFactor times that rate: at a factor of 1, a stream whose mean is its
	// reserved rate would use it up by chance, and never recover from a flood.
	burstAllowance = 5.0
	refillFactor   = 1.05

	// A stream counts as a flood at once when it exceeds maxBurstFactor times its
	// reserved rate by more than peakDepth seconds of that rate.
	maxBurstFactor = 4.5
	peakDepth      = 0.05

	// randomSurplus is the requests that a slow stream may exceed either bound by.
	randomSurplus = 32
	// minCostSamples is how many requests a stream's mean cost covers at least.
	minCostSamples = 64

	// costTolerance is how far a stream's relative cost per request may rise
	// above its long-term mean before its reserved rate shrinks in proportion.
	costTolerance = 1.25

	// batchDeadlineShare is the share of a deadline that is assumed to go to
	// running batches, the rest being queueing and commits.
	batchDeadlineShare = 0.7
	// A request's slack excludes reservedSetups times the chain's setup time,
	// for commits and prediction error, but is at least minSlackShare of its deadline.
	reservedSetups = 0.5
	minSlackShare  = 0.1
	// A request that has waited gives up yieldedItemShare of its batches' item time before it is late.
	yieldedItemShare = 0.35
)

// streamTraffic is the leader's estimate of what one stream offers to the cell.
type streamTraffic struct {
	deadline     float64 // seconds
	reservedRate float64 // requests per second, this cell's share
	maxRate      float64 // likewise; +Inf without a cap

	// pendingCount is the requests since the last update, and pending those of them with a known cost.
	pendingCount float64
	pending      offeredTotals
	smoothed     offeredTotals // decays with costMemory

	rate      float64 // offered requests per second
	itemWork  float64 // per request, in the gates' unit
	work      float64 // per request, with its share of batch setup
	batchSize float64
	// slack is how many seconds a request can wait and still run in batches of batchSize.
	slack float64
	bytes float64 // per request, with requestOverheadBytes

	// burstUsed and peakUsed are the shares used of the burst allowance and of
	// peakDepth. They grow with offered rather than admitted traffic, so that a
	// flood cannot stretch its allowance.
	burstUsed, peakUsed float64

	// The stream's item work relative to all streams': its long-term mean, and
	// how long that has been observed. Drift of the whole model cancels out.
	baselineCost, baselineAge float64
	// protectedRate is reservedRate, reduced if the documents have become costlier.
	protectedRate float64
}

type offeredTotals struct{ requests, work, bytes float64 }

func (s *streamTraffic) configure(stream *pb.Stream, cellCount int) {
	s.deadline = (time.Duration(stream.DeadlineUs) * time.Microsecond).Seconds()
	s.reservedRate = stream.ReservedRate / float64(cellCount)
	s.protectedRate = s.reservedRate
	s.maxRate = math.Inf(1)
	if stream.MaxRate > 0 {
		s.maxRate = stream.MaxRate / float64(cellCount)
	}
}

func (s *streamTraffic) record(demand *wire.StreamDemand, lacksCosts bool) {
	s.pendingCount += float64(demand.Requests)
	if lacksCosts {
		return
	}
	s.pending.requests += float64(demand.Requests)
	s.pending.work += demand.Work
	s.pending.bytes += float64(demand.PayloadBytes)
}

// updateRate folds the demand of the last elapsed seconds into the averages.
func (s *streamTraffic) updateRate(elapsed float64) {
	rate := s.pendingCount / elapsed
	s.rate += (rate - s.rate) * getSmoothingWeight(elapsed, rateMemory)
	if s.protectedRate > 0 {
		fill := func(used, factor, depth float64) float64 {
			return min(max(used+(rate-factor*s.protectedRate)*elapsed/(depth*s.protectedRate+randomSurplus), 0), 1)
		}
		s.burstUsed, s.peakUsed = fill(s.burstUsed, refillFactor, burstAllowance), fill(s.peakUsed, maxBurstFactor, peakDepth)
	}
	if s.peakUsed == 1 {
		s.rate = max(s.rate, rate) // this is no noise, and the average would lag
	}
	kept := 1.0
	if s.smoothed.requests >= minCostSamples {
		kept -= getSmoothingWeight(elapsed, costMemory)
	}
	if s.pending.requests > 0 {
		s.smoothed = offeredTotals{
			requests: s.smoothed.requests*kept + s.pending.requests,
			work:     s.smoothed.work*kept + s.pending.work,
			bytes:    s.smoothed.bytes*kept + s.pending.bytes,
		}
	}
	s.pendingCount, s.pending = 0, offeredTotals{}
}

// hasBurstAllowance leaves a gap below each limit, so that a stream near one does not flap.
func (s *streamTraffic) hasBurstAllowance() bool {
	return s.protectedRate > 0 && s.burstUsed < 0.95 && s.peakUsed < 0.95
}

// getRate returns the offered rate that belongs to last or to a tier before it.
func (s *streamTraffic) getRate(last tier) float64 {
	if last == tierFlood || (last == tierBurst && s.hasBurstAllowance()) {
		return s.rate
	}
	return min(s.rate, s.protectedRate)
}

// updateCost derives the cost per request. A stream that has sent nothing is
// assumed to cost meanItemWork.
func (s *streamTraffic) updateCost(meanItemWork, setupTime, maxBatch float64) {
	s.itemWork, s.bytes = meanItemWork, requestOverheadBytes
	if s.smoothed.requests > 0 {
		s.itemWork = s.smoothed.work / s.smoothed.requests
		s.bytes += s.smoothed.bytes / s.smoothed.requests
	}
	s.batchSize = min(max((batchDeadlineShare*s.deadline-setupTime)/s.itemWork, 1), maxBatch)
	s.slack = max(s.deadline-(1+reservedSetups)*setupTime-s.batchSize*s.itemWork, minSlackShare*s.deadline)
	s.work = s.itemWork + setupTime/s.batchSize
}

// estimateLeastRunTime returns how long before its deadline a waiting request must start.
func (s *streamTraffic) estimateLeastRunTime() time.Duration {
	return time.Duration((s.deadline - s.slack - yieldedItemShare*s.batchSize*s.itemWork) * float64(time.Second))
}

// updateProtectedRate charges the reservation in work instead of requests.
func (s *streamTraffic) updateProtectedRate(elapsed, meanItemWork float64) {
	if s.smoothed.requests == 0 {
		return
	}
	relativeCost := s.itemWork / meanItemWork
	s.baselineAge = min(s.baselineAge+elapsed, baselineMemory)
	s.baselineCost += (relativeCost - s.baselineCost) * elapsed / s.baselineAge
	s.protectedRate = s.reservedRate * min(1, costTolerance*s.baselineCost/relativeCost)
}

// getMeanItemWork averages over the active streams by reservation, which a
// flood cannot shift, or evenly if nothing is reserved.
func getMeanItemWork(streams []streamTraffic) float64 {
	var work, weight float64
	for index := range streams {
		if stream := &streams[index]; stream.smoothed.requests > 0 {
			work += (stream.reservedRate + 1) * stream.smoothed.work / stream.smoothed.requests
			weight += stream.reservedRate + 1
		}
	}
	if weight == 0 {
		return minimumWork
	}
	return work / weight
}

func getSmoothingWeight(elapsed, memory float64) float64 {
	return 1 - math.Exp(-elapsed/memory)
}
