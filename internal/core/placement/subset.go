package placement

// Stage is one that gets shards of its own.
type Stage struct {
	Index int
	// Followers are the stages that get the same shards, because its batches continue through them.
	Followers []int
	// SlotFraction is the part of its linked workers that it and its followers use. It is below 1 if other stages share those.
	SlotFraction float64
	// KeepsShards means that it loses no active shard for having too few workers.
	KeepsShards bool
}

func (s Stage) countUsedWorkers(hosts []*Host, index int) int {
	return int(float64(CountWorkers(hosts, index)) * s.SlotFraction)
}

// HasTooManyShards reports whether the active shards of s have under half of minShardWorkers each.
func (s Stage) HasTooManyShards(hosts []*Host, minShardWorkers int) bool {
	count := countRole(hosts, s.Index, active)
	return count > 1 && 2*s.countUsedWorkers(hosts, s.Index) < count*minShardWorkers
}

// AssignStages updates the Roles of hosts for stages, which are in chain order. Every other stage loses its shards. The
// order of hosts breaks ties. A further active shard is added if each then has minShardWorkers, and kept down to half of that.
func AssignStages(hosts []*Host, stages []Stage, minShardWorkers int) {
	projections := make([]*Host, len(hosts))
	for index, h := range hosts {
		projection := *h
		projection.LinkedWorkers, projection.Roles = selectElements(h.LinkedWorkers, stages), selectElements(h.Roles, stages)
		projections[index] = &projection
	}
	assign(projections, stages, minShardWorkers)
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
