package scheduler

import (
	"math"
	"time"
)

const (
	// A movingAverage multiplies the weight of its samples by averageDecay once
	// per averageDecayInterval, and so remembers about two seconds.
	averageDecay         = 0.95
	averageDecayInterval = 100 * time.Millisecond
	// Below minAverageWeight nothing decays, so rare samples are remembered longer.
	minAverageWeight = 64
	// A delay counts as at most delayOutlierFactor times the mean, or a millisecond.
	delayOutlierFactor = 8
	// A movingMedian changes by at most minMedianStep per sample once it has
	// settled, which takes settlingSamples/minMedianStep samples.
	minMedianStep, settlingSamples = 0.01, 4
)

// movingAverage forgets by time, not by count: requests that share a batch or a
// commit have the same delay, so even a thousand samples can be a single event.
// The zero value is empty and reads 0.
type movingAverage struct {
	weight, sum, squareSum float64
	decayedAt              time.Duration
}

// newMovingAverage continues from the mean and the deviation of another one.
func newMovingAverage(now, mean, deviation time.Duration) movingAverage {
	if mean == 0 {
		return movingAverage{}
	}
	square := float64(mean)*float64(mean) + float64(deviation)*float64(deviation)
	return movingAverage{minAverageWeight, minAverageWeight * float64(mean), minAverageWeight * square, now}
}

func (a *movingAverage) add(now, sample time.Duration) {
	if now-a.decayedAt >= averageDecayInterval && a.weight >= minAverageWeight {
		*a = movingAverage{a.weight * averageDecay, a.sum * averageDecay, a.squareSum * averageDecay, now}
	}
	a.weight++
	a.sum += float64(sample)
	a.squareSum += float64(sample) * float64(sample)
}

// addDelay limits sample, so that one paused process does not distort the
// estimate of a delay for a long time.
func (a *movingAverage) addDelay(now, sample time.Duration) {
	if sample > delayOutlierFactor*time.Millisecond {
		sample = min(sample, delayOutlierFactor*max(a.value(), time.Millisecond))
	}
	a.add(now, max(sample, 0))
}

func (a *movingAverage) value() time.Duration { return time.Duration(a.sum / max(a.weight, 1)) }

func (a *movingAverage) deviation() time.Duration {
	mean := float64(a.value())
	return time.Duration(math.Sqrt(max(a.squareSum/max(a.weight, 1)-mean*mean, 0)))
}

// movingMedian follows the median of a delay by stochastic approximation. Only
// the side of a sample counts, so the length of a pause has no effect on it. The
// zero value is empty and reads 0.
type movingMedian struct {
	estimate    float64
	sampleCount int
}

// newMovingMedian continues from the value of another one.
func newMovingMedian(value time.Duration) movingMedian {
	if value == 0 {
		return movingMedian{}
	}
	return movingMedian{float64(value), minAverageWeight}
}

func (q *movingMedian) add(sample time.Duration) {
	step := max(settlingSamples/float64(q.sampleCount+settlingSamples), minMedianStep)
	switch value := float64(max(sample, time.Microsecond)); {
	case q.sampleCount == 0:
		q.estimate = value
	case value > q.estimate:
		q.estimate = min(q.estimate*(1+step/2), value)
	default:
		q.estimate = max(q.estimate/(1+step/2), value)
	}
	q.sampleCount++
}

func (q *movingMedian) value() time.Duration { return time.Duration(q.estimate) }

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
