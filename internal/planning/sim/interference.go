package sim

import (
	"math"
	"math/rand/v2"
	"time"
)

const (
	// The shortest pause is 1/pauseRange of Platform.MaxPause.
	pauseRange = 10
	// congestionDuration is the length of one period of longer delays.
	congestionDuration = 3 * time.Second
)

// scheduleInterference arranges what other tenants of a machine do to a cluster:
// pauses of a log node or a dispatcher, and periods of congestion. Each is a Poisson process.
func (c *cluster) scheduleInterference(random *rand.Rand) {
	platform := &c.config.Platform
	scheduleRandomly := func(action func()) {
		drawGap := func() time.Duration {
			return time.Duration(random.ExpFloat64() * float64(platform.InterferenceInterval))
		}
		for at := drawGap(); at < c.workload.End(); at += drawGap() {
			c.schedule(at, action)
		}
	}
	if platform.MaxPause > 0 {
		scheduleRandomly(func() {
			paused := c.nodes[random.IntN(len(c.nodes))]
			paused.stoppedUntil = max(paused.stoppedUntil, c.now+time.Duration(float64(platform.MaxPause)/math.Pow(pauseRange, random.Float64())))
		})
	}
	if platform.Congestion > 0 {
		scheduleRandomly(func() { c.congestion = congestion{until: c.now + congestionDuration, factor: 1 + platform.Congestion} })
	}
}

// congestion multiplies every delay by factor for a time.
type congestion struct {
	until  time.Duration
	factor float64
}
