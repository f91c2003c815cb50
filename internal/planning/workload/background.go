package workload

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
)

// IsBackground reports whether the stream's requests wait for spare capacity.
func (s *Stream) IsBackground() bool {
	return config.ParseClass(s.Class) == pb.StreamClass_STREAM_CLASS_BACKGROUND
}

// IsBestEffort reports whether no time is promised. Such a stream needs no replica, and its misses fail no run.
func (s *Stream) IsBestEffort() bool {
	return config.ParseAutoscale(s.Autoscale) == pb.Autoscale_AUTOSCALE_NEVER
}

func (s *Stream) getReservedRate() float64 {
	if s.IsBackground() {
		return 0
	}
	return s.Rate
}

// OmitBestEffort returns a copy without the streams for which IsBestEffort holds, or w if none would remain.
func (w *Workload) OmitBestEffort() *Workload {
	sized := w.Clone()
	if sized.Streams = slices.DeleteFunc(sized.Streams, func(stream Stream) bool { return stream.IsBestEffort() }); len(sized.Streams) == 0 {
		return w
	}
	return sized
}

// checkClass returns the longest deadline that the class of stream allows.
func (v *validator) checkClass(stream *Stream) (maxDeadlineMs float64) {
	v.require(config.ParseClass(stream.Class) >= 0, "class must be interactive or background, got %q", stream.Class)
	v.require(config.ParseAutoscale(stream.Autoscale) >= 0, "autoscale must be to_meet_deadline or never, got %q", stream.Autoscale)
	if stream.IsBackground() {
		return float64(pb.MaxBackgroundDeadline.Milliseconds())
	}
	v.require(!stream.IsBestEffort(), "autoscale applies only to class background")
	return maxMilliseconds
}
