package predictor

import (
	"cmp"
	"math"
	"slices"
)

const (
	minVariance  = 1e-4
	maxVariance  = 4
	minNoiseGain = 0.004
)

// noise splits the squared coefficient of variation of a run time into a part per batch and a part
// per item. A batch of many small items is predictable; one that a single
// large document dominates is not. The fields are exported for encoding/binary.
type noise struct {
	Batch float64
	// Item follows the classes' own variances, and is only the value that a new class starts from.
	Item float64
}

func newPriorNoise() noise { return noise{Batch: 0.01, Item: 0.1} }

func (n noise) isValid() bool {
	return n.Batch >= minVariance && n.Batch <= maxVariance && n.Item >= minVariance && n.Item <= maxVariance
}

// computeNoiseGain returns the step size, in the logarithm of a variance, of stochastic gradient ascent on the Gaussian likelihood.
func computeNoiseGain(observations float64) float64 {
	return clamp(4/(observations+40), minNoiseGain, 1)
}

const (
	// replicaPriorVariance is the uncertainty about a replica without observations.
	replicaPriorVariance = 0.005
	minReplicaGain       = 0.04
	// A batch with more than informativeVariance changes a replica's speed less, in proportion.
	informativeVariance = 0.1
	maxLogSlowdown      = 7
	// A run of outliers means a change of speed once its probability by chance is below maxChanceProbability.
	maxChanceProbability = 1e-6
	// minOutlierShare makes that run two batches long where outliers are rare.
	minOutlierShare  = 0.0009
	outlierShareGain = 0.002
	// SimilarSlowdown is the ratio within which replicas count as equally fast.
	SimilarSlowdown = 1.75
	// keptItemShare is the weight that Replica.recentItems keeps at each Profile.Recenter.
	keptItemShare = 0.95
)

// Replica is the speed of one worker relative to its profile. The zero value
// is a replica without observations.
type Replica struct {
	logSlowdown  float64
	observations int
	// recentItems counts the items that the replica has run, and decays with each Profile.Recenter.
	recentItems float64
	// smallestOutlier is the least residual of the current run of outliers on one side,
	// or 0, and runProbability the probability of that run by chance.
	smallestOutlier, runProbability float64
}

// Slowdown returns the replica's run time divided by the profile's.
func (r *Replica) Slowdown() float64 { return exponential(r.logSlowdown) }

// SetSlowdown replaces the replica's speed by that of one batch of itemCount items. A first batch, which may
// have loaded a model, does not count toward the speed that its profile describes.
func (r *Replica) SetSlowdown(slowdown float64, itemCount int) {
	if r.observations > 0 {
		r.recentItems += float64(itemCount)
	}
	*r = Replica{logSlowdown: clamp(math.Log(slowdown), -maxLogSlowdown, maxLogSlowdown), observations: 1, recentItems: r.recentItems}
}

func (r *Replica) variance() float64 { return replicaPriorVariance / float64(1+r.observations) }

// findReferenceSpeed returns the median logSlowdown of the replicas that are about as fast as the one that ran the median recent
// item. Faster replicas get work first, so slower ones set the reference only if they run most of it. It reorders replicas.
func findReferenceSpeed(replicas []*Replica) float64 {
	slices.SortFunc(replicas, func(a, b *Replica) int { return cmp.Compare(a.logSlowdown, b.logSlowdown) })
	var itemSum float64
	for _, replica := range replicas {
		replica.recentItems *= keptItemShare
		itemSum += replica.recentItems
	}
	anchor, remaining := 0, itemSum/2
	for anchor < len(replicas)-1 && remaining > replicas[anchor].recentItems {
		remaining -= replicas[anchor].recentItems
		anchor++
	}
	countFaster := func(slowdown float64) int {
		limit := replicas[anchor].logSlowdown + math.Log(slowdown)
		index, _ := slices.BinarySearchFunc(replicas, limit, func(replica *Replica, limit float64) int { return cmp.Compare(replica.logSlowdown, limit) })
		return index
	}
	return replicas[(countFaster(1/SimilarSlowdown)+countFaster(SimilarSlowdown)-1)/2].logSlowdown
}

// observe treats an outlier as a stall, and an improbable run of them as a change of
// the replica's speed. outlierShare is the probability of an outlier on any replica.
func (r *Replica) observe(sample *innovation, outlierShare float64) {
	residual := sample.logRatio
	switch {
	case sample.outlierSide == 0:
		r.smallestOutlier, r.runProbability = 0, 1
	case residual*r.smallestOutlier <= 0:
		r.smallestOutlier, r.runProbability = residual, max(outlierShare, minOutlierShare)
	default:
		r.smallestOutlier = math.Copysign(min(math.Abs(residual), math.Abs(r.smallestOutlier)), residual)
		r.runProbability *= max(outlierShare, minOutlierShare)
	}
	if r.runProbability < maxChanceProbability {
		r.logSlowdown += r.smallestOutlier
		r.observations, r.smallestOutlier = 0, 0
	} else {
		r.logSlowdown += max(minReplicaGain, 1/float64(r.observations+3)) * sample.residual * min(informativeVariance/sample.variance, 1)
		r.observations++
	}
	r.logSlowdown = clamp(r.logSlowdown, -maxLogSlowdown, maxLogSlowdown)
}
