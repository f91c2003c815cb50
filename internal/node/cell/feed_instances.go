package cell

import (
	"cmp"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/storage/ledger"
)

// listLaggingInstances covers every feed.
func (n *Node) listLaggingInstances() (lagging []*pb.LaggingSinkInstance) {
	for stream, feed := range n.ledger.ListFeeds() {
		for _, sink := range feed.Sinks {
			for _, instance := range sink.Instances {
				if count := countHeldRecords(feed, sink, instance.Offset); count > 0 {
					lagging = append(lagging, &pb.LaggingSinkInstance{Stream: stream, Sink: sink.Name, Id: instance.Id, Address: instance.Address, HeldRecordCount: count})
				}
			}
		}
	}
	slices.SortStableFunc(lagging, func(a, b *pb.LaggingSinkInstance) int { return cmp.Compare(a.Stream, b.Stream) })
	return lagging
}

// countHeldRecords returns how many records from offset on some instance of sink has acknowledged.
func countHeldRecords(feed ledger.FeedStatus, sink *pb.Sink, offset uint64) uint64 {
	return feed.CountFrom(offset) - feed.CountFrom(max(offset, sink.FindHighestOffset()))
}
