package sim

import (
	"fmt"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// warnOfUnreachedFaults adds a warning to result for each fault that the run did not reach.
func warnOfUnreachedFaults(result *report.Report, w *workload.Workload) {
	for _, fault := range w.Faults {
		if fault.AtSeconds >= w.DurationSeconds {
			result.Warnings = append(result.Warnings, fmt.Sprintf("The run ended before the fault %q of %s at %g s.", fault.Kind, fault.Target, fault.AtSeconds))
		}
	}
}
