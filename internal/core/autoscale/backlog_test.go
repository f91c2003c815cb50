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

// Tight requests keep 10 workers busy, or 20 for 5 s in every 20 s.
func TestLooseWorkAddsOnlyToTheSustainedTightDemand(t *testing.T) {
	estimate := func(looseWorkers, burstWorkers time.Duration, intervalCount int, isBackground bool) int {
		estimator, sample := NewEstimator(1), Sample{IsWarm: true, WorkerCount: 10, MeanDeadline: time.Second, HasBackgroundWork: isBackground}
		estimator.Update(demandInterval, []Sample{sample}, time.Second)
		sample.Due = []DueWork{{Class: FindClass(time.Hour), TimeLeft: time.Hour, Count: 1e6, Work: looseWorkers * time.Hour}}
		for interval := range intervalCount {
			workers := time.Duration(10)
			if interval%200 < 50 {
				workers = burstWorkers
			}
			sample.Work += workers * demandInterval
			sample.RequestCount += 1000
			estimator.Update(demandInterval, []Sample{sample}, time.Second)
		}
		return estimator.EstimateReplicas(0)
	}
	const longCount, shortCount = 3 * demandIntervals, trendIntervals - 1
	require.Equal(t, estimate(0, 10, longCount, false)+4, estimate(4, 10, longCount, false), "steady tight work leaves no capacity")
	require.Equal(t, estimate(0, 20, longCount, false), estimate(4, 20, longCount, false), "the loose work fits between the bursts")
	require.InDelta(t, estimate(0, 20, longCount, false)+7, estimate(12, 20, longCount, false), 1, "the busiest window has 15 workers")
	require.Equal(t, estimate(0, 20, shortCount, false)+4, estimate(4, 20, shortCount, false), "a new estimator knows no sustained demand")
	require.Equal(t, estimate(0, 20, longCount, false)+4, estimate(4, 20, longCount, true), "background work needs workers of its own")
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
