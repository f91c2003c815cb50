package plan

import (
	"fmt"
	"slices"
	"strconv"
	"strings"

	"example.com/vireo/internal/planning/workload"
)

// maxReplicas bounds a fleet, so that a mistyped count fails instead of exhausting memory.
const maxReplicas = 1_000_000

// ParseFleet builds the fleet that a --replicas value describes: "N" for a total
// that Split divides, "N1,N2,..." for a count per stage or group, or "" for the total
// that EstimateReplicas returns.
func ParseFleet(w *workload.Workload, policy, replicas string, cellCount int) (workload.Fleet, error) {
	if strings.TrimSpace(replicas) == "" {
		total, err := EstimateReplicas(w, policy, cellCount)
		if err != nil {
			return nil, err
		}
		return Split(w, policy, total, cellCount)
	}
	var counts []int
	minimum := 1
	if strings.Contains(replicas, ",") {
		minimum = 0 // for a stage that is on no route
	}
	for field := range strings.SplitSeq(replicas, ",") {
		count, err := strconv.Atoi(strings.TrimSpace(field))
		if err != nil || count < minimum || count > maxReplicas {
			return nil, fmt.Errorf("replicas %q: %q is not an integer between %d and %d", replicas, field, minimum, maxReplicas)
		}
		counts = append(counts, count)
	}
	switch len(counts) {
	case 1:
		return Split(w, policy, counts[0], cellCount)
	case len(w.Stages):
		return SplitStages(w, policy, counts, cellCount)
	case len(w.ListGroups()):
		return splitGroups(w, policy, counts, cellCount)
	default:
		return nil, fmt.Errorf("replicas %q has %d counts, expected 1 or one for each of the %d stages or groups", replicas, len(counts), len(w.ListGroups()))
	}
}

// splitGroups divides each count among the stages of its group by their demand.
func splitGroups(w *workload.Workload, policy string, counts []int, cellCount int) (workload.Fleet, error) {
	estimate, err := ParseFleet(w, policy, "", cellCount)
	if err != nil {
		return nil, err
	}
	demand, stageCounts := estimate.CountPerStage(), make([]int, len(w.Stages))
	for index, group := range w.ListGroups() {
		stages := slices.Collect(group.All())
		var weights []float64
		for _, stage := range stages {
			weights = append(weights, float64(demand[stage]))
		}
		if counts[index] == 0 && slices.Max(weights) > 0 {
			return nil, fmt.Errorf("the workers of stage %q have 0 replicas, but need at least 1", w.Stages[group.First()].Name)
		}
		for member, count := range apportion(counts[index], make([]int, len(stages)), weights) {
			stageCounts[stages[member]] = count
		}
	}
	return SplitStages(w, policy, stageCounts, cellCount)
}
