package cell

import (
	"hash/maphash"
	"maps"

	"example.com/vireo/internal/protocol/objectname"
)

const (
	// After its first failed deletion, an object gets an attempt in the next sweep. Each further
	// failure multiplies that delay by deletionDelayFactor, up to maxDeletionDelay sweeps.
	deletionDelayFactor = 4
	maxDeletionDelay    = 256
	// maxPostponedObjects bounds the memory at about 70 MB. Further objects get an attempt in each sweep.
	maxPostponedObjects = 2_000_000
)

// deletionBackoff postpones the objects that an accessible store has refused to delete, as it does under Object Lock.
type deletionBackoff struct {
	sweepIndex uint32
	// postponed is keyed by the hash of the name. A collision only delays a deletion.
	postponed map[uint64]postponedDeletion
	seed      maphash.Seed
}

type postponedDeletion struct{ dueSweepIndex, delay uint32 }

func newDeletionBackoff() *deletionBackoff {
	return &deletionBackoff{postponed: map[uint64]postponedDeletion{}, seed: maphash.MakeSeed()}
}

// beginSweep forgets the objects that were due in the last sweep and have not failed again.
func (b *deletionBackoff) beginSweep() {
	b.sweepIndex++
	maps.DeleteFunc(b.postponed, func(_ uint64, deletion postponedDeletion) bool { return deletion.dueSweepIndex < b.sweepIndex })
}

func (b *deletionBackoff) isPostponed(name objectname.Name) bool {
	return b.postponed[maphash.Comparable(b.seed, name)].dueSweepIndex > b.sweepIndex
}

func (b *deletionBackoff) recordFailure(name objectname.Name) {
	key := maphash.Comparable(b.seed, name)
	if last, isKnown := b.postponed[key]; isKnown || len(b.postponed) < maxPostponedObjects {
		delay := min(max(deletionDelayFactor*last.delay, 1), maxDeletionDelay)
		b.postponed[key] = postponedDeletion{dueSweepIndex: b.sweepIndex + delay, delay: delay}
	}
}
