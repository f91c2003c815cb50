package predictor

import (
	"cmp"
	"math"
	"slices"
	"time"
)

const (
	// warmObservations is the number of batches after which a profile is trusted.
	warmObservations = 32
	// A profile is fitted again each time that its batches have doubled, from firstRefitAt to
	// lastRefitAt. They are counted from its start, or from a change of its costs by more than
	// the factor exp(maxScaleShift), which is unlikely to have left their proportions alone.
	firstRefitAt, lastRefitAt = 64, 1024
	maxScaleShift             = 1
	// outlierDeviations limits the influence of one batch, such as a stalled one.
	outlierDeviations = 3
	// shiftObservations consecutive outliers on one side mean that the costs
	// changed, so the filter reopens the common scale.
	shiftObservations = 6
	// Every forgetInterval observations the covariance moves toward the prior
	// by forgetShare.
	forgetInterval = 64
	forgetShare    = 2e-4
	// annealObservations sets how fast the observation noise is believed. Early
	// updates are linearized far from the truth and must not look precise.
	annealObservations = 24
	// restoredPriorShare is the uncertainty of a curve taken from a snapshot.
	restoredPriorShare = 0.01
	minRunTime         = time.Microsecond
)

// Profile is the learned cost of one version of one stage.
type Profile struct {
	version      string
	curve        curve
	covariance   covariance
	noise        noise
	observations uint64
	// outlierRun counts consecutive outliers; it is negative for fast ones.
	outlierRun int
	// The profile is fitted again when fitCount reaches refitAt, unless that is 0.
	// samples holds the later half of those batches.
	fitCount, refitAt int
	samples           []sample
	// outlierShare is the recent share of outliers among the batches that did not follow one on their replica.
	outlierShare float64
	scratch      evaluation
}

type sample struct {
	documents []Document
	runTime   time.Duration
}

// Prediction is the distribution of one batch's run time.
type Prediction struct {
	Mean time.Duration
	// Deviation is the standard deviation, without rare stalls.
	Deviation time.Duration
}

func newProfile(start curve, observations uint64) *Profile {
	profile := &Profile{curve: start, noise: newPriorNoise(), observations: observations}
	if profile.IsWarm() {
		profile.covariance.blendWithPrior(restoredPriorShare)
	} else {
		profile.scheduleRefits()
		profile.covariance.blendWithPrior(1)
		profile.covariance.addScaleVariance(scaleVariance)
	}
	return profile
}

func (p *Profile) restore(record *profileRecord) {
	version := p.version
	*p = *newProfile(record.Curve, record.Observations)
	p.version, p.noise = version, record.Noise
}

// IsWarm reports whether the profile has enough observations to be trusted.
func (p *Profile) IsWarm() bool { return p.observations >= warmObservations }

// SetupCost returns the run time that a batch takes regardless of its items.
func (p *Profile) SetupCost() time.Duration { return time.Duration(p.curve.Setup) }

// ItemCost returns the run time that document adds to a batch, without padding.
func (p *Profile) ItemCost(document Document) time.Duration {
	return time.Duration(clamp(p.curve.itemCost(document), 1, maxCost))
}

// SizeCost returns ItemCost without the factors of the document's type and input.
func (p *Profile) SizeCost(document Document) time.Duration {
	return time.Duration(p.curve.sizeCost(document))
}

// Padding returns the share, in [0, 1], of the difference to the SizeCost of
// the batch's largest document that every other item also pays.
func (p *Profile) Padding() float64 { return p.curve.Padding }

// Variances returns the squared coefficients of variation of a whole batch's
// run time and of one item's cost.
func (p *Profile) Variances() (batch, item float64) { return p.noise.Batch, p.noise.Item }

// PredictBatch returns the run time of documents on a replica.
func (p *Profile) PredictBatch(documents []Document, replica *Replica) Prediction {
	p.curve.evaluate(documents, &p.scratch)
	mean := min(p.scratch.runTime*replica.Slowdown(), maxCost)
	deviation := mean * math.Sqrt(p.noise.variance(p.scratch.concentration))
	return Prediction{Mean: time.Duration(max(mean, 1)), Deviation: time.Duration(deviation)}
}

// Observe learns from the run time of documents, at least one, on a replica.
func (p *Profile) Observe(documents []Document, replica *Replica, runTime time.Duration) {
	p.updateFilter(documents, replica, runTime)
	if p.refitAt == 0 {
		return
	}
	if p.fitCount++; 2*p.fitCount > p.refitAt {
		p.samples = append(p.samples, sample{slices.Clone(documents), runTime})
	}
	if p.fitCount == p.refitAt {
		p.refit()
	}
}

func (p *Profile) scheduleRefits() { p.fitCount, p.refitAt, p.samples = 0, firstRefitAt, nil }

// refit fits the later half of the batches, newest first, and keeps the better fit. The first
// batches of a stage mislead the filter for good: they have one item each, so they do
// not tell setup from item cost, and the shortest of them end first.
func (p *Profile) refit() {
	fitted := newProfile(newPriorCurve(), 0)
	for _, batch := range slices.Backward(p.samples) {
		fitted.updateFilter(batch.documents, &Replica{}, batch.runTime)
	}
	if fitted.sumErrors(p.samples) < p.sumErrors(p.samples) {
		p.curve, p.covariance, p.noise = fitted.curve, fitted.covariance, fitted.noise
	}
	if p.samples, p.refitAt = nil, 2*p.refitAt; p.refitAt > lastRefitAt {
		p.refitAt = 0
	}
}

func (p *Profile) sumErrors(samples []sample) (sum float64) {
	for _, batch := range samples {
		p.curve.evaluate(batch.documents, &p.scratch)
		sum += math.Abs(math.Log(float64(max(batch.runTime, minRunTime)) / p.scratch.runTime))
	}
	return sum
}

func (p *Profile) updateFilter(documents []Document, replica *Replica, runTime time.Duration) {
	batch := &p.scratch
	p.curve.evaluate(documents, batch)
	noiseVariance := p.noise.variance(batch.concentration)
	// Adding half the variance makes the curve estimate the mean, not the median.
	residual := math.Log(float64(max(runTime, minRunTime))/(batch.runTime*replica.Slowdown())) + noiseVariance/2

	p.covariance.addScaleVariance(scaleDrift)
	cross, modelVariance := p.covariance.project(&batch.gradient)
	annealing := float64(annealObservations) / float64(annealObservations+p.observations)
	innovationVariance := modelVariance + noiseVariance + replica.variance() + 0.1*annealing*annealing
	limit := outlierDeviations * math.Sqrt(innovationVariance)
	clipped := clamp(residual, -limit, limit)

	var step vector
	gain := clipped / innovationVariance
	for i, value := range cross {
		step[i] = value * gain
	}
	p.curve.applyStep(&step)
	p.covariance.condition(&cross, innovationVariance)
	p.curve.observeInput(documents[0])
	p.observations++
	if p.IsWarm() {
		p.noise.observe(clipped, batch.concentration, p.observations-warmObservations)
		p.observeOutlierShare(replica, math.Abs(residual) > limit)
		replica.observe(residual, limit, p.outlierShare)
	}
	p.detectShift(residual, limit)
	if p.observations%forgetInterval == 0 {
		p.covariance.blendWithPrior(forgetShare)
	}
}

// Recenter moves the median slowdown of replicas into the profile and leaves
// their predictions unchanged. Only the product of the two is observed, so
// without this a change of the whole stage could end up in its replicas. It
// reorders replicas.
func (p *Profile) Recenter(replicas []*Replica) {
	if len(replicas) == 0 {
		return
	}
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.logSlowdown, b.logSlowdown) })
	median := replicas[(len(replicas)-1)/2].logSlowdown
	for _, replica := range replicas {
		replica.logSlowdown -= median
	}
	var step vector
	for i := range step {
		if isCostIndex(i) {
			step[i] = median
		}
	}
	p.curve.applyStep(&step)
	if math.Abs(median) > maxScaleShift {
		p.scheduleRefits()
	}
}

func (p *Profile) observeOutlierShare(replica *Replica, isOutlier bool) {
	if replica.smallestOutlier != 0 {
		return
	}
	gain := max(outlierShareGain, 1/float64(p.observations))
	if p.outlierShare *= 1 - gain; isOutlier {
		p.outlierShare += gain
	}
}

func (p *Profile) detectShift(residual, limit float64) {
	switch {
	case residual > limit:
		p.outlierRun = max(p.outlierRun, 0) + 1
	case residual < -limit:
		p.outlierRun = min(p.outlierRun, 0) - 1
	default:
		p.outlierRun = 0
	}
	if p.outlierRun >= shiftObservations || p.outlierRun <= -shiftObservations {
		p.outlierRun = 0
		p.covariance.addScaleVariance(residual * residual)
		if math.Abs(residual) > maxScaleShift {
			p.scheduleRefits()
		}
	}
}

func (p *Profile) resetType(slot uint8) {
	p.curve.TypeFactor[slot] = p.curve.TypeFactor[0]
	p.covariance.resetParameter(firstTypeIndex + int(slot))
}
