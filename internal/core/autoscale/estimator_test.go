package autoscale

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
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
