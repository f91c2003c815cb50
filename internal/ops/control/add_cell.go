package control

import (
	"context"
	"fmt"
	"slices"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/timeline"
)

// maxConcurrentFeedCalls lets the calls for many feeds share a commit. A cluster can have 10,000 feeds.
const maxConcurrentFeedCalls = 256

// PlanCell returns the topology and the chain from which the last of cells is bootstrapped. The others must be the cluster's.
// The topology has spares, and the others that the cluster has.
func PlanCell(ctx context.Context, conn grpc.ClientConnInterface, cells []config.Cell, spares []config.Member) (topology config.Topology, chain *pb.Chain, err error) {
	// The chain is read first, so that a cell that is added in between shows in the count.
	chain, err = FetchChain(ctx, pb.NewAdminClient(conn))
	if err != nil {
		return topology, nil, err
	}
	var feed *pb.FeedStatus
	err = RetryCall(ctx, func() (err error) {
		feed, err = pb.NewFeedClient(conn).GetFeedStatus(ctx, &pb.GetFeedStatusRequest{})
		return err
	})
	switch {
	case err != nil:
		return topology, nil, err
	case len(cells) != int(feed.CellCount)+1:
		return topology, nil, newCellCountError(len(cells), int(feed.CellCount))
	}
	admin, addedIndex := pb.NewAdminClient(conn), chain.CountActiveAddedCells()
	// A cell whose nodes were registered with empty data directories has no leader, and still needs its first ones.
	if addedIndex < len(chain.AddedCells) {
		registered := chain.AddedCells[addedIndex].Addresses
		if !slices.Equal(registered, cells[feed.CellCount].ListAddresses()) || readOptionalChain(ctx, admin, feed.CellCount) != nil {
			return topology, nil, fmt.Errorf("cell %d exists already, at %q; complete its addition with \"vireo cell add\"", feed.CellCount, registered)
		}
	}
	topology = config.Topology{ClusterID: feed.ClusterId, Cells: cells, AddedCellCount: addedIndex + 1}
	topology.HistoryIDs, err = fetchHistoryIDs(ctx, pb.NewFeedClient(conn), int(feed.CellCount))
	if err != nil {
		return topology, nil, err
	}
	topology.ListingHistoryIDs = topology.HistoryIDs
	if err := checkLastCellIsNew(ctx, admin, cells); err != nil {
		return topology, nil, err
	}
	statuses, err := fetchListedCells(ctx, admin, cells[:feed.CellCount])
	if err != nil {
		return topology, nil, err
	}
	topology.Spares = mergeSpares(spares, cells, statuses)
	topology.Cells, err = config.FillPartitions(cells, listPartitions(statuses, chain.AddedCells[addedIndex:]))
	return topology, chain, err
}

// mergeSpares returns spares, and then those of statuses whose name and address neither spares nor cells has.
func mergeSpares(spares []config.Member, cells []config.Cell, statuses []*pb.CellStatus) []config.Member {
	merged := slices.Clone(spares)
	addSpare := func(spare config.Member) {
		isSame := func(other config.Member) bool { return other.Name == spare.Name || other.Address == spare.Address }
		hasMember := func(cell config.Cell) bool { return slices.ContainsFunc(cell.Members, isSame) }
		if !slices.ContainsFunc(merged, isSame) && !slices.ContainsFunc(cells, hasMember) {
			merged = append(merged, spare)
		}
	}
	for _, cell := range statuses {
		for _, member := range cell.Members {
			if member.IsSpare {
				addSpare(config.Member{Name: member.Name, Address: member.Address, Zone: member.Zone})
			}
		}
		for _, spare := range cell.ListedSpares {
			addSpare(config.Member{Name: spare.Name, Address: spare.Address, Zone: spare.Zone})
		}
	}
	return merged
}

// listPartitions returns those of cells, and the default for one more, unless that is registered already.
func listPartitions(cells []*pb.CellStatus, registered []*pb.AddedCell) (partitions []int) {
	for _, cell := range cells {
		partitions = append(partitions, int(cell.Partition))
	}
	if len(registered) > 0 {
		return append(partitions, int(registered[0].Partition))
	}
	var slots float64
	for _, stage := range timeline.MergeStages(cells) {
		slots += stage.WorkerShare
	}
	return append(partitions, partition.ChooseForNewCell(partitions, int(slots)))
}

// fetchListedCells fails unless cells match the cluster, because they go into the topology of every machine.
func fetchListedCells(ctx context.Context, admin pb.AdminClient, cells []config.Cell) (statuses []*pb.CellStatus, _ error) {
	for index, listed := range cells {
		existing, err := FetchStatus(ctx, admin, uint32(index))
		if err != nil {
			return nil, err
		}
		if listed.Partition != nil && *listed.Partition != int(existing.Partition) {
			return nil, fmt.Errorf("cells[%d].partition is %d, but the cell is in partition %d", index, *listed.Partition, existing.Partition)
		}
		for _, member := range existing.Members {
			isSame := func(other config.Member) bool { return other.Name == member.Name && other.Address == member.Address }
			if !member.IsSpare && !slices.ContainsFunc(listed.Members, isSame) {
				return nil, fmt.Errorf("cells[%d].members lacks the cell's log node %q at %s; list the members that \"vireo status\" shows", index, member.Name, member.Address)
			}
		}
		statuses = append(statuses, existing)
	}
	return statuses, nil
}

// checkLastCellIsNew expects that the cells before the last one are active.
func checkLastCellIsNew(ctx context.Context, admin pb.AdminClient, cells []config.Cell) error {
	last := len(cells) - 1
	for cell := range uint32(last) {
		existing, err := FetchStatus(ctx, admin, cell)
		if err != nil {
			return err
		}
		for _, member := range existing.Members {
			isSame := func(added config.Member) bool { return added.Name == member.Name || added.Address == member.Address }
			if slices.ContainsFunc(cells[last].Members, isSame) {
				return fmt.Errorf("log node %q at %s is a member of cell %d; list the new cell last", member.Name, member.Address, cell)
			}
		}
	}
	return nil
}

func newCellCountError(listedCount, activeCount int) error {
	return fmt.Errorf("cells has %d entries, expected the cluster's %d and one new cell", listedCount, activeCount)
}

// AddCell gives the last of cells, whose log nodes must be running, its share of the keys. Every step can be
// repeated, so calling it again completes an interrupted addition. report gets each step before it begins.
func AddCell(ctx context.Context, conn grpc.ClientConnInterface, cells []config.Cell, report func(step string)) error {
	conn = staleGatewayConn{conn}
	a := cellAddition{admin: pb.NewAdminClient(conn), feeds: pb.NewFeedClient(conn), members: pb.NewMembersClient(conn), cells: cells, cell: uint32(len(cells) - 1)}
	for _, step := range []struct {
		description string
		run         func(context.Context) error
	}{
		{"register the cell", a.registerCell},
		{"wait for the log nodes", a.checkRegistration},
		{"copy the settings", a.reconcileChains},
		{"wait for gateways and workers", a.checkReadiness},
		{"register the sinks", a.copySinks},
		{"move the keys", a.activateCell},
		{"register the sinks that started meanwhile", a.copySinks},
	} {
		report(step.description)
		if err := RetryCall(ctx, func() error { return step.run(ctx) }); err != nil {
			return fmt.Errorf("cell %d: %s: %w", a.cell, step.description, err)
		}
	}
	return nil
}

// staleGatewayConn lets RetryCall repeat a call that names a cell of which its gateway has not heard yet.
type staleGatewayConn struct{ grpc.ClientConnInterface }

func (c staleGatewayConn) Invoke(ctx context.Context, method string, request, reply any, options ...grpc.CallOption) error {
	err := c.ClientConnInterface.Invoke(ctx, method, request, reply, options...)
	if pb.IsUnknownCellError(err) {
		return status.Error(codes.Unavailable, status.Convert(err).Message())
	}
	return err
}

type cellAddition struct {
	admin   pb.AdminClient
	feeds   pb.FeedClient
	members pb.MembersClient
	cell    uint32
	cells   []config.Cell
	// addedIndex is the cell's index in Chain.AddedCells. registerCell sets it.
	addedIndex int
	// registrationIndexes holds, by cell, a log index at or after the registration.
	registrationIndexes []uint64
}

// registerCell makes the gateways and the dispatchers connect to the cell.
func (a *cellAddition) registerCell(ctx context.Context) error {
	_, err := UpdateChain(ctx, a.admin, false, func(chain *pb.Chain) error {
		first, err := a.admin.GetStatus(ctx, &pb.GetStatusRequest{})
		if err != nil {
			return err
		}
		a.addedIndex = int(a.cell) - (int(first.CellCount) - chain.CountActiveAddedCells())
		switch {
		case first.ChainVersion != chain.Version:
			return status.Error(codes.Aborted, "the chain has changed")
		case a.addedIndex < 0 || a.cell > first.CellCount:
			return newCellCountError(int(a.cell)+1, int(first.CellCount))
		case a.addedIndex == len(chain.AddedCells):
			chain.AddedCells = append(chain.AddedCells, &pb.AddedCell{Addresses: a.cells[a.cell].ListAddresses()})
			return checkLastCellIsNew(ctx, a.admin, a.cells)
		}
		return nil
	})
	return err
}

// checkRegistration fails with codes.Unavailable until every member of the earlier cells has the registration. A forced
// recovery from any of them then knows that it may have lost a fence, whatever its topology lists.
func (a *cellAddition) checkRegistration(ctx context.Context) error {
	chain, err := a.admin.GetChain(ctx, &pb.GetChainRequest{})
	if err != nil || chain.CountActiveAddedCells() > a.addedIndex {
		return err
	}
	for cell := range a.cell {
		states, err := a.members.GetMemberStates(ctx, &pb.GetMemberStatesRequest{Cell: cell, ConfirmLeadership: true})
		if err != nil {
			return err
		}
		leader := slices.IndexFunc(states.Members, func(member *pb.MemberState) bool { return member.State == "leader" })
		if leader < 0 {
			return status.Errorf(codes.Unavailable, "cell %d has no leader", cell)
		} else if int(cell) == len(a.registrationIndexes) {
			a.registrationIndexes = append(a.registrationIndexes, states.Members[leader].CommitIndex)
		}
		for _, member := range states.Members {
			if member.CommitIndex < a.registrationIndexes[cell] {
				return status.Errorf(codes.Unavailable, "the log node of cell %d at %s is down or has not caught up", cell, member.Address)
			}
		}
	}
	return nil
}

// reconcileChains is copyChain, unless cell 0 has lost the cell's activation in a recovery. An empty
// update then restores it from the cell, which may not have answered during registerCell.
func (a *cellAddition) reconcileChains(ctx context.Context) error {
	current, err := a.admin.GetChain(ctx, &pb.GetChainRequest{Cell: a.cell})
	if err == nil && current.CountActiveAddedCells() > a.addedIndex {
		_, err = UpdateChain(ctx, a.admin, false, func(*pb.Chain) error { return nil })
	}
	if err != nil {
		return err
	}
	return a.copyChain(ctx)
}

// copyChain gives the cell the chain of cell 0, which UpdateChain does only once the cell is active.
func (a *cellAddition) copyChain(ctx context.Context) error {
	// Reading the target before the source means that the swap cannot replace a newer copy.
	current, err := a.admin.GetChain(ctx, &pb.GetChainRequest{Cell: a.cell})
	if err != nil {
		return err
	}
	source, err := a.admin.GetChain(ctx, &pb.GetChainRequest{})
	if err != nil {
		return err
	}
	_, err = raiseChain(ctx, a.admin, a.cell, current, source)
	return err
}

// checkReadiness fails with codes.Unavailable while the cell could not serve a request that cell 0 can.
func (a *cellAddition) checkReadiness(ctx context.Context) error {
	first, err := a.admin.GetStatus(ctx, &pb.GetStatusRequest{})
	if err != nil {
		return err
	}
	added, err := a.admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: a.cell})
	if err != nil {
		return err
	}
	for _, gateway := range first.Gateways {
		if !slices.Contains(added.Gateways, gateway) {
			return status.Errorf(codes.Unavailable, "gateway %q has not connected to the leader %q", gateway, added.Leader)
		}
	}
	return a.checkWorkers(ctx, first, added)
}

// checkWorkers expects that added has all workers of its partition. A new partition needs one of each stage that first has.
func (a *cellAddition) checkWorkers(ctx context.Context, first, added *pb.CellStatus) (err error) {
	peer := first
	for peer.Partition != added.Partition && peer.Cell+1 < a.cell {
		peer, err = a.admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: peer.Cell + 1})
		if err != nil {
			return err
		}
	}
	hasWorkers := func(shard *pb.ShardStatus) bool { return shard.IsActive || shard.Workers > 0 }
	for index, stage := range peer.Stages {
		switch {
		case index >= len(added.Stages), peer.Partition == added.Partition && added.Stages[index].Workers < stage.Workers:
			return status.Errorf(codes.Unavailable, "a dispatcher of stage %q has not connected to the leader %q", stage.Name, added.Leader)
		case stage.Workers > 0 && (added.Stages[index].Workers == 0 || !slices.ContainsFunc(added.Stages[index].Shards, hasWorkers)):
			return status.Errorf(codes.Unavailable, "no worker of stage %q has reached partition %d", stage.Name, added.Partition)
		}
	}
	return nil
}

// copySinks gives the cell the feeds of cell 0, also those that are turned off, and makes it keep their records
// for the same sinks and instances, also for those that are not running.
func (a *cellAddition) copySinks(ctx context.Context) error {
	source, err := a.feeds.GetFeedStatus(ctx, &pb.GetFeedStatusRequest{})
	if err != nil {
		return err
	}
	copies, ctx := errgroup.WithContext(ctx)
	copies.SetLimit(maxConcurrentFeedCalls)
	for _, stream := range append([]string{""}, source.OutcomeStreams...) {
		copies.Go(func() error { return RetryCall(ctx, func() error { return a.copyFeed(ctx, stream) }) })
	}
	return copies.Wait()
}

func (a *cellAddition) copyFeed(ctx context.Context, stream string) error {
	source, err := a.feeds.GetFeedStatus(ctx, &pb.GetFeedStatusRequest{Stream: stream})
	if err != nil {
		return err
	}
	_, err = a.feeds.CreateFeed(ctx, &pb.CreateFeedRequest{Cell: a.cell, Stream: stream})
	if status.Code(err) == codes.NotFound {
		return nil // the stream is newer than the cell's chain, and the second copySinks follows that chain's copy
	} else if err != nil {
		return err
	}
	for _, sink := range source.Sinks {
		if err := a.copySink(ctx, stream, sink); err != nil {
			return err
		}
	}
	return nil
}

func (a *cellAddition) copySink(ctx context.Context, stream string, sink *pb.Sink) error {
	added, err := a.feeds.RegisterSink(ctx, &pb.RegisterSinkRequest{Cell: a.cell, Stream: stream, Name: sink.Name, Destination: sink.Destination})
	if err != nil {
		return err
	}
	copied := added.FindSink(sink.Name)
	for _, instance := range sink.Instances {
		if slices.ContainsFunc(copied.GetInstances(), func(known *pb.SinkInstance) bool { return known.Id == instance.Id }) {
			continue
		}
		_, err := a.feeds.AcknowledgeSink(ctx, &pb.AcknowledgeSinkRequest{
			Cell: a.cell, Stream: stream, Name: sink.Name, Destination: sink.Destination, ClusterId: added.ClusterId,
			HistoryId: added.FindHistoryID(copied.GetOffset()), Offset: copied.GetOffset(), Instance: instance,
		})
		if err != nil {
			return err
		}
	}
	return nil
}

// activateCell logs the fence in one cell after another. Each one's keys move with its own entry.
func (a *cellAddition) activateCell(ctx context.Context) error {
	_, err := UpdateChain(ctx, a.admin, false, func(chain *pb.Chain) error {
		if a.addedIndex >= len(chain.AddedCells) {
			return fmt.Errorf("cell 0 has lost the registration of cell %d", a.cell)
		}
		chain.AddedCells[a.addedIndex].Active = true
		// The cell misses every change until cell 0 has its fence. One that follows this copy makes the swap of chain fail.
		return a.copyChain(ctx)
	})
	return err
}
