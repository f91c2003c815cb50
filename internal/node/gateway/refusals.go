package gateway

import (
	"maps"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	refusalReportInterval = 100 * time.Millisecond
	// During an outage a bucket spans a second, and the last one everything
	// beyond maxRefusalBuckets.
	maxRefusalBuckets = 300
)

// refusalLog counts a route's refusals until a leader can put them in the timeline.
type refusalLog struct {
	buckets []refusalBucket
}

type refusalBucket struct {
	startedAt time.Duration
	streams   map[int]*pb.StreamInterval
}

func (l *refusalLog) recordRefusal(now time.Duration, stream int, code string) {
	if count := len(l.buckets); count == 0 || now-l.buckets[count-1].startedAt >= time.Second && count < maxRefusalBuckets {
		l.buckets = append(l.buckets, refusalBucket{now, map[int]*pb.StreamInterval{}})
	}
	streams := l.buckets[len(l.buckets)-1].streams
	if streams[stream] == nil {
		streams[stream] = &pb.StreamInterval{Stream: uint32(stream), Refused: map[string]uint64{}}
	}
	streams[stream].Refused[code]++
}

// takeReports returns nothing until the oldest refusal is refusalReportInterval old.
func (l *refusalLog) takeReports(now time.Duration) (reports []*wire.RefusalReport) {
	if len(l.buckets) == 0 || now-l.buckets[0].startedAt < refusalReportInterval {
		return nil
	}
	for _, bucket := range l.buckets {
		reports = append(reports, &wire.RefusalReport{AgeUs: (now - bucket.startedAt).Microseconds(), Streams: slices.Collect(maps.Values(bucket.streams))})
	}
	l.buckets = nil
	return reports
}
