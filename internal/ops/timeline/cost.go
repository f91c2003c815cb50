package timeline

import (
	"math"

	"example.com/vireo/internal/core/predictor"
)

// sharedWork is the time that one interval's requests spent in batches of several at one stage.
// A request's timing has its batch's size and run time, but not the other documents, so the time is divided per interval.
type sharedWork struct {
	measuredUs float64
	// predictedUs is by stream.
	predictedUs []float64
}

// SetCostModel gives the predictions by which later completions share their batches.
func (r *Recorder) SetCostModel(model predictor.Snapshot) {
	r.model = model
}

func (r *Recorder) recordWork(completion *Completion) {
	r.sharedWork = grow(r.sharedWork, len(completion.Timings))
	for stage := range completion.Timings {
		timing, shared := &completion.Timings[stage], &r.sharedWork[stage]
		if timing.BatchSize <= 1 {
			r.chargeStream(completion.Stream, stage, uint64(timing.RunUs))
			continue
		}
		equalShareUs := float64(timing.RunUs) / float64(timing.BatchSize)
		predictedUs := equalShareUs
		if stage < r.model.StageCount() {
			itemCost := r.model.ItemCost(stage, completion.Stream, completion.SizeBytes, completion.Type)
			predictedUs = max((float64(itemCost)+float64(r.model.SetupCost(stage))/float64(timing.BatchSize))/1000, 1)
		}
		shared.measuredUs += equalShareUs
		shared.predictedUs = grow(shared.predictedUs, completion.Stream+1)
		shared.predictedUs[completion.Stream] += predictedUs
	}
}

// divideSharedWork charges the measured time in proportion to the streams' predicted work.
func (r *Recorder) divideSharedWork() {
	for stage := range r.sharedWork {
		shared, totalUs := &r.sharedWork[stage], 0.0
		for _, predictedUs := range shared.predictedUs {
			totalUs += predictedUs
		}
		for stream, predictedUs := range shared.predictedUs {
			if predictedUs > 0 {
				r.chargeStream(stream, stage, uint64(math.Round(shared.measuredUs*predictedUs/totalUs)))
			}
		}
		shared.measuredUs = 0
		clear(shared.predictedUs)
	}
}

func (r *Recorder) chargeStream(stream, stage int, workUs uint64) {
	r.getStream(stream).WorkUs += workUs
	totals := &r.totals[stream]
	totals.WorkUs = grow(totals.WorkUs, stage+1)
	totals.WorkUs[stage] += workUs
}
