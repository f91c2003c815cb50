package cell

import (
	"iter"
	"maps"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/objectname"
	"example.com/vireo/internal/protocol/wire"
)

// A forced recovery keeps the names of objects, and an operator may return to the members that it gave up. So the objects
// that predate the recovery, and that its log does not refer to at the first sweep, are exempt from sweeps for a while.
// That set is recorded in the store, because later it could not be told from the objects that have expired.

// minFormerObjectRetention is the time for a return where every retention is shorter.
const minFormerObjectRetention = 24 * time.Hour

// formerObjects is a leader's copy of that set.
type formerObjects struct {
	// names is nil until the set is known.
	names                   map[objectname.Name]bool
	isRecorded, isDiscarded bool
}

func computeFormerObjectRetention(chain *pb.Chain) time.Duration {
	retention := minFormerObjectRetention
	for _, stream := range chain.Streams {
		retention = max(retention, wire.FromMicroseconds(stream.RetentionUs))
	}
	return retention
}

// updateFormerObjects must succeed before s deletes an object. It requires a ledger with all entries of earlier terms.
func (s *sweeper) updateFormerObjects(chain *pb.Chain) error {
	ctx, node, former := s.leader.ctx, s.leader.node, s.former
	cell, generation := node.identity.Cell, node.getLastGapEnd()
	if generation <= chain.RestoreId || former.isDiscarded {
		return nil
	}
	recoveredAt := time.UnixMicro(int64(generation)) // see ledger.NewDataLossEntry
	if time.Since(recoveredAt) > computeFormerObjectRetention(chain) {
		former.names = nil
		former.isDiscarded = s.store.DeleteFormerMarkers(ctx, cell) == nil // otherwise the next sweep repeats it
		return nil
	}
	if former.names == nil {
		names, isRecorded, err := s.store.ListFormerObjects(ctx, cell, generation)
		if err == nil && !isRecorded {
			names, err = s.findFormerObjects(recoveredAt)
		}
		if err != nil {
			return err
		}
		former.names, former.isRecorded = make(map[objectname.Name]bool, len(names)), isRecorded
		for _, name := range names {
			former.names[name] = true
		}
	}
	if !former.isRecorded {
		err := s.store.MarkFormerObjects(ctx, cell, generation, slices.Collect(maps.Keys(former.names)))
		if former.isRecorded = err == nil; err != nil && ctx.Err() == nil {
			node.logger.Warn("could not record the objects of the members that the recovery gave up; the next leader may keep expired ones too", "error", err)
		}
	}
	return nil
}

func (s *sweeper) findFormerObjects(recoveredAt time.Time) (names []objectname.Name, _ error) {
	ctx, node := s.leader.ctx, s.leader.node
	readName, stopListing := iter.Pull2(s.store.List(ctx, s.store.GetOwner(node.identity.Cell)))
	defer stopListing()
	for {
		candidates, err := s.listCandidates(readName)
		if err != nil || len(candidates) == 0 {
			return names, err
		}
		if candidates, err = node.ledger.FilterUnreferenced(candidates); err != nil {
			return nil, err
		}
		for _, name := range candidates {
			if isNew, err := s.store.IsWrittenAfter(ctx, name, recoveredAt); err != nil {
				return nil, err
			} else if !isNew {
				names = append(names, name)
			}
		}
	}
}
