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

// RampUp makes every stream warm up at initialFactor times its rate, and then rise
// linearly to its full rate. The warm-up and the duration must not change afterwards.
func (w *Workload) RampUp(initialFactor float64) error {
	factors := make([]float64, int(math.Ceil(float64(w.End())/float64(seriesStep))))
	for index := range factors {
		progress := float64(time.Duration(index)*seriesStep-w.Warmup()) / (rampShare * float64(w.Duration()))
		factors[index] = initialFactor + (1-initialFactor)*min(1, max(0, progress))
	}
	for index := range w.Streams {
		stream := &w.Streams[index]
		if stream.RateSeries != nil {
			return fmt.Errorf("stream %q already has a rate_series", stream.Name)
		}
		stream.RateSeries = &RateSeries{StepSeconds: seriesStep.Seconds(), Factors: factors}
	}
	return nil
}

// DivideRates returns a copy with one of every divisor requests of each stream, which is what one of divisor partitions gets.
func (w *Workload) DivideRates(divisor int) *Workload {
	divided := w.Clone()
	for index := range divided.Streams {
		stream := &divided.Streams[index]
		stream.Rate /= float64(divisor)
		if stream.Recorded == nil {
			continue
		}
		kept := make([]RecordedRequest, 0, len(stream.Recorded)/divisor+1)
		for position := 0; position < len(stream.Recorded); position += divisor {
			kept = append(kept, stream.Recorded[position])
		}
		stream.Recorded = kept
	}
	return divided
}
