package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestMovingMedianSettlesAndIgnoresTheLengthOfAPause(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var median movingMedian
	addSamples := func(count int, longest time.Duration) time.Duration {
		for range count {
			median.add(scaleDuration(longest, random.Float64()))
		}
		return median.value()
	}
	median.add(50 * ms)
	if settled := addSamples(2000, ms); (settled - 500*time.Microsecond).Abs() > ms/10 {
		t.Errorf("the estimate is %v, expected about 500µs", settled)
	}
	if afterPause := addSamples(100, time.Minute); afterPause > 2*ms {
		t.Errorf("the estimate is %v after 100 paused samples, expected at most 2ms", afterPause)
	}
	if recovered := addSamples(700, ms); recovered > ms {
		t.Errorf("the estimate is %v after 700 further samples, expected at most 1ms", recovered)
	}
}
