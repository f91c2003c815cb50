package plan

import (
	"fmt"
	"strconv"
	"strings"

	"example.com/vireo/internal/planning/workload"
)

// maxReplicas bounds a fleet, so that a mistyped count fails instead of exhausting memory.
const maxReplicas = 1_000_000

// ParseFleet builds the fleet that a --replicas value describes: "N" for a total
// that Split divides, "N1,N2,..." for a count per stage, or "" for the total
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
	default:
		return nil, fmt.Errorf("replicas %q has %d counts, expected 1 or one for each of the %d stages", replicas, len(counts), len(w.Stages))
	}
}
