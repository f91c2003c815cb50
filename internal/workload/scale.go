package workload

import (
	"fmt"
	"math"
	"time"
)

const (
	// seriesStep is the resolution of a generated rate series.
	seriesStep = 100 * time.Millisecond
	// rampShare of the measured interval is the ramp; the rest is at full load.
	rampShare = 0.85
)

// ScaleRate multiplies a stream's rate by a function of the time since the start
// of warm-up. The warm-up and the duration must not change afterwards.
func (w *Workload) ScaleRate(streamIndex int, computeFactor func(time.Duration) float64) error {
	stream := &w.Streams[streamIndex]
	if stream.RateSeries != nil {
		return fmt.Errorf("stream %q already has a rate_series", stream.Name)
	}
	factors := make([]float64, int(math.Ceil(float64(w.End())/float64(seriesStep))))
	for index := range factors {
		factors[index] = computeFactor(time.Duration(index) * seriesStep)
	}
	stream.RateSeries = &RateSeries{StepSeconds: seriesStep.Seconds(), Factors: factors}
	return nil
}

// RampUp makes every stream warm up at initialFactor times its rate, and then
// rise linearly to its full rate.
func (w *Workload) RampUp(initialFactor float64) error {
	for index := range w.Streams {
		err := w.ScaleRate(index, func(at time.Duration) float64 {
			progress := float64(at-w.Warmup()) / (rampShare * float64(w.Duration()))
			return initialFactor + (1-initialFactor)*min(1, max(0, progress))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
