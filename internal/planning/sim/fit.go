package sim

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"
	"gonum.org/v1/gonum/stat"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/workload"
)

const (
	// minFitSamples is the fewest that have a 99th percentile.
	minFitSamples = 100
	// A leader is the best of three members, which is leaderDeviations standard deviations below the mean.
	// The other host then has about hostShare of a round trip.
	leaderDeviations, hostShare = 0.85, 0.55
	// The jitter and the slow share are chosen from fitStepCount multiples of these steps.
	jitterStep, slowShareStep, fitStepCount = 0.05, 0.02, 21
)

// logQuantiles holds the logarithms of a delay's p10, p50, p90 and p99, in microseconds.
type logQuantiles [4]float64

const medianIndex = 1

func convertQuantiles(measured *pb.DelayQuantiles) (converted logQuantiles) {
	for index, microseconds := range []uint32{measured.P10Us, measured.P50Us, measured.P90Us, measured.P99Us} {
		converted[index] = math.Log(float64(max(microseconds, 1)))
	}
	return converted
}

// FitPlatform returns the platform whose delays are nearest to those that the leaders of cells have measured.
func FitPlatform(cells []*pb.CellStatus) (Platform, error) {
	var roundTrip logQuantiles
	var commitMedians, hostVariances []float64
	linkCount := 0
	for _, cell := range cells {
		var medians []float64
		for _, measured := range cell.RoundTrips {
			if measured.Samples >= minFitSamples {
				converted := convertQuantiles(measured)
				floats.Add(roundTrip[:], converted[:])
				medians = append(medians, converted[medianIndex])
			}
		}
		linkCount += len(medians)
		if len(medians) > 1 {
			hostVariances = append(hostVariances, stat.Variance(medians, nil))
		}
		if cell.CommitDelay.GetSamples() >= minFitSamples {
			commitMedians = append(commitMedians, convertQuantiles(cell.CommitDelay)[medianIndex])
		}
	}
	platform := NewLocalPlatform()
	if linkCount == 0 || len(commitMedians) == 0 {
		return platform, fmt.Errorf("no leader has measured %d commits and round trips", minFitSamples)
	}
	floats.Scale(1/float64(linkCount), roundTrip[:])
	if len(hostVariances) > 0 {
		platform.HostSpread = roundToPercent(math.Sqrt(stat.Mean(hostVariances, nil)) / hostShare)
	}
	leaderRoundTripUs := platform.fitShape(roundTrip)
	roundTripUs := 2 * leaderRoundTripUs / (1 + math.Exp(-leaderDeviations*platform.HostSpread))
	commitUs := math.Exp(stat.Mean(commitMedians, nil)) + roundTripUs - leaderRoundTripUs
	platform.RoundTrip, platform.Commit = time.Duration(roundTripUs)*time.Microsecond, time.Duration(commitUs)*time.Microsecond
	return platform, platform.Validate()
}

func roundToPercent(value float64) float64 { return math.Round(100*value) / 100 }

// fitShape sets Jitter and SlowShare, and returns the nominal round trip with which they give measured.
func (p *Platform) fitShape(measured logQuantiles) (roundTripUs float64) {
	medianUs := math.Exp(measured[medianIndex])
	candidate, leastError := Platform{RoundTrip: time.Duration(medianUs) * time.Microsecond}, math.Inf(1)
	// A minute has only a few dozen slow periods per machine, so the upper quantiles are the less exact.
	weights := []float64{25, 25, 4, 1}
	for index := range fitStepCount * fitStepCount {
		candidate.Jitter = roundToPercent(jitterStep * float64(index%fitStepCount))
		candidate.SlowShare = roundToPercent(slowShareStep * float64(index/fitStepCount))
		modelled := candidate.sampleRoundTrips()
		residuals := floats.SubTo(make([]float64, len(measured)), measured[:], modelled[:])
		logScale, squaredError := stat.MeanVariance(residuals, weights)
		if squaredError < leastError {
			leastError, roundTripUs = squaredError, medianUs*math.Exp(logScale)
			p.Jitter, p.SlowShare = candidate.Jitter, candidate.SlowShare
		}
	}
	return roundTripUs
}

// sampleRoundTrips returns the quantiles between two machines.
func (p Platform) sampleRoundTrips() (quantiles logQuantiles) {
	const sampleCount = 4000
	config, virtual := Config{Workload: &workload.Workload{}, Platform: p}, new(clock)
	oneWay := link{
		delay:  delay{p.RoundTrip / 2, p.FixedShare, p.Jitter, rand.New(rand.NewPCG(0, 0)), virtual},
		sender: config.newContention(roleLog, 0), receivers: []*contention{config.newContention(roleDispatcher, 0)},
	}
	samples := make([]time.Duration, sampleCount)
	for index := range samples {
		virtual.now += time.Second
		samples[index] = oneWay.addContention(oneWay.draw() + oneWay.draw())
	}
	slices.Sort(samples)
	for index, probability := range []float64{0.1, 0.5, 0.9, 0.99} {
		quantiles[index] = math.Log(1e6 * samples[int(probability*sampleCount)].Seconds())
	}
	return quantiles
}
