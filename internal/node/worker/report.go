package worker

import (
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// BatchReport counts how the attempts of one batch ended. Items that were not started or were postponed are not counted.
type BatchReport struct {
	Succeeded, Failed, Retryable, Deferred, InDoubt int
	// RunTime is 0 if the batch was cut short, or may include a backoff.
	RunTime time.Duration
}

func newBatchReport(result *wire.BatchResult, runTime time.Duration) BatchReport {
	report := BatchReport{RunTime: runTime}
	for _, status := range result.Statuses {
		switch status {
		case wire.ItemStatus_ITEM_STATUS_FAILED:
			report.Failed++
		case wire.ItemStatus_ITEM_STATUS_RETRYABLE:
			report.Retryable++
		case wire.ItemStatus_ITEM_STATUS_IN_DOUBT:
			report.InDoubt++
		case wire.ItemStatus_ITEM_STATUS_DEFERRED:
			report.Deferred++
			report.RunTime = 0
		case wire.ItemStatus_ITEM_STATUS_UNSTARTED, wire.ItemStatus_ITEM_STATUS_POSTPONED:
			report.RunTime = 0
		default:
			report.Succeeded++
		}
	}
	return report
}

// appendVersion names version in each error message of result.
func appendVersion(result *wire.BatchResult, version string) {
	for index := range result.Statuses {
		if result.GetItemError(index) != nil {
			result.Outputs[index] = []byte(wire.AppendWorkerVersion(string(result.Outputs[index]), version))
		}
	}
}
