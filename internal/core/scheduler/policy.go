package scheduler

import (
	"fmt"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
	"time"
)

// A policy decides queue order and batch content. It may read the Scheduler
// that it was created for, but changes only its own state.
type policy interface {
	// selectPool returns the index of the worker pool that serves stream.
	selectPool(stream int) int
	// newQueue returns the queue of one pool of one stage.
	newQueue(pool *pool) queue
	// observeOutcome reports that request finished after running a stage.
	observeOutcome(now time.Duration, request *Request)
}

// A queue holds the requests that wait for one pool.
type queue interface {
	// push adds request and sets its stageDeadline.
	push(now time.Duration, request *Request)
	// fillBatch moves the next batch into the empty builder. A queue that holds
	// its requests back adds none and returns the time, after now, at which to
	// ask again; it is also asked again after every push and for every other
	// worker that becomes ready. It is not called on an empty queue.
	fillBatch(now time.Duration, builder *batchBuilder) (retryAt time.Duration)
	length() int
	// sumLateWork returns the cost of the requests whose stageDeadline is before now.
	sumLateWork(now time.Duration) time.Duration
}

// IsDeadlinePolicy reports whether specification selects the default policy.
func IsDeadlinePolicy(specification string) bool {
	name, _, _ := strings.Cut(specification, ":")
	return name == "" || name == "deadline"
}

// newPolicy parses "NAME" or "NAME:key=value,...".
func newPolicy(s *Scheduler, specification string) (policy, error) {
	name, parameterList, _ := strings.Cut(specification, ":")
	parameters, err := parseParameters(parameterList)
	if err != nil {
		return nil, fmt.Errorf("policy %q: %w", specification, err)
	}
	var selected policy
	switch name {
	case "", "deadline":
		selected = newDeadlinePolicy(s, parameters)
	case "slack":
		selected = newSlackPolicy(s, parameters)
	case "fifo", "priority", "tiers", "silo":
		selected = newFIFOPolicy(s, name, parameters)
	default:
		return nil, fmt.Errorf("unknown policy %q: expected deadline, slack, tiers, priority, fifo or silo", name)
	}
	if len(parameters) > 0 {
		return nil, fmt.Errorf("policy %q has no parameter %q", name, slices.Sorted(maps.Keys(parameters))[0])
	}
	return selected, nil
}

// policyParameters holds the parameters that no policy has taken yet.
type policyParameters map[string]float64

func parseParameters(list string) (policyParameters, error) {
	parameters := policyParameters{}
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

// take removes and returns the parameter key, or returns defaultValue.
func (p policyParameters) take(key string, defaultValue float64) float64 {
	value, found := p[key]
	if !found {
		return defaultValue
	}
	delete(p, key)
	return value
}
