package vireov1

import (
	"slices"
	"strconv"
	"time"
)

// MaxClockDrift bounds the rate difference of two machines' monotonic clocks.
const MaxClockDrift = 2e-4

// MaxElapsed limits Call.ElapsedUs, and is its value in a resend that does not know the time of its first attempt.
const MaxElapsed = 365 * 24 * time.Hour

// AcceptsObjectsKey is the metadata of an Exchange whose caller handles Outcome.ResultObject.
const AcceptsObjectsKey = "vireo-accepts-objects"

// JudgesLatenessKey is the metadata of an Exchange whose caller ignores Reply.Late. Its outcomes then share messages.
const JudgesLatenessKey = "vireo-judges-lateness"

// ExchangeIDKey is the metadata that names an Exchange for WatchRefusals.
const ExchangeIDKey = "vireo-exchange-id"

// Format returns the ID as users see it: "CELL-TERM-SEQUENCE".
func (id *RequestID) Format() string { return string(id.AppendFormat(make([]byte, 0, 64))) }

// AppendFormat appends the result of Format to buffer.
func (id *RequestID) AppendFormat(buffer []byte) []byte {
	buffer = append(strconv.AppendUint(buffer, uint64(id.GetCell()), 10), '-')
	buffer = append(strconv.AppendUint(buffer, id.GetTerm(), 10), '-')
	return strconv.AppendUint(buffer, id.GetSequence(), 10)
}

// IsSame reports whether id and other name one request.
func (id *RequestID) IsSame(other *RequestID) bool {
	return id.GetSequence() == other.GetSequence() && id.GetTerm() == other.GetTerm() && id.GetCell() == other.GetCell()
}

// ListEnteredStages returns the indexes in timings of the stages that a request entered, in
// that order. The arguments are the Stages and StageOrder of its outcome.
func ListEnteredStages(timings []*StageTiming, stageOrder []uint32) []int {
	indexes := make([]int, 0, len(timings))
	for index, timing := range timings {
		if !timing.IsSkipped() {
			indexes = append(indexes, index)
		}
	}
	slices.SortStableFunc(indexes, func(a, b int) int { return slices.Index(stageOrder, uint32(a)) - slices.Index(stageOrder, uint32(b)) })
	return indexes
}

// IsSkipped reports whether the request did not enter the stage.
func (t *StageTiming) IsSkipped() bool { return t.GetAttempts() == 0 && t.GetBatchSize() == 0 }
