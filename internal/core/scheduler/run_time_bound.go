package scheduler

import "time"

// Lone requests do not show how a run time divides into setup and item costs, so the model can underestimate a full batch many
// times over. At an at_most_once stage, a timeout fails the whole batch. So a batch there must also fit the timeout if it has no
// setup at all: each item counts with the time per item that its stream was measured at. A setup makes that fall as the batches grow.

const (
	// The bound of a batch may take boundedTimeoutShare of the timeout, or probingTimeoutShare with at most one item more than was measured.
	boundedTimeoutShare, probingTimeoutShare = 0.75, 0.9
	// A smaller batch replaces the measurement if it takes costRiseFactor times as long as that whole batch.
	costRiseFactor = 1.5
	// A batch that is no larger and has a lower time per item removes 1/itemTimeDecayDivisor of the difference.
	itemTimeDecayDivisor = 4
)

// measuredBatch means that a batch of itemCount items takes itemTime for each item of one stream.
type measuredBatch struct {
	itemCount int
	itemTime  time.Duration
}

func (m *measuredBatch) observe(sample measuredBatch) {
	switch {
	case sample.itemCount > m.itemCount:
		*m = sample
	case sample.itemTime < m.itemTime:
		m.itemCount, m.itemTime = sample.itemCount, m.itemTime+(sample.itemTime-m.itemTime)/itemTimeDecayDivisor
	case sample.itemCount == m.itemCount || float64(sample.getRunTime()) > costRiseFactor*float64(m.getRunTime()):
		*m = sample
	}
}

func (m *measuredBatch) getRunTime() time.Duration { return time.Duration(m.itemCount) * m.itemTime }

// getMeasuredBatch trusts the model up to its largest batch for a stream that this shard has not measured.
func (s *Stage) getMeasuredBatch(request *Request) measuredBatch {
	if measured, isMeasured := s.measuredBatches[request.Stream]; isMeasured {
		return measured
	}
	itemCount := max(s.profile().GetMaxItemCount(), 1)
	return measuredBatch{itemCount, max(s.profile().SetupCost()/time.Duration(itemCount)+request.ownCost, 1)}
}

// fitsTimeout reports whether request may join itemCount items whose times sum to runTimeBound.
func (s *Stage) fitsTimeout(request *Request, itemCount int, runTimeBound time.Duration) bool {
	measured, share := s.getMeasuredBatch(request), boundedTimeoutShare
	if itemCount <= measured.itemCount {
		share = probingTimeoutShare
	}
	return runTimeBound+measured.itemTime <= scaleDuration(s.timeout, share)
}

// measureBatch divides runTime among the streams of batch in proportion to their previous times. It precedes the update of the model.
func (s *Stage) measureBatch(batch *Batch, runTime time.Duration) {
	s.hasStaleCosts = s.hasStaleCosts || len(batch.Items) > batch.Worker.profile.GetMaxItemCount()
	previous := map[int]measuredBatch{}
	var runTimeBound time.Duration
	for index := range batch.Items {
		request := batch.Items[index].Request
		if _, isListed := previous[request.Stream]; !isListed {
			previous[request.Stream] = s.getMeasuredBatch(request)
		}
		runTimeBound += previous[request.Stream].itemTime
	}
	for stream, measured := range previous {
		measured.observe(measuredBatch{len(batch.Items), max(scaleDuration(measured.itemTime, float64(runTime)/float64(runTimeBound)), 1)})
		s.measuredBatches[stream] = measured
	}
}
