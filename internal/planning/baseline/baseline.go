// Package baseline holds the scheduling policies that the deadline policy is measured
// against. They replace only the order of a queue and the content of a batch.
//
// The parameters of slack are:
//
//	margin     the share of the deadline that no stage plans for
//	floor      the shortest limit of a batch, in setup times
//	reference  the batch size at which the stages' times are compared
//	routed_ms  if positive, a queue per worker, routed by load reports of that age
//
// Those of fifo, priority, tiers and silo are:
//
//	share                the part of the tightest deadline that full batches take
//	batch                one count for all stages, in place of share
//	linger               the part of that deadline spent waiting for full batches
//	tight_ms, medium_ms  the longest deadlines of the first two tiers
package baseline

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/scheduler"
)

// ParsePolicy is the scheduler.PolicyParser that knows every policy.
func ParsePolicy(specification string) (scheduler.Policy, error) {
	if scheduler.IsDeadlinePolicy(specification) {
		return scheduler.ParsePolicy(specification)
	}
	return scheduler.BuildPolicy(specification, func(name string, parameters scheduler.PolicyParameters) (scheduler.Policy, error) {
		switch name {
		case "slack":
			return newSlackPolicy(parameters), nil
		case "fifo", "priority", "tiers", "silo":
			return newFIFOPolicy(name, parameters), nil
		default:
			return nil, fmt.Errorf("unknown policy %q: expected deadline, slack, tiers, priority, fifo or silo", name)
		}
	})
}

// AssignPools returns, for each stream of chain, the worker pool that serves it under the chain's policy.
func AssignPools(chain *pb.Chain) ([]int, error) {
	policy, err := ParsePolicy(chain.GetPolicy())
	if err != nil {
		return nil, err
	}
	return policy.AssignPools(chain), nil
}
