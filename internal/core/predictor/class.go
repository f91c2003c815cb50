package predictor

import (
	"cmp"
	"math"
	"slices"
)

const (
	// The logarithm of a class's factor starts with classVariance, which grows by classDrift per batch.
	classVariance, classDrift = 0.04, 1e-5
	maxClassFactor            = 1e4
	// A wider distribution than maxItemVariance is described by two modes.
	maxItemVariance = 1
	// classShiftObservations exceeds shiftObservations, so that a change of the whole stage is taken for one.
	classShiftObservations = 8

	// The costly mode is estimated from about modeWindow items. It counts once it has been seen
	// minModeCount times, and adds minModeShare to the work of its class. Anything less may be stalls.
	modeWindow   = 1000
	minModeCount = 2.5
	minModeShare = 0.15
	// When an outlier is divided among classes, each is taken to have between minOutlierRate and, at
	// maxItemVariance, maxHiddenOutlierRate more per item than it has shown. Large batches hide them.
	minOutlierRate, maxHiddenOutlierRate = 5e-4, 0.05

	// The curve is moved to the median of the classes with minMedianItems after recenterInterval batches, plus one for each class.
	minMedianItems, recenterInterval = 16, 256

	// A snapshot has the maxListedClasses that differ most from the curve, by at least minListedDifference.
	maxListedClasses    = 64
	minListedDifference = 0.25
)

// costClass is the cost distribution of one stream's documents of one type, relative to the
// curve. Only its own batches change it. It has a usual mode, which outliers
// hardly move, and a costly mode, which holds the time by which they exceed that.
type costClass struct {
	classRecord
	// factorVariance is the uncertainty of the logarithm of Factor.
	factorVariance float32
	// noiseWeight is the number of batches that ItemVariance is based on.
	noiseWeight float32
	// These sums decay alike. usualTime is predicted, and excessTime observed in modeCount of the itemCount items.
	itemCount, usualTime, modeCount, excessTime float32
	// largestExcessTime is the largest part of excessTime that one batch has added.
	largestExcessTime float32
	// outlierRun counts consecutive outliers; it is negative for fast ones.
	outlierRun int8
	isListed   bool
	// hasMatched means that a batch of the class was no outlier.
	hasMatched bool
	// partNumber is 1 plus the class's index in classTable.parts while those are collected, and otherwise 0.
	partNumber uint32
}

// classRecord is the part of a class that predictions use. The fields are exported for encoding/binary.
type classRecord struct {
	Key classKey
	// Factor multiplies the curve's cost, and ItemVariance is the squared coefficient of variation of the product.
	Factor, ItemVariance float32
	// An item takes ModeCost nanoseconds more with ModeProbability. Both are 0 without a costly mode.
	ModeProbability, ModeCost float32
}

// classKey is ordered by stream, then by type slot.
type classKey uint32

func newClassKey(stream int, typeSlot uint8) classKey {
	return classKey(stream*typeSlotCount + int(typeSlot))
}

func (k classKey) getStream() int     { return int(k / typeSlotCount) }
func (k classKey) getTypeSlot() uint8 { return uint8(k % typeSlotCount) }

// computeMeanCost returns the mean over both modes for an item that the curve gives curveCost.
func (r *classRecord) computeMeanCost(curveCost float64) float64 {
	return clamp(curveCost*float64(r.Factor)+float64(r.ModeProbability*r.ModeCost), 1, maxCost)
}

func (r *classRecord) computeModeVariance() float64 {
	return float64(r.ModeProbability * (1 - r.ModeProbability) * r.ModeCost * r.ModeCost)
}

// isValid reports whether every field is inside its limits. NaN is not.
func (r *classRecord) isValid() bool {
	return r.Factor >= 1/maxClassFactor && r.Factor <= maxClassFactor && r.ItemVariance >= minVariance && r.ItemVariance <= maxVariance &&
		r.ModeProbability >= 0 && r.ModeProbability <= 1 && r.ModeCost >= 0 && r.ModeCost <= float32(maxCost)
}

// computeDifference returns about the ratio of the class's mean cost and the curve's, the larger first, less 1.
func (c *costClass) computeDifference() float32 {
	difference := c.Factor - 1
	if difference < 0 {
		difference /= -c.Factor
	}
	if c.ModeProbability > 0 {
		difference += c.excessTime / (c.usualTime + 1)
	}
	return difference
}

// classTable holds the classes of one stage, for all its profiles.
type classTable struct {
	// classes[0] is that of the zero Document.
	classes []costClass
	// indexes is indexed by classKey, and 0 for a class without documents.
	indexes []uint32
	// listed holds the indexes of the classes with isListed.
	listed []uint32
	// parts describes the batch of the last call of collectParts.
	parts []batchPart
	// batchCount counts the calls of observe since Model.RecenterClasses last had an effect.
	batchCount int
}

// batchPart is the items of one class in a batch. Costs are shares of its predicted run time.
type batchPart struct {
	index                        uint32
	itemCount, cost, costSquares float64
	// cross is the covariance of the class's factor with the prediction.
	cross float64
}

func newClassTable() *classTable {
	return &classTable{classes: []costClass{newCostClass(0, newPriorNoise().Item)}}
}

func newCostClass(key classKey, itemVariance float64) costClass {
	return costClass{classRecord: classRecord{Key: key, Factor: 1, ItemVariance: float32(itemVariance)}, factorVariance: classVariance}
}

// getIndex returns the index of a class, which starts with itemVariance if it is new.
func (t *classTable) getIndex(key classKey, itemVariance float64) uint32 {
	if missing := int(key) + 1 - len(t.indexes); missing > 0 {
		t.indexes = append(t.indexes, make([]uint32, missing)...)
	}
	if t.indexes[key] == 0 {
		t.indexes[key] = uint32(len(t.classes))
		t.classes = append(t.classes, newCostClass(key, itemVariance))
	}
	return t.indexes[key]
}

// resetClasses forgets the classes that match.
func (t *classTable) resetClasses(itemVariance float64, matches func(classKey) bool) {
	for index := range t.classes {
		if key := t.classes[index].Key; matches(key) {
			t.classes[index] = newCostClass(key, itemVariance)
		}
	}
	t.listed = slices.DeleteFunc(t.listed, func(index uint32) bool { return !t.classes[index].isListed })
}

// restoreClass gives the costly mode of record the weight of a full window.
func (t *classTable) restoreClass(record classRecord) {
	index := t.getIndex(record.Key, 0)
	class := &t.classes[index]
	class.classRecord, class.itemCount, class.hasMatched = record, modeWindow, true
	class.modeCount = modeWindow * record.ModeProbability
	class.excessTime = class.modeCount * record.ModeCost
	class.usualTime = class.excessTime
	t.listIfDifferent(index)
}

// collectParts sets t.parts, and returns the variance that the uncertainty of their factors adds to the batch.
func (t *classTable) collectParts(documents []Document, batch *evaluation) (variance float64) {
	t.parts = t.parts[:0]
	inverse := 1 / batch.runTime
	for i, document := range documents {
		class, cost := &t.classes[document.class], batch.itemCosts[i]*inverse
		if class.partNumber == 0 {
			t.parts = append(t.parts, batchPart{index: document.class})
			class.partNumber = uint32(len(t.parts))
		}
		part := &t.parts[class.partNumber-1]
		part.itemCount++
		part.cost += cost
		part.costSquares += cost * cost
	}
	for i := range t.parts {
		part := &t.parts[i]
		class := &t.classes[part.index]
		class.partNumber = 0
		part.cross = float64(class.factorVariance) * part.cost
		variance += part.cross * part.cost
	}
	return variance
}

// classUpdate is what one batch teaches its classes.
type classUpdate struct {
	// gain is the residual over innovationVariance.
	gain, innovationVariance float64
	// logRatio is the logarithm of the observed run time over the predicted one.
	logRatio float64
	// varianceGradient is that of the likelihood by the variance of the run time.
	varianceGradient float64
	// outlierSide is 1 for a slow outlier, -1 for a fast one, and otherwise 0.
	outlierSide int8
	// isFarOutlier means that the batch exceeded twice the limit of outliers, which the usual mode does not explain.
	isFarOutlier bool
	// runTime is predicted, and excessTime observed beyond the limit of outliers.
	runTime, excessTime float64
}

// observe updates the classes of t.parts. An outlier is divided among them by how often each has had one.
func (t *classTable) observe(update *classUpdate) {
	t.batchCount++
	var modeWeightSum float64
	if update.excessTime > 0 {
		for _, part := range t.parts {
			modeWeightSum += part.itemCount * t.classes[part.index].estimateOutlierRate()
		}
	}
	for i := range t.parts {
		part := &t.parts[i]
		class, modeShare := &t.classes[part.index], 0.0
		if update.excessTime > 0 {
			modeShare = part.itemCount * class.estimateOutlierRate() / modeWeightSum
		}
		class.observeUsualMode(part, update, modeShare)
		class.observeCostlyMode(part, update, modeShare)
		t.listIfDifferent(part.index)
	}
}

func (c *costClass) estimateOutlierRate() float64 {
	width := float64(c.ItemVariance) / maxItemVariance
	return float64(c.modeCount/(c.itemCount+1)) + minOutlierRate + maxHiddenOutlierRate*width*width
}

func (c *costClass) observeUsualMode(part *batchPart, update *classUpdate, modeShare float64) {
	// The linearized step of an uncertain factor is logRatio over part.cost, which is far too large for a small part of a slow batch.
	maxLogStep := max(math.Abs(update.logRatio), maxScaleShift)
	logStep := clamp(part.cross*update.gain, -maxLogStep, maxLogStep)
	c.Factor = float32(clamp(float64(c.Factor)*exponential(logStep), 1/maxClassFactor, maxClassFactor))
	c.factorVariance += float32(classDrift - part.cross*part.cross/update.innovationVariance)

	share := float64(c.ItemVariance) * part.costSquares / update.innovationVariance
	if update.isFarOutlier {
		share = modeShare
	}
	step := computeNoiseGain(float64(c.noiseWeight)) * update.varianceGradient * share
	c.ItemVariance = float32(clamp(float64(c.ItemVariance)*(1+step), minVariance, maxItemVariance))
	c.noiseWeight += float32(share)

	c.hasMatched = c.hasMatched || update.outlierSide == 0
	c.outlierRun = extendOutlierRun(c.outlierRun, update.outlierSide)
	if c.outlierRun*update.outlierSide == classShiftObservations {
		c.outlierRun, c.factorVariance = 0, scaleVariance
	}
}

func (c *costClass) observeCostlyMode(part *batchPart, update *classUpdate, modeShare float64) {
	kept := float32(modeWindow / (modeWindow + part.itemCount))
	c.itemCount = kept*c.itemCount + float32(part.itemCount)
	c.usualTime = kept*c.usualTime + float32(part.cost*update.runTime)
	c.modeCount = kept*c.modeCount + float32(modeShare)
	c.excessTime = kept*c.excessTime + float32(modeShare*update.excessTime)
	c.largestExcessTime = max(kept*c.largestExcessTime, float32(modeShare*update.excessTime))
	// One batch may have met a stall, so it counts at most as much as all others together.
	excessTime := min(c.excessTime, 2*(c.excessTime-c.largestExcessTime))
	c.ModeProbability, c.ModeCost = 0, 0
	if c.modeCount >= minModeCount && excessTime >= minModeShare*c.usualTime {
		c.ModeProbability, c.ModeCost = min(c.modeCount/c.itemCount, 1), min(excessTime/c.modeCount, float32(maxCost))
	} else if c.modeCount < minOutlierRate {
		c.modeCount, c.excessTime, c.largestExcessTime = 0, 0, 0 // subnormal numbers are slow
	}
}

// reopenFactors follows a change of the stage's costs, which may have been that of only some classes.
func (t *classTable) reopenFactors() {
	for index := range t.classes {
		t.classes[index].factorVariance = max(t.classes[index].factorVariance, classVariance)
	}
}

// findMedianFactors returns, by type slot, the median over the classes with minMedianItems, or 1.
func (t *classTable) findMedianFactors() (medians [typeSlotCount]float64) {
	var factors [typeSlotCount][]float32
	for index := range t.classes {
		if class := &t.classes[index]; class.itemCount >= minMedianItems {
			factors[class.Key.getTypeSlot()] = append(factors[class.Key.getTypeSlot()], class.Factor)
		}
	}
	for slot, values := range factors {
		medians[slot] = 1
		if len(values) > 0 {
			medians[slot] = float64(findMedian(values))
		}
	}
	return medians
}

// divideFactors leaves the classes without observations at the curve.
func (t *classTable) divideFactors(divisors *[typeSlotCount]float64) {
	for index := range t.classes {
		if class := &t.classes[index]; class.itemCount > 0 {
			class.Factor = float32(clamp(float64(class.Factor)/divisors[class.Key.getTypeSlot()], 1/maxClassFactor, maxClassFactor))
			t.listIfDifferent(uint32(index))
		}
	}
}

func (t *classTable) listIfDifferent(index uint32) {
	if class := &t.classes[index]; !class.isListed && index > 0 && class.computeDifference() >= minListedDifference {
		class.isListed = true
		t.listed = append(t.listed, index)
	}
}

// listRecords returns the classes for a snapshot, ordered by key.
func (t *classTable) listRecords() (records []classRecord) {
	slices.SortFunc(t.listed, func(a, b uint32) int {
		return cmp.Compare(t.classes[b].computeDifference(), t.classes[a].computeDifference())
	})
	for _, index := range t.listed {
		class := &t.classes[index]
		class.isListed = len(records) < maxListedClasses && class.computeDifference() >= minListedDifference
		if class.isListed {
			records = append(records, class.classRecord)
		}
	}
	t.listed = t.listed[:len(records)]
	slices.SortFunc(records, func(a, b classRecord) int { return cmp.Compare(a.Key, b.Key) })
	return records
}
