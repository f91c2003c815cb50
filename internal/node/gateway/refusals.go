package gateway

import (
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	refusalReportInterval = 100 * time.Millisecond
	// maxRefusalCounts is 20 MiB: six days of one stream's refusals, or 87 minutes of a hundred streams'. Older ones are dropped.
	maxRefusalCounts = 1 << 19
	// maxReportedCounts limits one message. The rest follows in later ones.
	maxReportedCounts = 256
)

// refusalLog counts a route's refusals until a leader can put them in the timeline.
type refusalLog struct {
	// counts is ordered by time. During an outage a bucket spans a second.
	counts []refusalCount
	// openBucket counts the refusals since openedAt, which are not in counts yet.
	openBucket map[refusalKey]uint64
	openedAt   time.Duration
}

type refusalKey struct {
	stream int
	code   string
}

type refusalCount struct {
	refusalKey
	bucketTime time.Duration
	count      uint64
}

func (l *refusalLog) recordRefusal(now time.Duration, stream int, code string) {
	if now-l.openedAt >= time.Second {
		l.closeBucket()
	}
	if l.openBucket == nil {
		l.openBucket, l.openedAt = map[refusalKey]uint64{}, now
	}
	l.openBucket[refusalKey{stream, code}]++
}

func (l *refusalLog) closeBucket() {
	for key, count := range l.openBucket {
		l.counts = append(l.counts, refusalCount{key, l.openedAt, count})
	}
	l.counts, l.openBucket = l.counts[max(len(l.counts)-maxRefusalCounts, 0):], nil
}

// takeReports returns the oldest buckets, once they are refusalReportInterval old.
func (l *refusalLog) takeReports(now time.Duration) (reports []*wire.RefusalReport) {
	if now-l.openedAt >= refusalReportInterval {
		l.closeBucket()
	}
	for takenCount := 0; len(l.counts) > 0 && takenCount < maxReportedCounts; {
		bucketTime, streams := l.counts[0].bucketTime, map[int]*pb.StreamInterval{}
		report := &wire.RefusalReport{AgeUs: (now - bucketTime).Microseconds()}
		for ; len(l.counts) > 0 && l.counts[0].bucketTime == bucketTime; l.counts, takenCount = l.counts[1:], takenCount+1 {
			next := l.counts[0]
			if streams[next.stream] == nil {
				streams[next.stream] = &pb.StreamInterval{Stream: uint32(next.stream), Refused: map[string]uint64{}}
				report.Streams = append(report.Streams, streams[next.stream])
			}
			streams[next.stream].Refused[next.code] += next.count
		}
		reports = append(reports, report)
	}
	return reports
}
