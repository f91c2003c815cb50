package workload

import (
	"fmt"

	"example.com/vireo/internal/core/route"
)

// checkRoutes returns the first error in the streams' routes.
func (w *Workload) checkRoutes() error {
	chain := w.Chain("")
	for index, stream := range w.Streams {
		if err := route.CheckRoute(chain, stream.Route); err != nil {
			return fmt.Errorf("streams[%d] (%q): route: %w", index, stream.Name, err)
		}
	}
	if routeCount := len(route.ListDistinctRoutes(chain)); routeCount > route.MaxRouteCount {
		return fmt.Errorf("the streams have %d different routes, limit is %d", routeCount, route.MaxRouteCount)
	}
	return nil
}

func (w *Workload) listStageNames() (names []string) {
	for index := range w.Stages {
		names = append(names, w.Stages[index].Name)
	}
	return names
}
