package cell

import (
	"slices"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// A cell serves nothing while its new leader rebuilds the unfinished requests, so
// rebuilderCount goroutines do it.
const rebuilderCount = 4

// recoverRequests gives the leader the unfinished requests of earlier terms. It runs on
// the apply goroutine, before the event loop starts.
func (l *leader) recoverRequests() error {
	saved, err := l.node.ledger.ListUnfinished()
	if err != nil {
		return err
	}
	close(l.storeIsCurrent)
	requests, now := make([]*request, len(saved)), l.node.getTime()
	var rebuilders errgroup.Group
	for start, step := 0, len(saved)/rebuilderCount+1; start < len(saved); start += step {
		end := min(start+step, len(saved))
		rebuilders.Go(func() error { return l.rebuildRequests(now, saved[start:end], requests[start:end]) })
	}
	if err := rebuilders.Wait(); err != nil {
		return err
	}
	for _, r := range requests {
		l.index.insert(r)
		l.core.Recover(now, &r.Request)
	}
	l.node.logger.Info("leading the cell", "term", l.term, "unfinished_requests", len(requests), "rebuild_time", l.node.getTime()-l.startedAt)
	return nil
}

func (l *leader) rebuildRequests(now time.Duration, saved []*wire.UnfinishedRequest, requests []*request) error {
	var decoder ledger.UnfinishedDecoder
	for index, source := range saved {
		logged, err := decoder.Decode(source)
		if err != nil {
			return err
		}
		route := l.publishedTable.Load().GetFullRoute()
		if len(logged.Accept.Route) > 0 && !slices.Equal(route, logged.Accept.Route) {
			route = slices.Clone(logged.Accept.Route)
		}
		r := newRequest(logged.Accept, source.Accept, route)
		dueAt := wire.FromMicroseconds(logged.Accept.DueClockUs) - l.clockOffset
		// The outage before clockLostTerm may have been of any length.
		if logged.Accept.Id.Term < l.clockLostTerm {
			dueAt = min(dueAt, now-1)
		}
		r.assignStream(l.streamIndexes[logged.Accept.Request.Stream], dueAt, 0)
		r.state, r.LoggedState = stateAccepted, dispatch.LoggedState{
			Step: logged.Checkpoint.GetStep(), Input: logged.Checkpoint.GetInput(), Timings: slices.Clone(logged.Checkpoint.GetTimings()),
			Retry: logged.Retry, HasIntent: logged.HasIntent, IntentNonce: logged.IntentNonce,
		}
		requests[index] = r
	}
	return nil
}
