package autoscale

import (
	"math"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"gonum.org/v1/gonum/stat/distuv"
)

func TestOnlyASteadyRiseCountsAsGrowth(t *testing.T) {
	for _, test := range []struct {
		name string
		// computeDemand returns the demand of ageSeconds ago.
		computeDemand  func(ageSeconds float64) float64
		expectedGrowth float64
	}{
		{"constant", func(float64) float64 { return 100 }, 0},
		{"rise of 2 per second", func(age float64) float64 { return 114 - 2*age }, 0.02},
		{"fall", func(age float64) float64 { return 100 + 2*age }, 0},
		{"step", func(age float64) float64 { return 200 - 100*min(math.Floor(age/14), 1) }, 0},
		{"bursts of rising height", func(age float64) float64 { return 100 + (300-10*age)*max(2-math.Mod(age, 10), 0) }, 0},
	} {
		var meter demandMeter
		for index := range meter.history {
			meter.history[index] = test.computeDemand(float64(index) * demandInterval.Seconds())
		}
		require.InDelta(t, test.expectedGrowth, meter.estimateGrowth(), 0.001, test.name)
	}
}

// Eleven replicas hold this load: 125 requests/s of 80 ms each, with a deadline of 2 s.
func TestRandomArrivalsAreNoBurst(t *testing.T) {
	random, estimator := rand.New(rand.NewPCG(1, 2)), NewEstimator(1)
	sample := Sample{IsWarm: true, MeanDeadline: 2 * time.Second}
	estimateAfter := func(rate float64, intervalCount int) int {
		for range intervalCount {
			count := distuv.Poisson{Lambda: rate * demandInterval.Seconds(), Src: random}.Rand()
			sample.RequestCount += uint64(count)
			sample.Work += time.Duration(count) * 80 * time.Millisecond
			estimator.Update(demandInterval, []Sample{sample}, time.Second)
		}
		return estimator.EstimateReplicas(0)
	}
	var sum int
	for range 10 {
		sum += estimateAfter(125, 2*demandIntervals)
	}
	require.InDelta(t, 12, float64(sum)/10, 0.7)
	estimateAfter(250, 50)
	require.GreaterOrEqual(t, estimateAfter(125, trendIntervals), 20, "a burst of 5 s is held")
}

func TestRefusedAndLateWorkRaiseTheEstimateOfTheirStageOnly(t *testing.T) {
	estimator, samples := NewEstimator(3), make([]Sample, 3)
	listEstimatesAfter := func(refusedWork, lateWork time.Duration) []int {
		for range 2 * demandIntervals {
			for index := range samples {
				samples[index].IsWarm, samples[index].WorkerCount, samples[index].MeanDeadline = true, 2, 5*time.Second
				samples[index].RequestCount++
				samples[index].Work += 13 * demandInterval / 10
			}
			samples[1].RefusedWork += refusedWork
			samples[2].LateWork = lateWork
			estimator.Update(demandInterval, samples, time.Second)
		}
		return []int{estimator.EstimateReplicas(0), estimator.EstimateReplicas(1), estimator.EstimateReplicas(2)}
	}
	require.Equal(t, []int{2, 3, 3}, listEstimatesAfter(demandInterval, 400*time.Millisecond))
	require.Equal(t, []int{2, 2, 2}, listEstimatesAfter(0, 0))
}

// newColdStageEstimator returns a function that runs one batch on the only worker, at 2 requests/s, and returns the desired replicas.
func newColdStageEstimator() func(runTime time.Duration) int {
	estimator, sample := NewEstimator(1), Sample{WorkerCount: 1, MeanDeadline: time.Minute}
	return func(runTime time.Duration) int {
		const interval = 500 * time.Millisecond
		for elapsed := interval; elapsed <= runTime; elapsed += interval {
			if sample.RequestCount++; elapsed == runTime {
				sample.BatchCount, sample.ItemCount, sample.BusyTime = sample.BatchCount+1, sample.ItemCount+1, sample.BusyTime+runTime
			}
			estimator.Update(interval, []Sample{sample}, time.Minute)
		}
		return estimator.EstimateReplicas(0)
	}
}

func TestColdStageIsSizedByItsRunTimesWithoutTheFirstBatch(t *testing.T) {
	estimateAfterBatch := newColdStageEstimator()
	require.Equal(t, 1, estimateAfterBatch(30*time.Second), "the first batch loads a model")
	require.Equal(t, 4, estimateAfterBatch(1500*time.Millisecond), "two requests per second keep three workers busy")
	require.Equal(t, 4, estimateAfterBatch(10*time.Second), "one slow batch changes nothing")
}

func TestColdStageForgetsAnEarlySmallDocument(t *testing.T) {
	estimateAfterBatch := newColdStageEstimator()
	require.Equal(t, 1, estimateAfterBatch(500*time.Millisecond))
	estimateAfterBatch(3 * time.Second)
	require.Equal(t, 5, estimateAfterBatch(3*time.Second))
}

// One worker runs a request of 2 s while three more are refused.
func TestColdStageCountsRefusedRequests(t *testing.T) {
	const runTime = 2 * time.Second
	estimator, sample := NewEstimator(1), Sample{WorkerCount: 1, MeanDeadline: time.Minute}
	for range 10 {
		sample.RequestCount, sample.RefusedCount = sample.RequestCount+1, sample.RefusedCount+3
		sample.BatchCount, sample.ItemCount, sample.BusyTime = sample.BatchCount+1, sample.ItemCount+1, sample.BusyTime+runTime
		estimator.Update(runTime, []Sample{sample}, time.Minute)
	}
	require.Equal(t, 5, estimator.EstimateReplicas(0))
}

func TestOutageKeepsTheEstimate(t *testing.T) {
	for _, isLoose := range []bool{false, true} {
		estimator, sample := NewEstimator(1), Sample{IsWarm: true, WorkerCount: 30, MeanDeadline: 2 * time.Second}
		estimateAfter := func(acceptedCount, refusedCount time.Duration) int {
			for range 4 * demandIntervals {
				sample.RequestCount += uint64(acceptedCount)
				sample.Work += acceptedCount * demandInterval
				if isLoose {
					sample.LooseWork[0] += acceptedCount * demandInterval
					sample.RefusedLooseWork[0] += refusedCount * demandInterval
				} else {
					sample.RefusedWork += refusedCount * demandInterval
				}
				estimator.Update(demandInterval, []Sample{sample}, time.Second)
			}
			return estimator.EstimateReplicas(0)
		}
		expected := estimateAfter(20, 0)
		sample.WorkerCount = 0
		require.Equal(t, expected, estimateAfter(0, 20), "isLoose: %v", isLoose)
		require.Equal(t, expected, estimateAfter(0, 200), "retries add nothing; isLoose: %v", isLoose)
		require.Equal(t, 1, estimateAfter(0, 0), "isLoose: %v", isLoose)
	}
}

// The model takes most of a run time of 1 s for setup, and predicts 0.2 s for an item of a full batch.
func TestBatchesOfOneItemAreSizedByTheirRunTime(t *testing.T) {
	estimator, sample := NewEstimator(1), Sample{IsWarm: true, CanBatch: true, WorkerCount: 20, MeanDeadline: 10 * time.Second}
	estimateAfter := func(batchSize uint64) int {
		for range 2 * demandIntervals {
			sample.RequestCount++
			sample.Work += 200 * time.Millisecond
			if sample.RequestCount%batchSize == 0 {
				sample.BatchCount, sample.ItemCount, sample.BusyTime = sample.BatchCount+1, sample.ItemCount+batchSize, sample.BusyTime+time.Second
			}
			estimator.Update(demandInterval, []Sample{sample}, time.Second)
		}
		return estimator.EstimateReplicas(0)
	}
	require.Equal(t, 12, estimateAfter(1), "ten workers are busy")
	require.Equal(t, 3, estimateAfter(2), "the model has measured the setup")
}

func TestBackgroundWorkDoesNotCountOnTheReadyWorkers(t *testing.T) {
	estimate := func(work time.Duration, readyWorkers float64) int {
		estimator := NewEstimator(1)
		for range 2 {
			due := []DueWork{{Class: 3, TimeLeft: 100 * time.Second, Count: 1000, Work: work}}
			estimator.Update(demandInterval, []Sample{{IsWarm: true, WorkerCount: 4, Due: due, HasBackgroundWork: true, ReadyWorkers: readyWorkers}}, time.Second)
		}
		return estimator.EstimateReplicas(0)
	}
	require.Equal(t, 3, estimate(250*time.Second, 0))
	require.Equal(t, 5, estimate(250*time.Second, 2))
	require.Equal(t, 1, estimate(10*time.Second, 2), "little work finds gaps")
}
