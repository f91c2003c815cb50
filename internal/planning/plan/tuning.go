package plan

import (
	"fmt"
	"math"
	"slices"
	"strings"

	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/planning/workload"
)

// minLimitRatio is the factor by which other limits of tiers must differ to be worth a second search.
const minLimitRatio = 1.5

// ListParameterSets returns a policy with its defaults, and with the neighbouring values
// that were best on some workload. It keeps any parameters but the limits of tiers as they are.
func ListParameterSets(policy string) []string {
	var parameterSets []string
	name, stated, hasParameters := strings.Cut(policy, ":")
	prefix := name + ":"
	if hasParameters {
		prefix = policy + ","
	}
	switch {
	case hasParameters && slices.ContainsFunc(strings.Split(stated, ","), isBatchParameter):
	case name == "slack":
		parameterSets = []string{
			"margin=0.1,floor=1.35", "margin=0.2,floor=1.75", "margin=0.15,floor=2.2", "margin=0.03,floor=1.1", "margin=0.1,floor=3",
			"margin=0.15,floor=3,reference=2",
		}
	case slices.Contains([]string{"tiers", "silo", "priority", "fifo"}, name):
		parameterSets = []string{"share=0.68", "share=0.84", "share=0.58", "share=0.92"}
	}
	policies := []string{policy}
	for _, parameters := range parameterSets {
		policies = append(policies, prefix+parameters)
	}
	return policies
}

func isBatchParameter(parameter string) bool {
	return !strings.HasPrefix(parameter, "tight_ms=") && !strings.HasPrefix(parameter, "medium_ms=")
}

// listPoolings returns the variants of a policy that divide the streams differently. The
// default limits of tiers would put all deadlines of a slower chain into one tier, so it
// also gets limits that divide their range into three equal ratios, unless those are near the defaults.
func listPoolings(w *workload.Workload, policy string) ([]string, error) {
	if policy != "tiers" {
		return []string{policy}, nil
	}
	shortestMs, longestMs := math.Inf(1), 0.0
	for _, stream := range w.Streams {
		shortestMs, longestMs = min(shortestMs, stream.DeadlineMs), max(longestMs, stream.DeadlineMs)
	}
	ratio := math.Cbrt(longestMs / shortestMs)
	isNear := func(aMs, bMs float64) bool { return max(aMs/bMs, bMs/aMs) < minLimitRatio }
	if isNear(shortestMs*ratio, baseline.DefaultTightMs) && isNear(shortestMs*ratio*ratio, baseline.DefaultMediumMs) {
		return []string{policy}, nil
	}
	fitted := fmt.Sprintf("tiers:tight_ms=%.0f,medium_ms=%.0f", math.Ceil(shortestMs*ratio), math.Ceil(shortestMs*ratio*ratio))
	defaultPools, err := baseline.AssignPools(w.Chain(policy))
	if err != nil {
		return nil, err
	}
	fittedPools, err := baseline.AssignPools(w.Chain(fitted))
	if err != nil || slices.Equal(defaultPools, fittedPools) {
		return []string{policy}, err
	}
	return []string{policy, fitted}, nil
}
