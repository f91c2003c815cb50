package admission

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

// openClass returns the class of a request with deadlineUs, which it adds if the tables have only far tighter ones.
// The leader adopts that class from the next Demand.
func (b *backlogTable) openClass(deadlineUs int64) int {
	class := findClass(b.grant.ClassDeadlinesUs, deadlineUs)
	if float64(deadlineUs) <= classRatio*float64(b.grant.ClassDeadlinesUs[class]) {
		return class
	}
	return b.insertClass(roundToAddedClass(float64(deadlineUs)))
}

// insertClass returns the class whose deadline is deadlineUs, or the first if all are longer. A new one starts with the
// backlogs of the next tighter class, and can wait longer by its part of the way to the next looser one.
func (b *backlogTable) insertClass(deadlineUs int64) int {
	tighter := findClass(b.grant.ClassDeadlinesUs, deadlineUs)
	if b.grant.ClassDeadlinesUs[tighter] >= deadlineUs {
		return tighter
	}
	grant := proto.CloneOf(b.grant) // the next grant takes its omitted tables from the original
	deadlinesUs, first := grant.ClassDeadlinesUs, (tighter+1)*b.stageCount
	addedUs := deadlineUs - deadlinesUs[tighter]
	for _, table := range listTables(grant) {
		*table = repeatRow(*table, first, b.stageCount)
	}
	for tier, tables := range grant.Accounts {
		b.servedAt[tier], b.waitPerWork[tier] = repeatRow(b.servedAt[tier], first, b.stageCount), repeatRow(b.waitPerWork[tier], first, b.stageCount)
		for index := first; index < first+b.stageCount; index++ {
			addedLimit := maxLimitShare * float32(convertToSeconds(addedUs))
			if looser := index + b.stageCount; looser < len(tables.BacklogLimits) {
				addedLimit = (tables.BacklogLimits[looser] - tables.BacklogLimits[index]) * float32(addedUs) / float32(deadlinesUs[tighter+1]-deadlinesUs[tighter])
			}
			tables.BacklogLimits[index] += addedLimit
		}
	}
	grant.ClassDeadlinesUs = slices.Insert(deadlinesUs, tighter+1, deadlineUs)
	b.grant, b.traffic = grant, slices.Insert(b.traffic, (tighter+1)*quota.TierCount, make([]*wire.ClassDemand, quota.TierCount)...)
	return tighter + 1
}

// repeatRow inserts a copy of the length values before index.
func repeatRow[T any](table []T, index, length int) []T {
	return slices.Insert(table, index, slices.Clone(table[index-length:index])...)
}
