package admission

// The parameters of the capacity model. docs/admission.md has the formulas that use
// them, and journal/admission.md the effect of each.
const (
	// batchingShare of a class's spare time is assumed to go to the other items of its batches. A request that
	// waits still needs that share of this time, up to maxKeptSetups times a stage's setup.
	batchingShare = 0.8
	maxKeptSetups = 10.0
	// minSlackShare of its deadline is the slack of a class that a mean request barely fits.
	minSlackShare = 0.1
	// A backlog may fill maxLimitShare of the time that a class can wait, less one batch and jitterSeconds, and at least minLimitShare.
	minLimitShare, maxLimitShare = 0.6, 0.92
	jitterSeconds                = 0.015
	// Surplus waits for all earlier tiers, but only for a part of its deadline. So it keeps minSurplusShare of its limit.
	minSurplusShare = 0.6
	// Looser batches leave a class at least minWorkerShare of the workers.
	minWorkerShare = 0.3
	// rateSeconds is the shortest time over which rates are averaged.
	rateSeconds = 1.0

	// A stage that a class visits with less than unlikelyProbability takes none of its time.
	unlikelyProbability = 0.1
	// Below rareProbability, a stage's backlog counts in proportion to the probability of a visit. Its queue is then long, but bounded.
	rareProbability = 0.02
)

// Reservations shrink only at a stage whose queues hold shortfallDeadlineShare of the longest deadline in use.
const shortfallDeadlineShare = 0.05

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
	// An outcome is slow once it has used slowOutcomeShare of its time. From staleOutcomeShare on, it tells nothing about the present backlog.
	slowOutcomeShare, staleOutcomeShare = 0.6, 2.0
	// After quietUnits without slow outcomes, the level falls to discountLevel below that at which the latest ones were admitted.
	// It stops at maxLastingCorrection, which an ordinary overload needs.
	quietUnits, maxLastingCorrection = 0.5, 1.0
	// priorOutcomes keeps a few late requests from moving the level far.
	priorOutcomes = 50.0
)
