package ledger

import (
	"cmp"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// MaxSinkCount is the number of sinks that a feed registers.
const MaxSinkCount = 64

// expiriesPerRetention bounds the length of feedState.expiries. In return, an
// effect may be kept longer than its retention by that fraction of it.
const expiriesPerRetention = 256

// feedState decides which offsets the feed holds. An effect leaves the feed when
// every sink has acknowledged it, its stream's retention has ended, and all
// earlier effects have left. An outcome does not wait for earlier ones.
type feedState struct {
	// start <= expired <= end, and start <= the offset of every sink.
	start, expired, end uint64
	// expiries covers [expired, end) with increasing offsets and clocks. Its
	// elements are immutable.
	expiries []*wire.FeedExpiry
	// sinks is ordered by name and replaced on every change, because views share it.
	sinks []*pb.Sink
	// gaps is ordered, and replaced like sinks.
	gaps  []*pb.FeedGap
	early earlyExpiries
}

func (f *feedState) getStatus() FeedStatus {
	return FeedStatus{
		Exists: true, StartOffset: f.start, EndOffset: f.end, ExpiredOffset: f.expired, Sinks: f.sinks, Gaps: f.gaps, ExpiredRanges: f.early.removed,
	}
}

// computeExpiryBounds returns the log clocks between which the retention of a record from clockUS may end.
func computeExpiryBounds(clockUS int64, retention time.Duration) (minUS, maxUS int64) {
	minUS = clockUS + retention.Microseconds()
	return minUS, minUS + retention.Microseconds()/expiriesPerRetention
}

func (f *feedState) extend(effectCount int, clockUS int64, retention time.Duration) {
	f.end += uint64(effectCount)
	minUS, maxUS := computeExpiryBounds(clockUS, retention)
	if last := len(f.expiries) - 1; last >= 0 && f.expiries[last].ClockUs >= minUS {
		f.expiries[last] = &wire.FeedExpiry{EndOffset: f.end, ClockUs: f.expiries[last].ClockUs}
		return
	}
	f.expiries = append(f.expiries, &wire.FeedExpiry{EndOffset: f.end, ClockUs: maxUS})
}

func (f *feedState) trim(clockUS int64) {
	for len(f.expiries) > 0 && f.expiries[0].ClockUs <= clockUS {
		f.expired = f.expiries[0].EndOffset
		f.expiries = f.expiries[1:]
	}
	acknowledgedOffset := f.end
	for _, sink := range f.sinks {
		acknowledgedOffset = min(acknowledgedOffset, sink.Offset)
	}
	f.start = min(f.expired, acknowledgedOffset)
	f.trimEarlyExpiries(clockUS, acknowledgedOffset)
}

func (f *feedState) changeSink(change *wire.SinkChange) {
	index, exists := slices.BinarySearchFunc(f.sinks, change.Name, func(sink *pb.Sink, name string) int {
		return strings.Compare(sink.Name, name)
	})
	// The strings alias the whole log entry, which the sink would keep in memory.
	name, destination := strings.Clone(change.Name), strings.Clone(change.Destination)
	if !exists {
		if change.Kind == wire.SinkChange_KIND_REGISTER && len(f.sinks) < MaxSinkCount {
			f.sinks = slices.Insert(slices.Clone(f.sinks), index, &pb.Sink{Name: name, FirstOffset: f.start, Offset: f.start, Destination: destination})
		}
		return
	}
	sink := f.sinks[index]
	f.sinks = slices.Clone(f.sinks)
	switch change.Kind {
	case wire.SinkChange_KIND_REGISTER:
		f.sinks[index] = withInstances(sink, sink.Instances)
		f.sinks[index].Destination = cmp.Or(sink.Destination, destination)
	case wire.SinkChange_KIND_ACKNOWLEDGE:
		if sink.AllowsDestination(destination) && change.Offset <= f.end {
			f.sinks[index] = acknowledgeOffset(sink, change.Instance, change.Offset)
		}
	case wire.SinkChange_KIND_UNBIND:
		f.sinks[index] = unbindSink(sink, change.Instance)
	case wire.SinkChange_KIND_REMOVE:
		f.sinks = slices.Delete(f.sinks, index, index+1)
	}
}
