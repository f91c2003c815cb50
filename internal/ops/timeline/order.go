package timeline

import "cmp"

// CompareWorstFirst is the order of streams in the dashboard, in `vireo status` and in reports:
// by the share of answers that are late, failed or refused, and then by their number.
func CompareWorstFirst(a, b Counts) int {
	return cmp.Or(cmp.Compare(b.getMissShare(), a.getMissShare()), cmp.Compare(b.countMisses(), a.countMisses()))
}
