package autoscale

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDemandIsTheLargestRatioOfDueWorkToTimeLeft(t *testing.T) {
	hourClass := FindClass(time.Hour)
	newDue := func(work, timeLeft time.Duration) DueWork {
		return DueWork{Class: hourClass, TimeLeft: timeLeft, Count: 1000, Work: work}
	}
	for _, test := range []struct {
		name           string
		due            []DueWork
		arrivalRate    float64
		expectedDemand float64
	}{
		{"no work", nil, 0, 0},
		{"the earlier due time decides", []DueWork{newDue(time.Hour, time.Hour), newDue(time.Hour, 10*time.Minute)}, 0, 6},
		{"the later due time includes earlier work", []DueWork{newDue(5*time.Hour, time.Hour), newDue(time.Hour, 30*time.Minute)}, 0, 6},
		{"overdue work", []DueWork{newDue(5*time.Minute, -time.Hour)}, 0, 10},
		{"two long items", []DueWork{{Class: hourClass, Count: 2, Work: time.Hour}}, 0, 2},
		{"arrivals that are due after the backlog", []DueWork{newDue(time.Hour, 10*time.Minute)}, 4, 6},
		{"arrivals that are due before the backlog", []DueWork{newDue(1000*time.Hour, 100*time.Hour)}, 4, 14},
		{"arrivals alone", nil, 4, 4},
	} {
		var meter backlogMeter
		meter.recentRates[hourClass], meter.sustainedRates[hourClass] = test.arrivalRate, test.arrivalRate
		require.InDelta(t, test.expectedDemand, meter.computeDemand(test.due), 0.05, test.name)
	}
}

// 40,000 requests of 40 ms with a deadline of 8 h arrive in 20 s, beside tight requests that keep one worker busy.
func TestLooseBurstDoesNotRaiseTheEstimate(t *testing.T) {
	estimator, sample := NewEstimator(1), Sample{IsWarm: true, WorkerCount: 2, MeanDeadline: time.Second}
	class, backlog := FindClass(8*time.Hour), time.Duration(0)
	for interval := range 3 * demandIntervals {
		sample.RequestCount += 3
		sample.Work += demandInterval
		if interval >= demandIntervals && backlog < 1600*time.Second {
			const work = 8 * time.Second
			backlog += work
			sample.Work += work
			sample.LooseWork[class] += work
			sample.Due = []DueWork{{Class: class, TimeLeft: 7 * time.Hour, Count: backlog.Seconds() * 25, Work: backlog}}
		}
		estimator.Update(demandInterval, []Sample{sample}, time.Second)
		if backlog > 0 {
			require.Equal(t, 2, estimator.EstimateReplicas(0))
		}
	}
}

func TestSteadyLooseArrivalsAreExpectedAndSurviveARestore(t *testing.T) {
	estimator, sample := NewEstimator(1), Sample{IsWarm: true, WorkerCount: 10, MeanDeadline: time.Minute}
	runFor := func(estimator *Estimator, duration time.Duration, rate time.Duration) int {
		for range duration / demandInterval {
			sample.Work += rate * demandInterval
			sample.LooseWork[FindClass(5*time.Minute)] += rate * demandInterval
			estimator.Update(demandInterval, []Sample{sample}, time.Minute)
		}
		return estimator.EstimateReplicas(0)
	}
	require.Equal(t, 12, runFor(estimator, 15*time.Minute, 10))
	successor := NewEstimator(1)
	successor.RestoreState(0, new(estimator.GetState(0)))
	require.Equal(t, 12, runFor(successor, demandInterval, 10))
	require.Equal(t, 12, runFor(successor, time.Minute, 10))
	require.Equal(t, 1, runFor(successor, time.Minute, 0))
}
