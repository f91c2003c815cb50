package predictor

import (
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
	// A slow batch is no sign of a change if more than maxUnexpectedModeCount of its items were expected to be costly.
	maxUnexpectedModeCount = 0.1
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
	// After unmeasuredOutlierRun consecutive slow outliers, the cost of a class is unknown again.
	unmeasuredOutlierRun = 3
)

// Profile is the learned cost of one version of one stage.
type Profile struct {
	version      string
	curve        curve
	covariance   covariance
	noise        noise
	classes      *classTable
	observations uint64
	// maxItemCount is the size of the largest batch that was observed.
	maxItemCount uint32
	// outlierRun counts consecutive outliers; it is negative for fast ones.
	outlierRun int8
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

func newProfile(start curve, classes *classTable, observations uint64) *Profile {
	profile := &Profile{curve: start, noise: newPriorNoise(), classes: classes, observations: observations}
	profile.covariance = make(covariance, getTypeIndex(start.countLearnedSlots()))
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
	*p = *newProfile(record.Curve, p.classes, record.Observations)
	p.version, p.noise, p.maxItemCount = version, record.Noise, record.MaxItemCount
}

// IsWarm reports whether the profile has enough observations to be trusted.
func (p *Profile) IsWarm() bool { return p.observations >= warmObservations }

// SetupCost returns the run time that a batch takes regardless of its items.
func (p *Profile) SetupCost() time.Duration { return time.Duration(p.curve.Setup) }

// GetMaxItemCount returns the size of the largest batch that was observed. Beyond it, SetupCost is a guess.
func (p *Profile) GetMaxItemCount() int { return int(p.maxItemCount) }

// ItemPrediction is the distribution of the run time that one document adds to a batch, without padding.
type ItemPrediction struct {
	// SizeCost is Mean without the effects of the document's type, stream and input.
	Mean, SizeCost time.Duration
	// Variance is in nanoseconds squared.
	Variance float64
	// ModeCost is what the document takes beyond its usual cost if it is in the costly mode, or 0 if its class has none.
	ModeCost time.Duration
}

// PredictItem covers both modes of the document's class.
func (p *Profile) PredictItem(document Document) ItemPrediction {
	class, sizeCost := &p.classes.classes[document.class], p.curve.sizeCost(&document)
	curveCost := sizeCost * p.curve.itemFactor(&document, p.curve.inputExcess(&document))
	usualCost := curveCost * float64(class.Factor)
	return ItemPrediction{
		Mean: time.Duration(class.computeMeanCost(curveCost)), SizeCost: time.Duration(sizeCost), ModeCost: time.Duration(class.ModeCost),
		Variance: usualCost*usualCost*float64(class.ItemVariance) + class.computeModeVariance(),
	}
}

// IsMeasured reports whether the costs of document's stream and type are based on minItemCount recent
// items, and their last batches have not kept exceeding the prediction.
func (p *Profile) IsMeasured(document Document, minItemCount int) bool {
	class := &p.classes.classes[document.class]
	return class.itemCount >= float32(minItemCount) && class.outlierRun < unmeasuredOutlierRun
}

// Padding returns the share, in [0, 1], of the difference to the SizeCost of
// the batch's largest document that every other item also pays.
func (p *Profile) Padding() float64 { return p.curve.Padding }

// BatchVariance returns the squared coefficient of variation of a batch's run time, apart from that of its items.
func (p *Profile) BatchVariance() float64 { return p.noise.Batch }

// PredictBatch returns the run time of documents on a replica.
func (p *Profile) PredictBatch(documents []Document, replica *Replica) Prediction {
	batch, slowdown := p.evaluate(documents), replica.Slowdown()
	deviation := math.Sqrt(batch.runTime*batch.runTime*(p.noise.Batch+batch.itemVariance) + batch.modeVariance)
	return Prediction{
		Mean:      time.Duration(clamp((batch.runTime+batch.modeTime)*slowdown, 1, maxCost)),
		Deviation: time.Duration(min(deviation*slowdown, maxCost)),
	}
}

// evaluate returns a value that its next call overwrites.
func (p *Profile) evaluate(documents []Document) *evaluation {
	p.curve.evaluate(documents, p.classes.classes, &p.scratch)
	return &p.scratch
}

// Observe learns from the run time of documents, at least one, on a replica.
func (p *Profile) Observe(documents []Document, replica *Replica, runTime time.Duration) {
	p.observeBatch(documents, replica, runTime, true)
}

// ObserveSuperseded is Observe for documents that are in no costly mode, since they have run sooner on another replica or have met a stall.
func (p *Profile) ObserveSuperseded(documents []Document, replica *Replica, runTime time.Duration) {
	p.observeBatch(documents, replica, runTime, false)
}

func (p *Profile) observeBatch(documents []Document, replica *Replica, runTime time.Duration, mayBeCostly bool) {
	update := p.updateFilter(documents, replica, runTime)
	if !mayBeCostly {
		update.excessTime = 0
	}
	replica.recentItems += float64(len(documents))
	p.maxItemCount = max(p.maxItemCount, uint32(len(documents)))
	if p.IsWarm() {
		p.classes.observe(&update)
	}
	if p.refitAt == 0 {
		return
	}
	p.fitCount++
	if 2*p.fitCount > p.refitAt {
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
	fitted := newProfile(newPriorCurve(), p.classes, 0)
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
		predicted := p.evaluate(batch.documents)
		sum += math.Abs(math.Log(float64(max(batch.runTime, minRunTime))/predicted.runTime)) / max(predicted.itemVariance, informativeVariance)
	}
	return sum
}

// innovation compares a run time with its prediction.
type innovation struct {
	logRatio float64
	// residual is relative to the prediction, and within outlierDeviations. variance is its expected square.
	residual, variance float64
	// excess is the share of the prediction by which the run time was above that limit.
	excess float64
	// outlierSide is 1 for a slow outlier, -1 for a fast one, and otherwise 0.
	outlierSide int8
}

// newInnovation uses the ratio itself, which estimates the mean of any distribution. While the
// model is less certain than the sample, the ratio may be far from 1, and its logarithm is used.
func newInnovation(ratio, modelVariance, noiseVariance float64) innovation {
	sample := innovation{logRatio: math.Log(ratio), variance: modelVariance + noiseVariance}
	limit := outlierDeviations * math.Sqrt(sample.variance)
	residual, maxRatio := ratio-1, 1+limit
	if modelVariance > noiseVariance {
		residual, maxRatio = sample.logRatio+noiseVariance/2, math.Exp(limit-noiseVariance/2)
	}
	sample.residual = clamp(residual, -limit, limit)
	if residual > limit {
		sample.outlierSide, sample.excess = 1, ratio-maxRatio
	} else if residual < -limit {
		sample.outlierSide = -1
	}
	return sample
}

// updateFilter leaves it to the caller to apply the result to the classes.
func (p *Profile) updateFilter(documents []Document, replica *Replica, runTime time.Duration) classUpdate {
	batch := p.evaluate(documents)
	gradient := p.curve.computeGradient(documents, batch)
	for index := len(p.covariance); index < parameterCount; index += 2 {
		if gradient[index] != 0 {
			p.covariance = p.covariance.extendTo(index + 2)
		}
	}
	p.covariance.addScaleVariance(scaleDrift)
	cross, modelVariance := p.covariance.project(&gradient)
	annealing := float64(annealObservations) / float64(annealObservations+p.observations)
	modelVariance += p.classes.collectParts(documents, batch) + replica.variance() + 0.1*annealing*annealing
	noiseVariance := p.noise.Batch + batch.itemVariance
	sample := newInnovation(float64(max(runTime, minRunTime))/(batch.runTime*replica.Slowdown()), modelVariance, noiseVariance)
	update := classUpdate{
		gain: sample.residual / sample.variance, innovationVariance: sample.variance, logRatio: sample.logRatio,
		varianceGradient: min(sample.residual*sample.residual/noiseVariance, outlierDeviations*outlierDeviations) - 1,
		isFarOutlier:     sample.outlierSide > 0 && sample.excess > sample.residual,
		outlierSide:      sample.outlierSide, runTime: batch.runTime, excessTime: min(sample.excess*batch.runTime, maxCost),
	}

	if update.isFarOutlier && p.IsWarm() && p.classes.isNewClassAlone() {
		return update // only its class learns from this, or a new stream's documents would make the stage or the replica look slow
	}
	var step vector
	for i, value := range cross[:len(p.covariance)] {
		step[i] = value * update.gain
	}
	p.curve.applyStep(&step)
	p.covariance.condition(&cross, sample.variance)
	p.curve.observeInput(&documents[0])
	p.observations++
	if p.IsWarm() {
		gain := computeNoiseGain(float64(p.observations - warmObservations))
		if !update.isFarOutlier { // all streams share this variance, and one may cause all of those
			p.noise.Batch = clamp(p.noise.Batch*(1+gain*update.varianceGradient*p.noise.Batch/noiseVariance), minVariance, maxVariance)
		}
		p.noise.Item = clamp(p.noise.Item+gain*(float64(p.classes.classes[documents[0].class].ItemVariance)-p.noise.Item), minVariance, maxVariance)
		p.observeOutlierShare(replica, sample.outlierSide != 0)
		replica.observe(&sample, min(p.outlierShare+batch.modeCount, 1))
	}
	if sample.outlierSide > 0 && batch.modeCount > maxUnexpectedModeCount {
		update.outlierSide = 0
	}
	p.detectShift(sample.logRatio, update.outlierSide)
	if p.observations%forgetInterval == 0 {
		p.covariance.blendWithPrior(forgetShare)
	}
	return update
}

// Recenter moves the slowdown of the typical replica into the profile and leaves
// their predictions unchanged. Only the product of the two is observed, so
// without this a change of the whole stage could end up in its replicas. It reorders replicas.
func (p *Profile) Recenter(replicas []*Replica) {
	if len(replicas) == 0 {
		return
	}
	median := findReferenceSpeed(replicas)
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

// extendOutlierRun returns the number of consecutive outliers on one side, with the sign of that side.
func extendOutlierRun(run, side int8) int8 {
	if run*side > 0 {
		return run + side
	}
	return side
}

func (p *Profile) detectShift(logRatio float64, outlierSide int8) {
	p.outlierRun = extendOutlierRun(p.outlierRun, outlierSide)
	if p.outlierRun*outlierSide < shiftObservations {
		return
	}
	p.outlierRun = 0
	p.covariance.addScaleVariance(logRatio * logRatio)
	p.classes.reopenFactors()
	if math.Abs(logRatio) > maxScaleShift {
		p.scheduleRefits()
	}
}

func (p *Profile) resetType(slot uint8) {
	p.curve.TypeFactor[slot], p.curve.TypeSlope[slot] = p.curve.TypeFactor[0], p.curve.TypeSlope[0]
	p.covariance = p.covariance.extendTo(getTypeIndex(slot + 1))
	p.covariance.resetParameter(getTypeIndex(slot))
	p.covariance.resetParameter(getTypeIndex(slot) + 1)
}
