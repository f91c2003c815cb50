package predictor

import "math"

const (
	minVariance  = 1e-4
	maxVariance  = 4
	minNoiseGain = 0.004
)

// noise splits the variance of log(run time) into a part per batch and a part
// per item. A batch of many small items is predictable; one that a single
// large document dominates is not. The fields are exported for encoding/binary.
type noise struct {
	Batch float64
	Item  float64
}

func newPriorNoise() noise { return noise{Batch: 0.01, Item: 0.1} }

func (n noise) variance(concentration float64) float64 { return n.Batch + n.Item*concentration }

func (n noise) isValid() bool {
	return n.Batch >= minVariance && n.Batch <= maxVariance && n.Item >= minVariance && n.Item <= maxVariance
}

// observe takes one stochastic gradient step on the Gaussian likelihood, in
// the logarithm of each part.
func (n *noise) observe(residual, concentration float64, observations uint64) {
	variance := n.variance(concentration)
	gain := max(minNoiseGain, 4/float64(observations+40))
	step := gain * (min(residual*residual/variance, outlierDeviations*outlierDeviations) - 1)
	batchShare := n.Batch / variance
	n.Batch = clamp(n.Batch*(1+step*batchShare), minVariance, maxVariance)
	n.Item = clamp(n.Item*(1+step*(1-batchShare)), minVariance, maxVariance)
}

const (
	// replicaPriorVariance is the uncertainty about a replica without observations.
	replicaPriorVariance = 0.005
	minReplicaGain       = 0.04
	maxLogSlowdown       = 7
	// A run of outliers means a change of speed once its probability by chance is below maxChanceProbability.
	maxChanceProbability = 1e-6
	// minOutlierShare makes that run two batches long where outliers are rare.
	minOutlierShare  = 0.0009
	outlierShareGain = 0.002
)

// Replica is the speed of one worker relative to its profile. The zero value
// is a replica without observations.
type Replica struct {
	logSlowdown  float64
	observations int
	// smallestOutlier is the least residual of the current run of outliers on one side,
	// or 0, and runProbability the probability of that run by chance.
	smallestOutlier, runProbability float64
}

// Slowdown returns the replica's run time divided by the profile's.
func (r *Replica) Slowdown() float64 { return exponential(r.logSlowdown) }

func (r *Replica) variance() float64 { return replicaPriorVariance / float64(1+r.observations) }

// observe treats an outlier as a stall, and an improbable run of them as a change of
// the replica's speed. outlierShare is the share of the stage's batches that are outliers.
func (r *Replica) observe(residual, limit, outlierShare float64) {
	switch {
	case math.Abs(residual) <= limit:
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
		r.logSlowdown += max(minReplicaGain, 1/float64(r.observations+3)) * clamp(residual, -limit, limit)
		r.observations++
	}
	r.logSlowdown = clamp(r.logSlowdown, -maxLogSlowdown, maxLogSlowdown)
}
