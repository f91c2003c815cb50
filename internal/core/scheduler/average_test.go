package scheduler

import (
	"math/rand/v2"
	"testing"
	"time"
)

func TestMovingQuantileSettlesAndIgnoresTheLengthOfAPause(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var quantile movingQuantile
	addSamples := func(count int, longest time.Duration) time.Duration {
		for range count {
			quantile.add(scaleDuration(longest, random.Float64()), 0.8)
		}
		return quantile.value()
	}
	quantile.add(50*ms, 0.8)
	if settled := addSamples(2000, ms); (settled - 800*time.Microsecond).Abs() > ms/10 {
		t.Errorf("the estimate is %v, expected about 800µs", settled)
	}
	if afterPause := addSamples(100, time.Minute); afterPause > 2*ms {
		t.Errorf("the estimate is %v after 100 paused samples, expected at most 2ms", afterPause)
	}
	if recovered := addSamples(700, ms); recovered > ms {
		t.Errorf("the estimate is %v after 700 further samples, expected at most 1ms", recovered)
	}
}
