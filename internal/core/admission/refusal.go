package admission

import pb "example.com/vireo/api/vireov1"

// Refusal is the reason why a Gate has not admitted a request. Code is empty if it has.
type Refusal struct {
	Code string
	// Cause is set for pb.CodeOverloaded.
	Cause Cause
	// Stage is the name of the stage, for a Cause that has one.
	Stage string
}

// Cause is the limit that has refused a request as pb.CodeOverloaded.
type Cause string

// The causes, as clients read them.
const (
	CauseBacklog  Cause = "the request cannot finish inside its deadline behind the backlog"
	CauseQuota    Cause = "the stream is above its share of the workers, which are too few for all streams"
	CauseFailures Cause = "the stream's hanging or crashing documents have used up its share of the workers"
	CauseLateness Cause = "the stream's rate is limited because its accepted requests keep ending late"
	CauseMemory   Cause = "unfinished requests fill the log nodes' memory budget"
	CausePayloads Cause = "too many bytes of large payloads are unfinished"
	CausePlatform Cause = "the log nodes, dispatchers or their links are saturated"
)

func newOverloadRefusal(cause Cause) Refusal { return Refusal{Code: pb.CodeOverloaded, Cause: cause} }

func newStageRefusal(cause Cause, stage *pb.Stage) Refusal {
	return Refusal{Code: pb.CodeOverloaded, Cause: cause, Stage: stage.Name}
}

// DescribeCause returns the message of a refusal with a Cause.
func (r Refusal) DescribeCause() string {
	if r.Stage == "" {
		return string(r.Cause)
	}
	return string(r.Cause) + " at stage " + r.Stage
}
