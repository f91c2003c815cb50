package ledger

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// applySinkChange also maintains the sink's parked feed: an outcome feed without retention,
// whose only sink has the same name.
func (s *state) applySinkChange(change *wire.SinkChange, out *output) {
	if change.Stream == EffectFeed {
		s.feed.changeSink(change)
		return
	}
	feed := s.outcomeFeeds[change.Stream]
	if stream := s.streams[change.Stream]; feed == nil && stream != nil && change.Kind == wire.SinkChange_KIND_CREATE_FEED {
		s.outcomeFeeds[stream.Name] = s.createOutcomeFeed()
	}
	if feed == nil {
		return
	}
	previousOffset := feed.findSink(change.Name).GetOffset()
	feed.changeSink(change)
	stream, _ := pb.SplitFeedName(change.Stream)
	parkedName := pb.FormatParkedFeedName(stream, change.Name)
	if parked := s.outcomeFeeds[parkedName]; parked != nil && change.Kind == wire.SinkChange_KIND_REMOVE {
		parked.changeSink(change)
	}
	for _, record := range change.Parked {
		// Only the change that passes a record parks it, so a repeated call adds nothing.
		if previousOffset <= record.Offset && record.Offset < feed.findSink(change.Name).GetOffset() {
			s.parkRecord(parkedName, change.Name, record, out)
		}
	}
}

func (s *state) parkRecord(feedName, sinkName string, record *pb.Effect, out *output) {
	if s.outcomeFeeds[feedName] == nil {
		s.outcomeFeeds[feedName] = s.createOutcomeFeed()
	}
	feed := s.outcomeFeeds[feedName]
	feed.changeSink(&wire.SinkChange{Kind: wire.SinkChange_KIND_REGISTER, Name: sinkName})
	out.outcomes = append(out.outcomes, emittedOutcome{stream: feedName, offset: feed.end, parked: record})
	feed.extend(1, s.clockUS, 0)
}

func (f *feedState) findSink(name string) *pb.Sink {
	return (&pb.FeedStatus{Sinks: f.sinks}).FindSink(name)
}
