package wire

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// timingFieldCount is the number of fields of pb.StageTiming.
const timingFieldCount = 5

// PackTimings lists the fields of each timing in the order of their numbers.
// Every log node decodes every timing, and a packed list takes one allocation
// where nested messages take about ten.
func PackTimings(timings []*pb.StageTiming) []uint32 {
	packed := make([]uint32, 0, timingFieldCount*len(timings))
	for _, timing := range timings {
		packed = append(packed, timing.BudgetUs, timing.QueueUs, timing.RunUs, timing.BatchSize, timing.Attempts)
	}
	return packed
}

// UnpackTimings reverses PackTimings. It ignores an incomplete last timing.
func UnpackTimings(packed []uint32) (timings []*pb.StageTiming) {
	for fields := range slices.Chunk(packed[:len(packed)-len(packed)%timingFieldCount], timingFieldCount) {
		timings = append(timings, &pb.StageTiming{BudgetUs: fields[0], QueueUs: fields[1], RunUs: fields[2], BatchSize: fields[3], Attempts: fields[4]})
	}
	return timings
}

// PackOutcome returns the form of outcome that is logged and stored.
func PackOutcome(outcome *pb.Outcome) *PackedOutcome {
	return &PackedOutcome{Result: outcome.Result, Error: outcome.Error, CompletedLate: outcome.CompletedLate, Timings: PackTimings(outcome.Stages)}
}

// Unpack reverses PackOutcome.
func (p *PackedOutcome) Unpack() *pb.Outcome {
	return &pb.Outcome{Result: p.GetResult(), Error: p.GetError(), CompletedLate: p.GetCompletedLate(), Stages: UnpackTimings(p.GetTimings())}
}
