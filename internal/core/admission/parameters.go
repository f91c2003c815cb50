package admission

// The parameters of the capacity model. docs/admission.md has the formulas that use
// them, and journal/admission.md the effect of each.
const (
	// batchingShare of a class's spare time is assumed to go to the other items of its batches.
	batchingShare = 0.8
	// A request that waits still needs keptBatchingShare of that time, up to maxKeptSetups
	// times a stage's setup. The scheduler does not shrink its batches further.
	keptBatchingShare = 0.8
	maxKeptSetups     = 5.0
	// minSlackShare of its deadline is the slack of a class that a mean request barely fits.
	minSlackShare = 0.1
	// overcommit scales every limit. Together with minThrottle it admits a little more than the
	// model allows: until requests are late, a refusal would replace a possible miss by a certain one.
	overcommit = 1.4
	// lastingRateShare of the tighter classes' recent rate is expected to continue. A backlog means a peak, and peaks end.
	// overloadRateShare replaces it as the refusals reach overloadRefusedShare. It exceeds 1 because the recent rate lags behind an overload.
	lastingRateShare  = 0.75
	overloadRateShare = 1.3

	// Batches are not preempted, so a looser class gives up half of its workers within
	// yieldBatches of its batch times. A tighter class keeps the workers that it uses, and minWorkerShare of all.
	yieldBatches   = 3.0
	minWorkerShare = 0.1
)

// The parameters that decide whose requests are refused first.
const (
	// A stream's surplus is remembered for surplusDeadlines times the longest deadline, or as many
	// seconds. It is compared with surplusShare of the reserved traffic of that time.
	surplusDeadlines = 3.0
	surplusShare     = 0.3
	// A request's exposure to the throttle is its rank over the mean rank, and below 1 that ratio to the power of
	// exposureExponent. Above heavyExposure, and while the throttle is raised, it must also fit the tighter classes.
	exposureExponent = 4.0
	heavyExposure    = 1.2

	// surgeWeight scales the wait that a stream's surplus is expected to add for the reserved traffic of the others.
	// It applies in full once both together exceed the capacity by fullSurgeExcess, over surgeDeadlineShare of the tightest deadline.
	surgeWeight        = 3.0
	fullSurgeExcess    = 0.35
	surgeDeadlineShare = 0.4
)

// The parameters of the throttle. Its time unit is throttleDeadlines times the
// tightest deadline, and at least minThrottleSeconds.
const (
	throttleDeadlines  = 2.0
	minThrottleSeconds = 0.5
	minThrottle        = 0.25
	maxThrottle        = 3.5
	// throttleGain is the rise in one time unit in which every request is late, before blameDecayLevel applies.
	throttleGain = 20.0
	// A late request counts 1/e as much for each blameDecayLevel that the throttle has risen since its admission.
	blameDecayLevel = 1.0 / 3
	// throttleRelease is the share that is lost per time unit without refusals.
	throttleRelease = 0.1
	// The late share may reach toleratedLateShare without refusals. Once overloadRefusedShare
	// is refused anyway, it is held at overloadLateShare.
	toleratedLateShare   = 0.008
	overloadLateShare    = 0.0015
	overloadRefusedShare = 0.02
	// A late request counts in full if a backlog had reached blamedShare of its limit when it was admitted.
	// Refusals do not help against a pause or a slow link.
	blamedShare = 0.6
	// priorOutcomes keeps a few late requests from moving the throttle far.
	priorOutcomes = 200.0
)
