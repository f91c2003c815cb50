package cell

import (
	"cmp"
	"context"
	"errors"
	"iter"
	"time"

	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/objectstore"
)

// The leader removes the objects of its cell in sweeps:
//
//  1. It lists objects.
//  2. It commits an entry, at index B. A listed payload has a LogIndex below B, because that
//     had committed before the payload existed. A listed output's accept was proposed before B.
//  3. It waits, so that the payloads on their way to it can be accepted.
//  4. It commits MinUploadIndex = B. No leader accepts a listed payload after that.
//  5. It deletes the listed objects that the ledger does not refer to.
//
// Nothing can refer to those again, so the deletion is safe at any later time, even after the
// term. No step depends on a clock: a short wait only refuses more uploads.

const (
	// maxSweptObjects bounds the memory of one sweep. The listing continues in the next.
	maxSweptObjects     = 200_000
	concurrentDeletions = 16
	// A listing takes at most a fifth of the time, however many objects are retained.
	pausePerListingTime = 4
)

// checkPayloadObject returns why payload must not be accepted, or "". It is nil for a small one.
func (l *leader) checkPayloadObject(payload *pb.Object) (refusalMessage string) {
	switch {
	case payload == nil:
	case l.chain.ObjectStore == nil:
		return "object_store has not reached this cell yet"
	case l.isOwnedByAnotherCell(payload):
		return "the key moved to an added cell while its payload was being stored; send it again"
	case payload.LogIndex < l.minUploadIndex:
		return "the stored payload took longer than object_store.sweep_interval to reach the leader; send it again"
	}
	return ""
}

// isOwnedByAnotherCell reports whether another cell's sweep would remove payload.
func (l *leader) isOwnedByAnotherCell(payload *pb.Object) bool {
	name, isValid := objectname.Parse(payload.Name)
	return isValid && int(name.Cell) != l.node.identity.Cell
}

// sweepObjects runs beside the event loop until the term ends.
func (l *leader) sweepObjects() {
	var former formerObjects
	backoff := newDeletionBackoff()
	for pause := chainPollInterval; l.sleep(pause) == nil; {
		chain := l.node.ledger.Chain()
		// Until this cell is active, other nodes may be added under its index, and their objects have its prefix.
		if id := l.node.identity; chain.GetObjectStore() == nil || id.Cell >= id.countCells(chain) {
			pause = time.Second
			continue
		}
		backoff.beginSweep()
		s := sweeper{leader: l, former: &former, backoff: backoff, interval: wire.FromMicroseconds(chain.ObjectStore.SweepIntervalUs)}
		err := s.sweepStore(chain)
		if err != nil && l.ctx.Err() == nil {
			l.node.logger.Warn("could not remove expired objects; a later sweep retries", "error", err)
		}
		pause = max(s.interval, pausePerListingTime*s.listingTime) - s.waitedTime
	}
}

// sleep returns an error if the term ends first.
func (l *leader) sleep(duration time.Duration) error {
	select {
	case <-l.ctx.Done():
	case <-time.After(duration):
	}
	return l.ctx.Err()
}

// sweeper passes once over all objects of a cell.
type sweeper struct {
	leader                  *leader
	store                   *objectstore.Store
	former                  *formerObjects
	backoff                 *deletionBackoff
	interval                time.Duration
	listingTime, waitedTime time.Duration
}

func (s *sweeper) sweepStore(chain *pb.Chain) (err error) {
	ctx, node := s.leader.ctx, s.leader.node
	s.store, err = node.objects.GetStore(ctx, chain)
	if err != nil {
		return err
	}
	if err := s.claimGeneration(); err != nil {
		return err
	}
	if err := s.updateFormerObjects(chain); err != nil {
		return err
	}
	readName, stopListing := iter.Pull2(s.store.List(ctx, s.store.GetOwner(node.identity.Cell)))
	defer stopListing()
	for {
		candidates, listError := s.listCandidates(readName)
		err = cmp.Or(err, listError)
		if len(candidates) == 0 {
			return err
		}
		if err := s.fenceUploads(); err != nil {
			return err
		}
		if err := s.claimGeneration(); err != nil {
			return err
		}
		err = cmp.Or(err, s.deleteUnreferenced(candidates))
	}
}

// claimGeneration fails if a forced recovery has superseded this log.
func (s *sweeper) claimGeneration() error {
	l := s.leader
	select {
	case <-l.storeIsCurrent:
	case <-l.ctx.Done():
		return l.ctx.Err()
	}
	err := s.store.ClaimGeneration(l.ctx, l.node.identity.Cell, l.node.getLastGapEnd())
	if errors.Is(err, objectstore.ErrUnmarked) && l.ctx.Err() == nil {
		l.node.logger.Warn("members that the recovery gave up would remove this cell's objects if they ran", "error", err)
		return nil
	}
	return err
}

// listCandidates is step 1. It omits the objects of retained outcomes, which are most, and the former and the postponed objects.
func (s *sweeper) listCandidates(readName func() (objectname.Name, error, bool)) (candidates []objectname.Name, _ error) {
	startedAt := time.Now()
	defer func() { s.listingTime += time.Since(startedAt) }()
	for len(candidates) < maxSweptObjects {
		name, err, exists := readName()
		if err != nil || !exists {
			return candidates, err
		}
		if s.former.names[name] || s.backoff.isPostponed(name) {
			continue
		}
		unretained, err := s.leader.node.ledger.FilterUnretained([]objectname.Name{name})
		if err != nil {
			return nil, err
		}
		candidates = append(candidates, unretained...)
	}
	return candidates, nil
}

// fenceUploads is steps 2 to 4.
func (s *sweeper) fenceUploads() error {
	l := s.leader
	barrierIndex, err := l.commitMinUploadIndex(0)
	if err != nil {
		return err
	}
	s.waitedTime += s.interval
	if err := l.sleep(s.interval); err != nil {
		return err
	}
	fenceIndex, err := l.commitMinUploadIndex(barrierIndex)
	if err != nil {
		return err
	}
	return l.node.ledger.WaitUntilStored(l.ctx, fenceIndex)
}

// commitMinUploadIndex returns the index of an entry that was proposed after the call.
func (l *leader) commitMinUploadIndex(minUploadIndex uint64) (uint64, error) {
	return call(l.ctx, l, func(finish func(uint64, error)) {
		l.minUploadIndex = max(l.minUploadIndex, minUploadIndex)
		l.awaitRecords(func() { finish(l.proposals.committedIndex, nil) }).MinUploadIndex = l.minUploadIndex
	})
}

// deleteUnreferenced is step 5. It continues after an error unless the whole store fails.
func (s *sweeper) deleteUnreferenced(candidates []objectname.Name) error {
	unreferenced, err := s.leader.node.ledger.FilterUnreferenced(candidates)
	if err != nil {
		return err
	}
	// A backup that begins after this test refers to none of unreferenced.
	if node := s.leader.node; node.getTime() < time.Duration(node.objectsHeldUntil.Load()) {
		return nil
	}
	deletions, ctx := errgroup.WithContext(s.leader.ctx)
	deletions.SetLimit(concurrentDeletions)
	deleteErrors := make([]error, len(unreferenced))
	for index, name := range unreferenced {
		if ctx.Err() != nil {
			break
		}
		deletions.Go(func() error {
			if deleteErrors[index] = s.store.Delete(ctx, name.String()); deleteErrors[index] != nil {
				return s.store.CheckAccess(ctx)
			}
			return nil
		})
	}
	if err := deletions.Wait(); err != nil {
		return err
	}
	for index, name := range unreferenced {
		if deleteErrors[index] != nil {
			s.backoff.recordFailure(name)
		}
	}
	return cmp.Or(deleteErrors...)
}

// prepareAddedStore tests the store that next adds, because its URL cannot be corrected later. Unless isDryRun, it
// also prepares the store, before any node can write to it.
func (n *Node) prepareAddedStore(ctx context.Context, next *pb.Chain, isDryRun bool) error {
	if next.ObjectStore == nil || n.ledger.Chain().GetObjectStore() != nil {
		return nil
	}
	if err := n.objects.CheckStore(ctx, next); err != nil || isDryRun {
		return err
	}
	return n.objects.PrepareStore(ctx, next)
}

// prepareInitialStore runs before a leader's first entry, so that a successor repeats it unless that entry has committed.
// No later leader may prepare the store, since it could not tell an unused one from an empty mount point.
func (n *Node) prepareInitialStore() {
	if n.identity.Cell != 0 || n.ledger.Clock() != 0 {
		return
	}
	if err := n.objects.PrepareStore(n.running, n.ledger.Chain()); err != nil {
		n.logger.Error("could not create the cluster's subdirectory in the object store; uploads are refused until you create it", "error", err)
	}
}
