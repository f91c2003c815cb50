package admission

// The parameters of the capacity model. The package comment has the formulas that use
// them, and journal/admission.md the effect of each.
const (
	// batchingShare of a class's spare time is assumed to go to the other items of its batches. A request that
	// waits still needs that share of this time, up to maxKeptSetups times a stage's setup.
	batchingShare = 0.8
	maxKeptSetups = 5.0
	// minSlackShare of its deadline is the slack of a class that a mean request barely fits.
	minSlackShare = 0.1
	// A backlog may fill maxLimitShare of the time that a class can wait, less one batch, errorLags times loadLag and the utilization
	// by other classes, and at least minLimitShare. Queues are ordered by deadline, so a class that runs out of time makes all tighter ones late with it.
	minLimitShare, maxLimitShare = 0.7, 0.95
	errorLags                    = 3.0
	// errorDeviations of the backlog's random run time add to that reserve in quadrature, down to minNoisyLimitShare.
	errorDeviations, minNoisyLimitShare = 2.33, 0.5
	// rateSeconds is the shortest time over which rates are averaged.
	rateSeconds = 1.0

	// Batches are not preempted, so a looser class gives up half of its workers within yieldBatches of
	// its batch times. A tighter class keeps the workers that its reserved requests use, and minWorkerShare of all.
	yieldBatches   = 3.0
	minWorkerShare = 0.15

	// A stage that a class visits with less than unlikelyProbability takes none of its time.
	unlikelyProbability = 0.1
	// Below rareProbability, a stage's backlog counts in proportion to the probability of a visit. Its queue is then long, but bounded.
	rareProbability = 0.02
)

// The parameters of a reservation.
const (
	// The surplus of a stream with unusual requests meets unusualWaitFactor times the backlog. The mean request of its class does not describe it.
	unusualWaitFactor = 2.5
	// Reservations shrink only at a stage whose queues hold shortfallDeadlineShare of the longest deadline in use.
	shortfallDeadlineShare = 0.05
)

// The parameters that shorten a backlog once requests are refused anyway.
const (
	// An overload is complete once the refused work reaches overloadShare of what
	// the workers serve in a class's slack. It decays within overloadSlacks of that slack.
	overloadShare  = 0.3
	overloadSlacks = 2.0
	// Its margin is withdrawn within reliefSlacks while under targetLateShare of the outcomes are slow, which means that they have
	// used over slowOutcomeShare of their time. From staleOutcomeShare on, an outcome tells nothing about the present backlog.
	reliefSlacks                        = 12.0
	slowOutcomeShare, staleOutcomeShare = 0.6, 2.0
	// Up to overloadThreshold, an overload has no margin and changes no order. A peak that nearly fits stays below it.
	overloadThreshold = 0.3
	// In a complete overload, the backlog counts 1 + overloadMargin * exposure times.
	overloadMargin = 3.0
	maxExposure    = 2.0
	// rankOffset gives streams with ranks near 0 the same exposure.
	rankOffset = 0.1
)

// The parameters of a correction. Its time unit is quota.ComputeFeedbackTime.
const (
	maxCorrection   = 3.0
	targetLateShare = 0.002
	// correctionGain is the rise in one time unit in which every request is late, before discountLevel applies.
	correctionGain = 20.0
	// A late request counts 1/e as much for each discountLevel that the level has risen since its admission.
	discountLevel = 1.0 / 3
	// correctionRelease is the share of the level that is lost per time unit without a backlog.
	correctionRelease = 0.1
	// After quietUnits without slow outcomes, the level falls to discountLevel below that at which the latest ones were admitted.
	// It stops at maxLastingCorrection, which an ordinary overload needs.
	quietUnits, maxLastingCorrection = 0.5, 1.0
	// priorOutcomes keeps a few late requests from moving the level far.
	priorOutcomes = 50.0
)
