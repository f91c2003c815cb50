package ledger

import "example.com/vireo/internal/protocol/slot"

// AreKeysAbsent reports whether the indexes in memory prove that Lookup would find none of
// digests. It does no I/O.
func (l *Ledger) AreKeysAbsent(digests []slot.Digest) (areAbsent bool) {
	_ = l.read(func(e *engine) error { // Lookup reports a failed ledger
		areAbsent = !e.records.MayContainAny(digests)
		return nil
	})
	return areAbsent
}
