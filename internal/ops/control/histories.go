package control

import (
	"context"

	pb "example.com/vireo/api/vireov1"
)

// fetchHistoryIDs returns config.Topology.HistoryIDs for the first cellCount cells.
func fetchHistoryIDs(ctx context.Context, feeds pb.FeedClient, cellCount int) (map[int]uint64, error) {
	historyIDs := map[int]uint64{}
	for cell := range cellCount {
		err := RetryCall(ctx, func() error {
			feed, err := feeds.GetFeedStatus(ctx, &pb.GetFeedStatusRequest{Cell: uint32(cell)})
			if gaps := feed.GetGaps(); len(gaps) > 0 && gaps[len(gaps)-1].HistoryId != 0 {
				historyIDs[cell] = gaps[len(gaps)-1].HistoryId
			}
			return err
		})
		if err != nil {
			return nil, err
		}
	}
	return historyIDs, nil
}
