package admission

import (
	"math"
	"time"

	pb "example.com/vireo/api/vireov1"
)

const (
	// randomRequests is what a slow stream exceeds its rate by from randomness alone.
	randomRequests = 4
	// rateLimitSeconds of its max_rate is the burst that a stream may send.
	rateLimitSeconds = 0.04
	// usualWorkSeconds of reserved traffic define a stream's usual request.
	usualWorkSeconds = 600

	// Of the requests that the model finds infeasible, one per probeInterval is admitted, and at most
	// one in probeRefusals. A pessimistic model would otherwise never see the evidence that corrects it.
	probeInterval = time.Second
	probeRefusals = 10
)

// streamAccount is what one gateway knows about one stream.
type streamAccount struct {
	// share is the gateway's part of the stream's requests, and 0 until a grant lists it.
	share float64

	// reservedUsed and limitUsed are leaky buckets that drain at reserved_rate and max_rate, and surplus is the
	// recent admitted traffic that did not fit the first. limitUsed counts requests, the others multiples of usualWork.
	reservedUsed, limitUsed, surplus float64
	// The seconds for which the latest requests occupy their busiest stage: the admitted
	// ones inside and outside the reservation, and all that were offered.
	reservedTime, surplusTime, offeredTime float64
	drainedAt                              time.Duration
	// usualWork is the mean over usualCount requests inside the reservation.
	usualWork, usualCount float64

	// These count since the last Demand.
	offeredRequests uint32
	offeredWork     float64

	infeasibleCount   int // since firstInfeasibleAt
	firstInfeasibleAt time.Duration
}

// admittedTraffic sums, over all streams, the seconds for which requests occupy their busiest stage.
type admittedTraffic struct {
	// reservedTime decays like that of a stream, and the others like its surplus. rankedTime is weighted by rank.
	reservedTime, rankedTime, totalTime float64
	decayedAt                           time.Duration
}

func (t *admittedTraffic) decay(now time.Duration, constants timeConstants) {
	elapsed := max(now-t.decayedAt, 0).Seconds()
	kept := computeDecay(elapsed, constants.surplus)
	t.reservedTime *= computeDecay(elapsed, constants.surge)
	t.rankedTime, t.totalTime, t.decayedAt = kept*t.rankedTime, kept*t.totalTime, max(now, t.decayedAt)
}

// streamSettings holds one gateway's part of a stream's rates, per second, and times in seconds.
type streamSettings struct {
	reservedRate, maxRate, deadline float64
	timeConstants
}

// timeConstants are those of streamAccount.surplus and of its three times, in seconds.
type timeConstants struct{ surplus, surge float64 }

func newTimeConstants(classDeadlinesUs []int64) timeConstants {
	tightest, longest := convertToSeconds(classDeadlinesUs[0]), convertToSeconds(classDeadlinesUs[len(classDeadlinesUs)-1])
	return timeConstants{surplus: surplusDeadlines * max(longest, 1), surge: max(surgeDeadlineShare*tightest, DemandInterval.Seconds())}
}

func (a *streamAccount) getSettings(stream *pb.Stream, defaultShare float64, constants timeConstants) streamSettings {
	share := a.share
	if share == 0 {
		share = defaultShare
	}
	return streamSettings{share * stream.ReservedRate, share * stream.MaxRate, convertToSeconds(stream.DeadlineUs), constants}
}

func (a *streamAccount) drain(now time.Duration, settings streamSettings) {
	elapsed := max(now-a.drainedAt, 0).Seconds()
	kept := computeDecay(elapsed, settings.surge)
	a.reservedUsed = max(a.reservedUsed-settings.reservedRate*elapsed, 0)
	a.limitUsed = max(a.limitUsed-settings.maxRate*elapsed, 0)
	a.surplus *= computeDecay(elapsed, settings.surplus)
	a.reservedTime, a.surplusTime, a.offeredTime, a.drainedAt = kept*a.reservedTime, kept*a.surplusTime, kept*a.offeredTime, max(now, a.drainedAt)
}

func (a *streamAccount) isRateLimited(settings streamSettings) bool {
	return settings.maxRate > 0 && a.limitUsed >= settings.maxRate*rateLimitSeconds+randomRequests
}

// isReserved reports whether the stream's next request is inside its reservation.
func (a *streamAccount) isReserved(settings streamSettings) bool {
	return settings.reservedRate > 0 && a.reservedUsed < settings.reservedRate*settings.deadline+randomRequests
}

// standing is how a request is judged: it is admitted while backlog + extraWait <= allowedShare * limit.
type standing struct {
	rank, allowedShare, extraWait float64
	// isHeavy means that the test also covers the tighter classes, whose workers the request would occupy.
	isHeavy bool
}

// computeStanding ranks a request by its stream's surplus, relative to the reservation. Streams that compete
// for a full queue therefore end up with surpluses in proportion to their reservations. A request that
// ranks before the mean is largely spared by the throttle, which first refuses the cause of the backlog.
func (a *streamAccount) computeStanding(settings streamSettings, throttle float64, all *admittedTraffic) standing {
	judged := standing{rank: 1}
	if !a.isReserved(settings) {
		judged.rank += math.Log1p(a.surplus / (surplusShare*settings.reservedRate*settings.surplus + randomRequests))
		otherUtilization := min(max(all.reservedTime-a.reservedTime, 0)/settings.surge, 1)
		excess := a.offeredTime/settings.surge + otherUtilization - 1
		judged.extraWait = surgeWeight * a.surplusTime * otherUtilization * min(max(excess, 0)/fullSurgeExcess, 1)
	}
	exposure := judged.rank * (all.totalTime + minimumWork) / (all.rankedTime + judged.rank*minimumWork)
	if exposure < 1 {
		exposure = math.Pow(exposure, exposureExponent)
	}
	judged.allowedShare, judged.isHeavy = math.Exp(-throttle*exposure), exposure > heavyExposure && throttle > minThrottle
	return judged
}

// charge counts an admitted request.
func (a *streamAccount) charge(settings streamSettings, rank float64, cost *prediction, all *admittedTraffic) {
	work, stageTime := cost.work, cost.stageTime
	isReserved, amount := a.isReserved(settings), 1.0
	if work > 0 && (isReserved || settings.reservedRate == 0 || a.usualCount == 0) {
		a.usualCount = min(a.usualCount+1, max(settings.reservedRate, 1)*usualWorkSeconds)
		a.usualWork += (work - a.usualWork) / a.usualCount
	}
	if work > 0 {
		amount = work / a.usualWork
	}
	if settings.maxRate > 0 {
		a.limitUsed++
	}
	all.totalTime, all.rankedTime = all.totalTime+stageTime, all.rankedTime+rank*stageTime
	if isReserved {
		a.reservedUsed, a.reservedTime, all.reservedTime = a.reservedUsed+amount, a.reservedTime+stageTime, all.reservedTime+stageTime
	} else {
		a.surplus, a.surplusTime = a.surplus+amount, a.surplusTime+stageTime
	}
}

// isProbeDue counts a request that the model finds infeasible.
func (a *streamAccount) isProbeDue(now time.Duration) bool {
	if a.infeasibleCount++; a.infeasibleCount == 1 {
		a.firstInfeasibleAt = now
	}
	if a.infeasibleCount < probeRefusals || now-a.firstInfeasibleAt < probeInterval {
		return false
	}
	a.infeasibleCount = 0
	return true
}
