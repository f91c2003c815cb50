package sim

import (
	"fmt"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// addFaults lists the workload's faults in result, with a warning for each one that the run did not reach.
func addFaults(result *report.Report, w *workload.Workload) {
	var faults []report.Fault
	for _, fault := range w.Faults {
		if fault.AtSeconds >= w.DurationSeconds {
			result.Warnings = append(result.Warnings, fmt.Sprintf("The run ended before the fault %q of %s at %g s.", fault.Kind, fault.Target, fault.AtSeconds))
		} else {
			faults = append(faults, report.Fault{Seconds: fault.AtSeconds, ForSeconds: fault.ForSeconds, Kind: fault.Kind, Target: fault.Target})
		}
	}
	result.SetFaults(faults)
}
