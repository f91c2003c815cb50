package workload

import (
	"math"
	"slices"
)

const (
	// These keep large payloads within what a cell's log and memory can carry.
	maxVariedBytesPerSecond  = 64 << 20
	maxVariedUnfinishedBytes = 128 << 20
)

// addRoutes gives the streams up to four routes. The largest stream keeps the whole chain, so every stage has traffic.
func (g generator) addRoutes(w *Workload) {
	routes := make([][]string, 2+g.IntN(3))
	for index := range routes[1:] {
		routes[index] = slices.DeleteFunc(w.listStageNames(), func(string) bool { return g.isDrawn(0.5) })
	}
	for index := 1; index < len(w.Streams); index++ {
		w.Streams[index].Route = routes[g.IntN(len(routes))]
	}
}

// drawSelector selects among all documents, those of one type, or those of one of the largest streams.
func (g generator) drawSelector(w *Workload, probability float64) Selector {
	selector := Selector{Probability: probability}
	switch g.IntN(3) {
	case 0:
		selector.Types = []string{"pdf"}
	case 1:
		selector.Streams = []string{w.Streams[g.IntN(min(len(w.Streams), 4))].Name}
	}
	return selector
}

// addSkip sends some documents past one stage.
func (g generator) addSkip(w *Workload) {
	if len(w.Stages) < 3 {
		return
	}
	skipped := 1 + g.IntN(len(w.Stages)-2)
	w.Stages[skipped-1].Skips = []Skip{{Selector: g.drawSelector(w, min(g.drawUniform(0.3, 1.3), 1)), SkipTo: w.Stages[skipped+1].Name}}
}

// addCostMode makes some documents far more costly at one stage, and extends the deadlines by that time.
func (g generator) addCostMode(w *Workload) {
	cost := &w.Stages[g.IntN(len(w.Stages))].Cost
	mode := CostMode{Selector: g.drawSelector(w, g.drawUniform(0.05, 0.4)), Factor: g.drawLogUniform(5, 200)}
	// The costly mode takes costlyFactor times the former item time.
	const costlyFactor = 2
	cost.ItemMs, cost.SizeMs, cost.Modes = cost.ItemMs*costlyFactor/mode.Factor, cost.SizeMs*costlyFactor/mode.Factor, []CostMode{mode}
	for index := range w.Streams {
		w.Streams[index].DeadlineMs = math.Ceil(w.Streams[index].DeadlineMs * (1 + (costlyFactor-1)/math.Sqrt(float64(len(w.Stages)))))
	}
}

func (g generator) enlargePayloads(w *Workload, longestSeconds float64) {
	limit := min(maxVariedBytesPerSecond, maxVariedUnfinishedBytes/longestSeconds) / w.ComputeTotalRate()
	w.PayloadBytes = max(int(min(g.drawLogUniform(16<<10, 256<<10), limit)), w.PayloadBytes)
}

// addSilentStream adds a reservation with a long deadline that is never used.
func (g generator) addSilentStream(w *Workload) {
	stream := g.drawStream(len(w.Streams))
	stream.Rate, stream.DeadlineMs = w.ComputeTotalRate()*g.drawLogUniform(0.01, 1), math.Ceil(g.drawLogUniform(60e3, 3600e3))
	stream.Burst, stream.RateSeries = nil, &RateSeries{StepSeconds: w.End().Seconds(), Factors: []float64{0}}
	w.Streams = append(w.Streams, stream)
}
