package scheduler

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// A Policy decides queue order and batch content. It is immutable.
type Policy interface {
	// AssignPools returns, for each stream of chain, the worker pool that serves
	// it. Pools are numbered from 0, without gaps.
	AssignPools(chain *pb.Chain) []int
	// NewQueue returns the queue of one pool of one stage.
	NewQueue(pool *Pool) Queue
	// GetTuning returns the gains of the Planner, which are 0 for a policy that ignores its budgets.
	GetTuning() Tuning
}

// A Queue holds the requests that wait for one pool.
type Queue interface {
	// Push adds request and returns the end of its stage budget.
	Push(now time.Duration, request *Request) (stageDeadline time.Duration)
	// FillBatch moves the next batch into the empty builder. A queue that holds
	// its requests back adds none and returns the time, after now, at which to
	// ask again; it is also asked again after every Push and for every other
	// worker that becomes ready. It is not called on an empty queue.
	FillBatch(now time.Duration, builder *BatchBuilder) (retryAt time.Duration)
	// TakeAll removes and returns every request.
	TakeAll() []*Request
	// DeleteFunc removes the requests that match. It calls matches once for each request.
	DeleteFunc(matches func(*Request) bool)
	Len() int
	// SumLateWork returns the cost of the requests that are past their stage
	// budget, and the part of it that runs only after requests that can be on time.
	SumLateWork(now time.Duration) (late, shed time.Duration)
}

// PolicyParser returns the policy that a Chain.Policy names: "NAME" or "NAME:key=value,...".
type PolicyParser func(specification string) (Policy, error)

// IsDeadlinePolicy reports whether specification selects the default policy.
func IsDeadlinePolicy(specification string) bool {
	name, _, _ := strings.Cut(specification, ":")
	return name == "" || name == pb.DefaultPolicy
}

// ParsePolicy is the PolicyParser that knows only the deadline policy.
func ParsePolicy(specification string) (Policy, error) {
	return BuildPolicy(specification, func(name string, parameters PolicyParameters) (Policy, error) {
		if !IsDeadlinePolicy(name) {
			return nil, fmt.Errorf("unknown policy %q: expected %s", name, pb.DefaultPolicy)
		}
		return newDeadlinePolicy(parameters), nil
	})
}

// BuildPolicy splits specification for build, and refuses the parameters that build does not take.
func BuildPolicy(specification string, build func(name string, parameters PolicyParameters) (Policy, error)) (Policy, error) {
	name, parameterList, _ := strings.Cut(specification, ":")
	parameters, err := parseParameters(parameterList)
	if err != nil {
		return nil, fmt.Errorf("policy %q: %w", specification, err)
	}
	policy, err := build(name, parameters)
	if err == nil && len(parameters) > 0 {
		return nil, fmt.Errorf("policy %q has no parameter %q", name, slices.Sorted(maps.Keys(parameters))[0])
	}
	return policy, err
}

func applyDefaultPolicy(policy Policy) Policy {
	if policy == nil {
		return newDeadlinePolicy(nil)
	}
	return policy
}

// PolicyParameters holds the parameters that no policy has taken yet.
type PolicyParameters map[string]float64

func parseParameters(list string) (PolicyParameters, error) {
	parameters := PolicyParameters{}
	if list == "" {
		return parameters, nil
	}
	for pair := range strings.SplitSeq(list, ",") {
		key, text, _ := strings.Cut(pair, "=")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil || !(value >= 0) || math.IsInf(value, 0) {
			return nil, fmt.Errorf("parameter %q is not key=value with a finite, non-negative number", pair)
		}
		parameters[key] = value
	}
	return parameters, nil
}

// Take removes and returns the parameter key, or returns defaultValue.
func (p PolicyParameters) Take(key string, defaultValue float64) float64 {
	value, found := p[key]
	if !found {
		return defaultValue
	}
	delete(p, key)
	return value
}
