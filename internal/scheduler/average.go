package scheduler

import "time"

// averageWindow is the number of samples that a movingAverage remembers.
const averageWindow = 1024

const delayOutlierFactor = 8

// movingAverage is a plain mean of the first averageWindow samples and an
// exponentially weighted one afterwards. The zero value is empty and reads 0.
type movingAverage struct {
	mean  float64
	count int
}

func (a *movingAverage) add(sample time.Duration) {
	if a.count < averageWindow {
		a.count++
		a.mean += (float64(sample) - a.mean) / float64(a.count)
		return
	}
	a.mean += (float64(sample) - a.mean) * (1.0 / averageWindow)
}

// addDelay limits sample to a multiple of the mean, so that one paused process
// does not distort the estimate of a delay for a long time.
func (a *movingAverage) addDelay(sample time.Duration) {
	a.add(min(max(sample, 0), delayOutlierFactor*max(a.value(), time.Millisecond)))
}

func (a *movingAverage) value() time.Duration { return time.Duration(a.mean) }

func scaleDuration(duration time.Duration, factor float64) time.Duration {
	return time.Duration(float64(duration) * factor)
}
