package calibration

import (
	"fmt"

	"gonum.org/v1/gonum/floats"

	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/sim"
)

// FormatErrors returns a table of each sample's measurements per request, with the error of their prediction by costs.
func FormatErrors(samples []Sample, costs *sim.Costs) string {
	rows := [][]string{{"case", "fitted", "requests/s", "log, dispatch µs", "gateway µs", "worker µs", "all µs", "bytes"}}
	for _, sample := range samples {
		var predicted []float64
		activities, measured := sample.Simulated.ListRoles(), sample.Measured.listCores()
		for role, cost := range costs.ListRoles() {
			predicted = append(predicted, cost.ComputeCores(activities[role]))
		}
		rate := sample.Measured.RequestsPerSecond
		row := []string{sample.String(), fmt.Sprint(sample.IsFitted), fmt.Sprintf("%.0f", rate)}
		// A log node that dispatches is one process, so those three roles are compared as a sum.
		for _, roles := range [][2]int{{0, 3}, {3, 4}, {4, 5}, {0, 5}} {
			first, end := roles[0], roles[1]
			row = append(row, formatError(1e6*floats.Sum(measured[first:end])/rate, 1e6*floats.Sum(predicted[first:end])/rate))
		}
		rows = append(rows, append(row, formatError(sample.Measured.TrafficPerRequest["total"].Bytes, sample.Simulated.SumBytesBetweenNodes()/rate)))
	}
	return report.FormatTable(rows)
}

func formatError(measured, predicted float64) string {
	return fmt.Sprintf("%.0f (%+.0f%%)", measured, 100*(predicted/measured-1))
}
