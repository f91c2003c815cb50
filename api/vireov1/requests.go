package vireov1

import "fmt"

// MaxClockDrift bounds the rate difference of two machines' monotonic clocks.
const MaxClockDrift = 2e-4

// AcceptsObjectsKey is the metadata of an Exchange whose caller handles Outcome.ResultObject.
const AcceptsObjectsKey = "vireo-accepts-objects"

// Format returns the ID as users see it: "CELL-TERM-SEQUENCE".
func (id *RequestID) Format() string {
	return fmt.Sprintf("%d-%d-%d", id.GetCell(), id.GetTerm(), id.GetSequence())
}

// IsSame reports whether id and other name one request.
func (id *RequestID) IsSame(other *RequestID) bool {
	return id.GetSequence() == other.GetSequence() && id.GetTerm() == other.GetTerm() && id.GetCell() == other.GetCell()
}

// IsSkipped reports whether the request did not enter the stage.
func (t *StageTiming) IsSkipped() bool { return t.GetAttempts() == 0 && t.GetBatchSize() == 0 }
