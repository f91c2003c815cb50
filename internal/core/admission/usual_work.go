package admission

import (
	"gonum.org/v1/gonum/floats"

	pb "example.com/vireo/api/vireov1"
)

const (
	// usualWorkSeconds of reserved traffic define a stream's usual request.
	usualWorkSeconds = 600
	// Recent requests are unusual above maxUsualRatio times the usual work, and move it only as that ratio would.
	maxUsualRatio = 1.5
	// A request counts at most maxSampleRatio times in that comparison, so that one large document is not unusual.
	maxSampleRatio = 4
	// At each stage, the usual work counts as at least what takes negligibleWorkerShare of its workers at the reserved
	// rate, or of the whole request if that is less. A few visits to a stage that the stream used to skip are then not unusual.
	negligibleWorkerShare = 0.05
	// A stream is measured once its requests have finished in measuredIntervalCount of the streamIntervals. The model
	// learns from batches, not from requests, and each such interval stands for at least one.
	measuredIntervalCount = 32
)

// usualWork converts a stream's requests to the unit of its reservation.
type usualWork struct {
	// By stage, usual is the mean work of count requests, and recent that of the last meanSampleCount.
	usual, recent [pb.MaxStageIDCount]float64
	count         float64
	// ratios holds the recent mean ratio of a request's work to the usual work. It is highest at highestStage.
	ratios       [pb.MaxStageIDCount]float64
	highestStage int
	shared       sharedCosts
	// floors holds the least work, by stage, to which a request is compared.
	floors [pb.MaxStageIDCount]float64
	// isMeasured means that the cost model has measured the stream, and followMeasurement has had its effect.
	isMeasured bool
}

func (u *usualWork) isUnusual() bool { return u.ratios[u.highestStage] > maxUsualRatio }

func (u *usualWork) getReference(stage int) float64 { return max(u.usual[stage], u.floors[stage]) }

// computeAmount returns a request's work in multiples of the usual work. While recent requests are unusual, only
// highestStage counts. A stage with a small part of the total could otherwise get many times its reserved work.
func (u *usualWork) computeAmount(cost *prediction) float64 {
	if u.isUnusual() {
		return cost.ownWork[u.highestStage] / u.getReference(u.highestStage)
	}
	var work, usual float64
	for stage := range cost.route.All() {
		work, usual = work+cost.ownWork[stage], usual+u.usual[stage]
	}
	return work / usual
}

// add limits the recent mean instead of each request, which would underestimate a heavy tail.
func (u *usualWork) add(cost *prediction, reservedRate float64) {
	u.count = min(u.count+1, max(reservedRate, 1)*usualWorkSeconds)
	totalWork := floats.Sum(u.usual[:cost.route.Last()+1])
	usualGain, recentGain, secondsPerRequest := 1/u.count, 1/min(u.count, meanSampleCount), 1/max(reservedRate, 1)
	for stage := range cost.route.All() {
		u.floors[stage] = negligibleWorkerShare * min(cost.workers[stage]*secondsPerRequest, totalWork)
		u.recent[stage] += (cost.ownWork[stage] - u.recent[stage]) * recentGain
		if u.count <= meanSampleCount {
			u.usual[stage] = u.recent[stage]
		}
		u.usual[stage] += (min(u.recent[stage], maxUsualRatio*u.getReference(stage)) - u.usual[stage]) * usualGain
		u.ratios[stage] += (min(cost.ownWork[stage]/u.getReference(stage), maxSampleRatio) - u.ratios[stage]) / meanSampleCount
		if u.ratios[stage] > u.ratios[u.highestStage] {
			u.highestStage = stage
		}
	}
}
