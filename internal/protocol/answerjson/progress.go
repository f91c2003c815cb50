package answerjson

import (
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// Progress is a pb.Progress. It omits what is not known.
type Progress struct {
	State  string `json:"state"`
	Stage  string `json:"stage,omitempty"`
	Detail string `json:"detail,omitempty"`
	// Since and EstimatedFinish repeat StateMs and EstimatedRemainingMs by the writer's wall clock.
	Since   time.Time `json:"since,omitzero"`
	StateMs float64   `json:"state_ms,omitempty"`
	Attempt uint32    `json:"attempt,omitempty"`
	Worker  string    `json:"worker,omitempty"`
	Version string    `json:"version,omitempty"`
	// PartsDone is set with PartCount.
	PartsDone            *uint32         `json:"parts_done,omitempty"`
	PartCount            uint32          `json:"part_count,omitempty"`
	EstimatedFinish      time.Time       `json:"estimated_finish,omitzero"`
	EstimatedRemainingMs float64         `json:"estimated_remaining_ms,omitempty"`
	BusyWorkers          []StreamWorkers `json:"busy_workers,omitempty"`
}

// StreamWorkers is a pb.StreamWorkers.
type StreamWorkers struct {
	Stream       string  `json:"stream"`
	WorkerCount  uint32  `json:"worker_count"`
	LongestRunMs float64 `json:"longest_run_ms"`
}

// newProgress converts progress, which has just arrived, or returns nil.
func newProgress(progress *pb.Progress) *Progress {
	if progress == nil {
		return nil
	}
	converted := &Progress{
		State: strings.ToLower(strings.TrimPrefix(progress.State.String(), "PROGRESS_STATE_")), Stage: progress.Stage, Detail: progress.Detail,
		StateMs: float64(progress.StateAgeUs) / 1000, Attempt: progress.Attempt, Worker: progress.Worker, Version: progress.WorkerVersion,
		PartCount: progress.PartCount, EstimatedRemainingMs: float64(progress.EstimatedRemainingUs) / 1000,
	}
	now := time.Now().UTC()
	if progress.StateAgeUs > 0 {
		converted.Since = now.Add(-time.Duration(progress.StateAgeUs) * time.Microsecond).Truncate(time.Millisecond)
	}
	if progress.EstimatedRemainingUs > 0 {
		converted.EstimatedFinish = now.Add(time.Duration(progress.EstimatedRemainingUs) * time.Microsecond).Truncate(time.Millisecond)
	}
	if progress.PartCount > 0 {
		converted.PartsDone = new(progress.PartsDone)
	}
	for _, busy := range progress.BusyWorkers {
		converted.BusyWorkers = append(converted.BusyWorkers, StreamWorkers{busy.Stream, busy.WorkerCount, float64(busy.LongestRunUs) / 1000})
	}
	return converted
}
