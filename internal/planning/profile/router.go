package profile

import (
	"bytes"
	"cmp"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/stage"
)

// router takes every sample along each route of a chain, as a cluster would, and counts the skips.
type router struct {
	table *route.Table
	// queues holds, by stage, the documents that reach it.
	queues [][]*document
	// exitCounts holds, by stage, how its successful documents left it.
	exitCounts []map[exit]int
}

// exit is a result's effect on the route. Without skipTo and isFinal, it has none.
type exit struct {
	documentType, skipTo string
	isFinal              bool
}

func newRouter(chain *pb.Chain, samples []Sample) *router {
	r := &router{table: route.NewTable(chain), queues: make([][]*document, len(chain.Stages))}
	for range chain.Stages {
		r.exitCounts = append(r.exitCounts, map[exit]int{})
	}
	routes := route.ListDistinctRoutes(chain)
	if len(routes) == 0 {
		routes = []route.Set{route.NewFullSet(len(chain.Stages))}
	}
	for index := range samples {
		for _, stages := range routes {
			r.enqueue(&samples[index], nil, stages)
		}
	}
	return r
}

// enqueue adds a sample to the first stage of remaining. Routes that give it the same input there share one document.
func (r *router) enqueue(sample *Sample, input []byte, remaining route.Set) {
	if remaining == 0 {
		return
	}
	queue := &r.queues[remaining.First()]
	index := slices.IndexFunc(*queue, func(d *document) bool { return d.Sample == sample && bytes.Equal(d.input, input) })
	if index < 0 {
		index = len(*queue)
		*queue = append(*queue, &document{Sample: sample, input: input})
	}
	(*queue)[index].routes = append((*queue)[index].routes, remaining)
}

// forwardResult passes the output of the stage with index stageIndex to the next stage of each of the document's routes.
func (r *router) forwardResult(stageIndex int, d *document, result stage.Result) error {
	next, taken := stageIndex+1, exit{documentType: d.Type, isFinal: result.Final}
	if result.Final {
		next = len(r.queues)
	} else if result.SkipTo != "" {
		id, err := r.table.FindSkipTarget(stageIndex, result.SkipTo)
		if err != nil {
			return err
		}
		target := r.table.GetStage(id)
		next, taken.skipTo = slices.Index(r.table.Chain.Stages, target), target.Name
	}
	r.exitCounts[stageIndex][taken]++
	for _, stages := range d.routes {
		r.enqueue(d.Sample, result.Output, stages.From(next))
	}
	return nil
}

// listSkips returns the share of each type's documents that took each skip of a stage.
func (r *router) listSkips(stageIndex int) (skips []workload.Skip) {
	counts, typeCounts := r.exitCounts[stageIndex], map[string]int{}
	for taken, count := range counts {
		typeCounts[taken.documentType] += count
	}
	exits := slices.SortedFunc(maps.Keys(counts), func(a, b exit) int {
		return cmp.Or(cmp.Compare(a.documentType, b.documentType), cmp.Compare(a.skipTo, b.skipTo))
	})
	for _, taken := range exits {
		if taken.skipTo != "" || taken.isFinal {
			share := float64(counts[taken]) / float64(typeCounts[taken.documentType])
			selector := workload.Selector{Types: []string{taken.documentType}, Probability: roundValue(share)}
			skips = append(skips, workload.Skip{Selector: selector, SkipTo: taken.skipTo, IsFinal: taken.isFinal})
		}
	}
	return skips
}
