package clustertest

import (
	"time"

	"example.com/vireo/internal/planning/report"
)

const (
	// MaxStall is the longest stall of the machine that causes no refusal: half of the lifetime of a gateway's credit.
	MaxStall = 100 * time.Millisecond
	// MaxLagDistance is how far from a lag of the load generator the same stall of the machine can cost a request.
	MaxLagDistance = time.Second
)

// IsNearLag reports whether the load generator lagged by more than maxLag within MaxLagDistance of entry.
// No fault or change of the cluster delays the generator, so its lag is evidence of a stall of the machine.
func IsNearLag(entry report.TimelineEntry, laggedSteps map[time.Duration]time.Duration, maxLag time.Duration) bool {
	startAt := time.Duration(entry.Seconds * float64(time.Second)).Round(report.TimelineStep)
	for step, lag := range laggedSteps {
		if lag > maxLag && (step-startAt).Abs() <= MaxLagDistance {
			return true
		}
	}
	return false
}
