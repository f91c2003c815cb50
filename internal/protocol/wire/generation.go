package wire

import (
	"fmt"
	"strconv"
	"strings"

	pb "example.com/vireo/api/vireov1"
)

// GetGeneration returns 1 for a submitted request, 2 for its first retry, and so on.
func (a *Accept) GetGeneration() uint32 { return uint32(len(a.GetOrigin().GetGenerations())) + 1 }

// GetFirstID returns the ID of generation 1, from which the idempotency keys of all generations derive.
func (a *Accept) GetFirstID() *pb.RequestID {
	if a.GetPart() != nil {
		return a.Part.FirstId
	}
	if earlier := a.GetOrigin().GetGenerations(); len(earlier) > 0 {
		return earlier[0].Id
	}
	return a.GetId()
}

// NewResumePoint takes input in the form of EncodeOutput.
func NewResumePoint(step uint32, input []byte) *Checkpoint {
	point := &Checkpoint{Step: step}
	point.SetInput(input)
	return point
}

// ParseWorkerVersion returns the version that AppendWorkerVersion has added to message, or "".
func ParseWorkerVersion(message string) string {
	// A quoted version cannot contain this, because its quotation marks are escaped.
	const opening = ` (worker version "`
	start := strings.LastIndex(message, opening)
	if start < 0 {
		return ""
	}
	version, _ := strconv.Unquote(strings.TrimSuffix(message[start+len(opening)-1:], ")")) // "" for other text
	return version
}

// GetRetryGeneration is GetGeneration for a retry, and 0 for a submitted request, which keeps its messages short.
func (a *Accept) GetRetryGeneration() uint32 {
	if a.GetOrigin() == nil {
		return 0
	}
	return a.GetGeneration()
}

// CheckRemainingRoute returns the reason to skip the retry of f if chain has removed a stage that it would run, or nil.
func (f *StoredFailure) CheckRemainingRoute(chain *pb.Chain) *pb.Error {
	for _, id := range f.RemainingRoute {
		if int(id) < len(chain.Stages) && chain.Stages[id].Inactive {
			return &pb.Error{Code: pb.CodeStageRemoved, Message: fmt.Sprintf(
				"the rest of its route has the removed stage %q; add that stage to the cluster file again", chain.Stages[id].Name)}
		}
	}
	return nil
}
