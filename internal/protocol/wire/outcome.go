package wire

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// timingFieldCount is the number of fields of pb.StageTiming.
const timingFieldCount = 5

// AppendTiming appends the fields of timing in the order of their numbers. Every
// log node decodes every timing, and a packed list takes one allocation where
// nested messages take about ten.
func AppendTiming(packed []uint32, timing *pb.StageTiming) []uint32 {
	return append(packed, timing.BudgetUs, timing.QueueUs, timing.RunUs, timing.BatchSize, timing.Attempts)
}

// SetTiming returns packed with timing at index id, and zeros for each lower ID that has none.
// Like append, it leaves the elements of packed as they are.
func SetTiming(packed []uint32, id uint32, timing *pb.StageTiming) []uint32 {
	return appendHigherTimings(AppendTiming(resizeTimings(packed, id), timing), packed)
}

// resizeTimings returns count timings, to which the caller may append.
func resizeTimings(packed []uint32, count uint32) []uint32 {
	length := int(min(count, pb.MaxStageIDCount)) * timingFieldCount
	if length < len(packed) {
		return slices.Clip(packed[:length])
	}
	return append(packed, make([]uint32, length-len(packed))...)
}

// appendHigherTimings appends the timings of previous whose IDs are beyond packed.
func appendHigherTimings(packed, previous []uint32) []uint32 {
	return append(packed, previous[min(len(packed), len(previous)):]...)
}

// NewTimings returns an empty packed list with room for stageCount timings.
func NewTimings(stageCount int) []uint32 { return make([]uint32, 0, timingFieldCount*stageCount) }

// PackTimings returns the packed list of timings.
func PackTimings(timings []*pb.StageTiming) []uint32 {
	packed := NewTimings(len(timings))
	for _, timing := range timings {
		packed = AppendTiming(packed, timing)
	}
	return packed
}

// UnpackTimings reverses PackTimings into timings, as far as both reach, and
// returns the number that it filled.
func UnpackTimings(timings []pb.StageTiming, packed []uint32) int {
	timingCount := min(len(timings), len(packed)/timingFieldCount)
	for index := range timingCount {
		timing, fields := &timings[index], packed[index*timingFieldCount:]
		timing.BudgetUs, timing.QueueUs, timing.RunUs, timing.BatchSize, timing.Attempts = fields[0], fields[1], fields[2], fields[3], fields[4]
	}
	return timingCount
}

// PackOutcome returns the form of outcome that is logged and stored.
func PackOutcome(outcome *pb.Outcome) *PackedOutcome {
	return &PackedOutcome{
		Result: outcome.Result, ResultObject: outcome.ResultObject, Error: outcome.Error,
		CompletedLate: outcome.CompletedLate, Timings: PackTimings(outcome.Stages), StageOrder: outcome.StageOrder, PartCounts: outcome.PartCounts,
		BacklogUs: outcome.BacklogUs,
	}
}

// Encode returns the form of the outcome that a Reply carries.
func (p *PackedOutcome) Encode() []byte { return encodeMessage(p) }

// Unpack reverses PackOutcome.
func (p *PackedOutcome) Unpack() *pb.Outcome {
	timings := make([]pb.StageTiming, len(p.GetTimings())/timingFieldCount)
	outcome := &pb.Outcome{
		Result: p.GetResult(), ResultObject: p.GetResultObject(), Error: p.GetError(),
		CompletedLate: p.GetCompletedLate(), Stages: make([]*pb.StageTiming, len(timings)), StageOrder: p.GetStageOrder(),
		PartCounts: p.GetPartCounts(), BacklogUs: p.GetBacklogUs(),
	}
	for index := range UnpackTimings(timings, p.GetTimings()) {
		outcome.Stages[index] = &timings[index]
	}
	return outcome
}

// HasTiming reports whether a packed list of timings has a run of the stage with id.
func HasTiming(packed []uint32, id uint32) bool {
	attemptsIndex := int(id)*timingFieldCount + 4
	return attemptsIndex < len(packed) && packed[attemptsIndex] > 0
}

// SumStageMicroseconds returns the queue and run times in a packed list of timings.
func SumStageMicroseconds(packed []uint32) (sum int64) {
	for ; len(packed) >= timingFieldCount; packed = packed[timingFieldCount:] {
		sum += int64(packed[1]) + int64(packed[2])
	}
	return sum
}
