package gateway

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/slot"
	"example.com/vireo/internal/protocol/wire"
)

// cellTable is what the gateway knows of the cells. It is immutable.
type cellTable struct {
	// routes has an entry for every cell that ownership can name.
	routes []*route
	// activeCount omits an added cell that owns no keys yet.
	activeCount int
	ownership   slot.Ownership
	// replaced is closed when a newer table is installed.
	replaced chan struct{}
}

type cellStore struct {
	updateMutex sync.Mutex
	current     atomic.Pointer[cellTable]
	loads       loadRelay
}

func (g *Gateway) countOriginalCells() int { return len(g.options.Cells) - g.options.AddedCellCount }

func (g *Gateway) listRoutes() []*route { return g.cells.current.Load().routes }

func (g *Gateway) listActiveRoutes() []*route {
	table := g.cells.current.Load()
	return table.routes[:table.activeCount]
}

func (g *Gateway) initCells() {
	table := &cellTable{activeCount: g.countOriginalCells(), ownership: slot.NewOwnership(g.countOriginalCells()), replaced: make(chan struct{})}
	for _, seeds := range g.options.Cells {
		g.addRoute(table, seeds)
	}
	g.cells.current.Store(table)
}

// addRoute extends a table that is not installed yet.
func (g *Gateway) addRoute(table *cellTable, seeds config.Cell) {
	added := newRoute(g, len(table.routes), seeds)
	registerRouteMetrics(g.options.Registerer, added)
	table.routes = append(slices.Clip(table.routes), added)
}

// updateCells adopts what message, from a log node of cell, says that the cell has committed. A deposed leader's word is as good as any.
func (g *Gateway) updateCells(cell int, message *wire.ToGateway) {
	if message.Chain == nil && message.ExpiredCellCount == 0 {
		return
	}
	g.cells.updateMutex.Lock()
	defer g.cells.updateMutex.Unlock()
	previous, added := g.cells.current.Load(), message.Chain.GetAddedCells()
	state := slot.CellState{CellCount: g.countOriginalCells() + message.Chain.CountActiveAddedCells(), ExpiredCellCount: int(message.ExpiredCellCount)}
	ownership, hasChanged := previous.ownership.MergeState(cell, state)
	unknownCells := added[min(len(previous.routes)-g.countOriginalCells(), len(added)):]
	if !hasChanged && len(unknownCells) == 0 {
		return
	}
	next := &cellTable{routes: previous.routes, ownership: ownership, replaced: make(chan struct{})}
	next.activeCount = max(previous.activeCount, state.CellCount)
	for _, unknown := range unknownCells {
		var seeds config.Cell
		for _, address := range unknown.Addresses {
			seeds.Members = append(seeds.Members, config.Member{Address: address})
		}
		g.addRoute(next, seeds)
	}
	g.cells.current.Store(next)
	close(previous.replaced)
}

// runRoutes runs every route until ctx is cancelled, also those that are added meanwhile.
func (g *Gateway) runRoutes(ctx context.Context) {
	var tasks sync.WaitGroup
	defer tasks.Wait()
	for runningCount := 0; ctx.Err() == nil; {
		table := g.cells.current.Load()
		for _, route := range table.routes[runningCount:] {
			tasks.Go(func() { route.run(ctx) })
		}
		runningCount = len(table.routes)
		select {
		case <-ctx.Done():
		case <-table.replaced:
		}
	}
}
