// Package logpb defines the formats of the replicated log and the order of its
// positions and memberships.
package logpb

import "cmp"

// ComparePositions orders the ends of two logs as Raft's elections do.
func ComparePositions(a, b *Position) int {
	return cmp.Or(cmp.Compare(a.GetTerm(), b.GetTerm()), cmp.Compare(a.GetIndex(), b.GetIndex()))
}

// CompareMemberships orders memberships from old to new; nil is the oldest.
func CompareMemberships(a, b *Membership) int {
	return cmp.Or(
		cmp.Compare(a.GetGeneration(), b.GetGeneration()),
		cmp.Compare(a.GetEpoch(), b.GetEpoch()),
		cmp.Compare(a.GetIndex(), b.GetIndex()),
	)
}
