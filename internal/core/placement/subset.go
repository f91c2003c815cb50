package placement

// Stage is one that gets shards of its own.
type Stage struct {
	Index int
	// Followers are the stages that get the same shards, because its batches continue through them.
	Followers []int
	// SlotFraction is the part of its linked workers that it and its followers use. It is below 1 if other stages share those.
	SlotFraction float64
	// KeepsShards means that it loses no active shard for being outside its Limits.
	KeepsShards bool
}

func (s Stage) countUsedWorkers(hosts []*Host, index int) int {
	return int(float64(CountWorkers(hosts, index)) * s.SlotFraction)
}

// HasTooManyShards reports whether the workers or the load of s are too little to keep its active shards.
func (s Stage) HasTooManyShards(hosts []*Host, limits Limits) bool {
	count := countRole(hosts, s.Index, active)
	return count > 1 && !limits.allowsShards(count, s.countUsedWorkers(hosts, s.Index), sumActiveLoad(hosts, s.Index), true)
}

// AssignStages updates the Roles of hosts for stages, which are in chain order. Every other stage loses its shards. The
// order of hosts breaks ties.
func AssignStages(hosts []*Host, stages []Stage, limits Limits) {
	projections := make([]*Host, len(hosts))
	for index, h := range hosts {
		projection := *h
		projection.LinkedWorkers, projection.Roles = selectElements(h.LinkedWorkers, stages), selectElements(h.Roles, stages)
		projections[index] = &projection
	}
	assign(projections, stages, limits)
	for index, h := range hosts {
		clear(h.Roles)
		for position, stage := range stages {
			h.Roles[stage.Index] = projections[index].Roles[position]
			for _, follower := range stage.Followers {
				h.Roles[follower] = h.Roles[stage.Index]
			}
		}
	}
}

func selectElements[T any](values []T, stages []Stage) []T {
	selected := make([]T, len(stages))
	for position, stage := range stages {
		selected[position] = values[stage.Index]
	}
	return selected
}
