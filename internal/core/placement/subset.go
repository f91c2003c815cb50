package placement

// AssignStages is Assign for the listed stages, which are in chain order. Every other stage loses its shards.
func AssignStages(hosts []*Host, stages []int, minShardWorkers int) {
	projections := make([]*Host, len(hosts))
	for index, h := range hosts {
		projection := *h
		projection.LinkedWorkers, projection.Roles = selectElements(h.LinkedWorkers, stages), selectElements(h.Roles, stages)
		projections[index] = &projection
	}
	Assign(projections, minShardWorkers)
	for index, h := range hosts {
		clear(h.Roles)
		for position, stage := range stages {
			h.Roles[stage] = projections[index].Roles[position]
		}
	}
}

func selectElements[T any](values []T, indexes []int) []T {
	selected := make([]T, len(indexes))
	for position, index := range indexes {
		selected[position] = values[index]
	}
	return selected
}
