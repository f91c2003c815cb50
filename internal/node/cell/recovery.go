package cell

import (
	"errors"
	"hash/maphash"
	"slices"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
)

// After an unplanned election a cell serves nothing while its new leader rebuilds the
// unfinished requests, so rebuilderCount goroutines do it.
const (
	rebuilderCount          = 4
	minRequestsPerRebuilder = 256
)

const prefetchGroupLength = 32

// recovery holds the unfinished requests of earlier terms for a term that has not begun. A
// planned successor builds it in advance, and then follows the log. It belongs to the apply goroutine.
type recovery struct {
	term uint64
	// chain is nil until the requests have been listed.
	chain         *pb.Chain
	originalRoute []uint32
	streamIndexes map[string]int

	// requests includes those that have since left index, which are in stateFinished.
	requests []*request
	index    requestIndex
	// byID holds the first mappedCount requests. It is filled only once changes arrive.
	byID        map[dispatch.RequestID]*request
	mappedCount int

	// entries were applied after appliedIndex, as of which the requests are current.
	appliedIndex uint64
	entries      [][]byte
}

// update makes the requests those of store, which then holds every other request's outcome.
func (c *recovery) update(store *ledger.Ledger) error {
	if c.chain != store.Chain() {
		return c.rebuildAll(store)
	}
	changedIDs, saved, err := store.ListChanges(c.appliedIndex, c.entries)
	if errors.Is(err, ledger.ErrChangesUnknown) {
		return c.rebuildAll(store)
	} else if err != nil {
		return err
	}
	c.appliedIndex, c.entries = store.StoredIndex(), nil
	c.removeRequests(changedIDs)
	return c.addRequests(saved)
}

func (c *recovery) rebuildAll(store *ledger.Ledger) error {
	saved, err := store.ListUnfinished()
	if err != nil {
		return err
	}
	chain := store.Chain()
	*c = recovery{
		term: c.term, chain: chain, originalRoute: route.ListOriginalStages(chain), streamIndexes: indexStreams(chain),
		index: requestIndex{seed: maphash.MakeSeed()}, appliedIndex: store.StoredIndex(),
	}
	return c.addRequests(saved)
}

func (c *recovery) removeRequests(ids []*pb.RequestID) {
	if c.byID == nil {
		c.byID = make(map[dispatch.RequestID]*request, len(c.requests))
	}
	for _, r := range c.requests[c.mappedCount:] {
		c.byID[r.ID] = r
	}
	c.mappedCount = len(c.requests)
	for _, id := range ids {
		if r := c.byID[dispatch.RequestID{Term: id.Term, Sequence: id.Sequence}]; r != nil {
			r.state = stateFinished
			if !r.IsPart() {
				c.index.byDigest.Remove(&r.indexEntry)
			}
		}
	}
}

func (c *recovery) addRequests(saved []*wire.UnfinishedRequest) error {
	requests := make([]*request, len(saved))
	var rebuilders errgroup.Group
	step := max(len(saved)/rebuilderCount+1, minRequestsPerRebuilder)
	for start := 0; start < len(saved); start += step {
		end := min(start+step, len(saved))
		rebuilders.Go(func() error { return c.rebuildRequests(saved[start:end], requests[start:end]) })
	}
	if err := rebuilders.Wait(); err != nil {
		return err
	}
	for _, r := range requests {
		if !r.IsPart() {
			c.index.insert(r)
		}
	}
	c.requests = append(c.requests, requests...)
	return nil
}

// rebuildRequests leaves dueAt on the log clock, whose offset only the term fixes.
func (c *recovery) rebuildRequests(saved []*wire.UnfinishedRequest, requests []*request) error {
	var decoder ledger.UnfinishedDecoder
	for index, source := range saved {
		logged, err := decoder.Decode(source)
		if err != nil {
			return err
		}
		stageIDs := c.originalRoute
		if len(logged.Accept.Route) > 0 && !slices.Equal(stageIDs, logged.Accept.Route) {
			stageIDs = slices.Clone(logged.Accept.Route)
		}
		r := newRequest(logged.Accept, source.Accept, stageIDs)
		r.assignStream(c.streamIndexes[logged.Accept.Request.Stream], wire.FromMicroseconds(logged.Accept.DueClockUs), 0)
		r.state, r.LoggedState = stateAccepted, dispatch.LoggedState{
			Step: logged.Checkpoint.GetStep(), Input: logged.Checkpoint.EncodeInput(), Timings: slices.Clone(logged.Checkpoint.GetTimings()),
			Retry: logged.Retry, HasIntent: logged.HasIntent, IntentNonce: logged.IntentNonce, IntentOwner: logged.IntentOwner,
			PartCounts: dispatch.ReadPartCounts(logged.Checkpoint),
		}
		requests[index] = r
	}
	return nil
}

// convertDueTime takes a request from the ledger, whose dueAt is on the log clock of its own term.
func (l *leader) convertDueTime(r *request, stream int) {
	// The outage before clockLostTerm may have been of any length, so the request is not provably on time.
	r.isLate = r.ID.Term < l.clockLostTerm
	r.assignStream(stream, r.dueAt-l.clockOffset-l.clockLags.find(r.ID.Term), r.startError)
	if r.isLate && r.IsBackground() {
		l.applyDueBound(r)
	}
}

// recoverRequests gives the leader the unfinished requests of earlier terms. It runs on
// the apply goroutine, before the event loop starts.
func (l *leader) recoverRequests(recovered *recovery) error {
	if err := recovered.update(l.node.ledger); err != nil {
		return err
	}
	close(l.storeIsCurrent)
	l.index = recovered.index
	now, parts := l.node.getTime(), map[dispatch.RequestID]dispatch.LoggedState{}
	for index, r := range recovered.requests {
		if index%prefetchGroupLength == 0 {
			prefetchRequests(recovered.requests[index:min(index+prefetchGroupLength, len(recovered.requests))])
		}
		if r.state == stateFinished {
			continue
		}
		if r.IsPart() {
			parts[r.ID] = r.LoggedState
			continue
		}
		l.convertDueTime(r, r.Stream)
		l.core.Recover(now, &r.Request)
	}
	l.core.RecoverParts(now, parts)
	l.recoverQueues()
	l.node.logger.Info("leading the cell", "term", l.term,
		"unfinished_requests", l.core.CountUnfinishedRequests(), "rebuild_time", l.node.getTime()-l.startedAt)
	return nil
}
