package scheduler

import (
	"math"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPriceLimitFallsOnlyWhileASurgeCausesMisses(t *testing.T) {
	for _, test := range []struct {
		name                      string
		reservedRate, offeredRate float64
		missesPerThousand         int
		expectedLimit             float64
	}{
		{"surge with misses", 1000, 2000, 50, minPrice},
		{"surge with tolerated misses", 1000, 2000, 8, maxPrice},
		{"misses inside the reservations", 2000, 2000, 50, maxPrice},
		{"misses without reservations", 0, 2000, 50, maxPrice},
	} {
		var limit priceLimit
		for range 3 {
			limit.offerCount += int(test.offeredRate)
			limit.measureSurge(time.Second, test.reservedRate)
			limit.observeOutcomes(time.Second, 1000, test.missesPerThousand, 1)
		}
		require.InEpsilon(t, test.expectedLimit, saturatedPrice*math.Exp(limit.computeLogPrice()), 1e-6, test.name)
	}
}
