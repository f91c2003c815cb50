package plan

import "example.com/vireo/internal/planning/workload"

// The platform's CPU, fitted to demo, reference and throughput on one machine. Most of
// it is per log entry and per message, and their rate stops rising at busyRate.
const (
	logCoresPerCell, logMicrosPerRequest      = 3, 50
	gatewayBaseCores, gatewayMicrosPerRequest = 0.4, 7
	// busyRate is in requests/s per cell.
	busyRate = 1500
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

func estimateResources(w *workload.Workload, cellCount int) Resources {
	rate := w.ComputeTotalRate()
	busyCells := min(float64(cellCount), rate/busyRate)
	return Resources{
		LogCores:       busyCells*logCoresPerCell + rate*logMicrosPerRequest/1e6,
		GatewayCores:   min(busyCells, 1)*gatewayBaseCores + rate*gatewayMicrosPerRequest/1e6,
		LogDiskBytes:   rate * workload.Retention.Seconds() * float64(retainedOverheadBytes+retainedBytesPerStage*len(w.Stages)+w.GetOutputBytes(len(w.Stages)-1)),
		RetentionHours: workload.Retention.Hours(),
	}
}
