package vireov1

import "google.golang.org/protobuf/encoding/protowire"

// PackedStagesKey is the metadata of an Exchange whose caller handles Outcome.PackedStages.
const PackedStagesKey = "vireo-accepts-packed-stages"

// stageTimingFieldCount is the number of fields of StageTiming.
const stageTimingFieldCount = 5

// DecodeStages returns Stages, or else the complete entries of PackedStages.
func (o *Outcome) DecodeStages() []*StageTiming {
	packed := o.GetPackedStages()
	if len(packed) == 0 {
		return o.GetStages()
	}
	valueCount := 0
	for _, next := range packed {
		valueCount += int(^next >> 7) // only the last byte of a varint is below 0x80
	}
	takeValue := func() uint32 {
		value, length := protowire.ConsumeVarint(packed)
		packed = packed[max(length, 0):]
		return uint32(value)
	}
	timings := make([]StageTiming, valueCount/stageTimingFieldCount)
	stages := make([]*StageTiming, len(timings))
	for index := range timings {
		timing := &timings[index]
		timing.BudgetUs, timing.QueueUs, timing.RunUs, timing.BatchSize, timing.Attempts = takeValue(), takeValue(), takeValue(), takeValue(), takeValue()
		stages[index] = timing
	}
	return stages
}

// WithStages returns the outcome without PackedStages. It does not modify o, which may be nil.
func (o *Outcome) WithStages() *Outcome {
	if len(o.GetPackedStages()) == 0 {
		return o
	}
	return &Outcome{
		Result: o.Result, Error: o.Error, CompletedLate: o.CompletedLate, Stages: o.DecodeStages(), StageOrder: o.StageOrder,
		ResultObject: o.ResultObject, PartCounts: o.PartCounts, BacklogUs: o.BacklogUs,
	}
}
