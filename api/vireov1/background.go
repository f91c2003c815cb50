package vireov1

import "time"

// MaxBackgroundDeadline is the longest deadline of a background stream or request.
const MaxBackgroundDeadline = 7 * 24 * time.Hour

// IsBackground reports whether the stream's new requests wait on disk.
func (x *Stream) IsBackground() bool { return x.GetClass() == StreamClass_STREAM_CLASS_BACKGROUND }

// IsPaused reports whether the setting paused or a hold stops the stream.
func (x *Stream) IsPaused() bool { return x.GetPaused() || len(x.GetHolds()) > 0 }

// IsBestEffort reports whether no time is promised for the stream's requests.
func (x *Stream) IsBestEffort() bool { return x.GetAutoscale() == Autoscale_AUTOSCALE_NEVER }

// SumBacklogs returns the backlog of stream in all of cells, or nil if none reports one. Its time is
// that of the slowest cell, or 0 if a cell with requests has no estimate.
func SumBacklogs(cells []*CellStatus, stream string) (sum *Backlog) {
	lacksEstimate := false
	for _, cell := range cells {
		for _, status := range cell.Streams {
			backlog := status.Backlog
			if backlog == nil || status.Name != stream {
				continue
			}
			lacksEstimate = lacksEstimate || backlog.Count > 0 && backlog.EstimatedRemainingUs == 0
			sum = &Backlog{
				Count: sum.GetCount() + backlog.Count, WaitingCount: sum.GetWaitingCount() + backlog.WaitingCount,
				WaitingBytes: sum.GetWaitingBytes() + backlog.WaitingBytes, Rate: sum.GetRate() + backlog.Rate,
				EstimatedRemainingUs: max(sum.GetEstimatedRemainingUs(), backlog.EstimatedRemainingUs), LateCount: sum.GetLateCount() + backlog.LateCount,
			}
		}
	}
	if lacksEstimate {
		sum.EstimatedRemainingUs = 0
	}
	return sum
}
