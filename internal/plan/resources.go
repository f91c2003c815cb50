package plan

import "example.com/vireo/internal/workload"

// The platform's cost per request, measured on the reference workload on a busy machine.
const (
	logMicrosPerRequest     = 150
	gatewayMicrosPerRequest = 28
	// retainedOverheadBytes is the size of a retained outcome without its result.
	retainedOverheadBytes, retainedBytesPerStage = 72, 12
)

// Resources is what the log nodes and gateways of all cells need at the mean rate.
type Resources struct {
	// LogCores covers three members per cell.
	LogCores     float64 `json:"log_cores"`
	GatewayCores float64 `json:"gateway_cores"`
	// LogDiskBytes is the size of one copy of the retained outcomes, without
	// effects. Each member of a cell stores that cell's share.
	LogDiskBytes   float64 `json:"log_disk_bytes"`
	RetentionHours float64 `json:"retention_hours"`
}

func estimateResources(w *workload.Workload) Resources {
	rate := w.ComputeTotalRate()
	return Resources{
		LogCores:       rate * logMicrosPerRequest / 1e6,
		GatewayCores:   rate * gatewayMicrosPerRequest / 1e6,
		LogDiskBytes:   rate * workload.Retention.Seconds() * float64(retainedOverheadBytes+retainedBytesPerStage*len(w.Stages)+w.PayloadBytes),
		RetentionHours: workload.Retention.Hours(),
	}
}
