package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// probeDuration is twice the longest delay after which a running log node dials a stopped one again.
const probeDuration = 2 * time.Second

// CheckRunningCells fails if a running log node contradicts topology, which the recovery would give to every node.
// A node that is stopped or unreachable is no evidence.
func (s *Survivor) CheckRunningCells(ctx context.Context, topology config.Topology, credentials *pki.Credentials) error {
	ownCell, isFound := cell.FindCellOfLog(topology, s.LogSummary)
	if !isFound {
		return nil // Recover reports it
	}
	probeContext, cancel := context.WithTimeout(ctx, probeDuration)
	defer cancel()
	probes, probeContext := errgroup.WithContext(probeContext)
	probes.Go(func() error { return s.checkCallers(probeContext, topology, credentials) })
	for cellIndex := range topology.Cells {
		if cellIndex != ownCell {
			dialer := transport.Dialer{Credentials: credentials, Name: s.Name}.RestrictToCell(uint32(cellIndex))
			probes.Go(func() error { return checkHistory(probeContext, dialer, topology, cellIndex) })
		}
	}
	if err := probes.Wait(); err != nil {
		return err
	}
	return ctx.Err()
}

// fetchIdentities omits the members that do not answer.
func fetchIdentities(ctx context.Context, dialer transport.Dialer, members []config.Member) []*wire.LogNodeIdentity {
	identities := make([]*wire.LogNodeIdentity, len(members))
	var dials sync.WaitGroup
	for index, member := range members {
		dials.Go(func() {
			greeting, _ := dialer.FetchGreeting(ctx, member.Address) // the member may be stopped
			identities[index] = greeting.GetLogNode()
		})
	}
	dials.Wait()
	return slices.DeleteFunc(identities, func(identity *wire.LogNodeIdentity) bool { return identity == nil })
}

// FetchPartitions returns cells with the partitions that their running members name, for those from firstCell on that name none.
// Without a running member, it fails unless "vireo cell init" can only have chosen partition 0.
func FetchPartitions(ctx context.Context, credentials *pki.Credentials, cells []config.Cell, firstCell int) ([]config.Cell, error) {
	partitions := config.ListPartitions(cells)
	for index := firstCell; index < len(cells); index++ {
		if cells[index].Partition != nil {
			continue
		}
		identities := fetchIdentities(ctx, transport.Dialer{Credentials: credentials}, cells[index].Members)
		if len(identities) > 0 {
			partitions[index] = int(identities[0].Partition)
		} else if index >= partition.MaxCellCount || slices.Max(partitions[:index+1]) > 0 {
			return nil, fmt.Errorf("cells[%d].partition is missing from the cluster file, and no log node of that cell answers. "+
				"Use the %s of such a node, or copy the partitions from it", index, config.TopologyFileName)
		}
	}
	return config.FillPartitions(cells, partitions)
}

// checkHistory fails if members of the cell answer, and none of them has the history that topology names. dialer refuses the spares that have joined other cells.
func checkHistory(ctx context.Context, dialer transport.Dialer, topology config.Topology, cellIndex int) error {
	expected := topology.HistoryIDs[cellIndex]
	identities := fetchIdentities(ctx, dialer, slices.Concat(topology.Cells[cellIndex].Members, topology.Spares))
	if len(identities) == 0 || slices.ContainsFunc(identities, func(identity *wire.LogNodeIdentity) bool { return identity.HistoryId == expected }) {
		return nil
	}
	return fmt.Errorf("log node %q has history %d, and history_ids in %s has %d for cell %d. Use the file that the last recovery wrote, "+
		"or stop that node if a recovery gave it up", identities[0].Name, identities[0].HistoryId, config.TopologyFileName, expected, cellIndex)
}

// checkCallers listens in place of the survivor until ctx ends. Log nodes dial those of other cells in their partition,
// and gateways those of all cells, so they can prove that the survivor's files predate the addition of a cell.
func (s *Survivor) checkCallers(ctx context.Context, topology config.Topology, credentials *pki.Credentials) error {
	member, _, isListed := topology.FindMember(s.Name)
	if !isListed {
		member, isListed = topology.FindSpare(s.Name)
	}
	if !isListed {
		return nil // no node dials it
	}
	mux, err := transport.Listen(transport.ChooseListenAddress(member.Address), credentials, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil //nolint:nilerr // the disk is in another machine, which no node dials
	}
	defer mux.Close()
	checks, ctx := errgroup.WithContext(ctx)
	for _, channel := range []transport.Channel{transport.ChannelDispatch, transport.ChannelGateway} {
		listener := mux.Listener(channel)
		context.AfterFunc(ctx, func() { _ = listener.Close() })
		checks.Go(func() error {
			for {
				connection, err := listener.Accept()
				if err != nil {
					return nil //nolint:nilerr // ctx has ended
				}
				caller := mux.IdentifyCaller(connection)
				_ = connection.Close()
				if err := s.checkCaller(caller, topology); err != nil {
					return err
				}
			}
		})
	}
	return checks.Wait()
}

// checkCaller accepts nil.
func (s *Survivor) checkCaller(caller *wire.NodeInfo, topology config.Topology) error {
	_, _, isListed := topology.FindMember(caller.GetName())
	_, isSpare := topology.FindSpare(caller.GetName())
	switch {
	case int(caller.GetActiveCellCount()) > len(topology.Cells):
		return fmt.Errorf("gateway %q knows of %d cells, and %s has %d. Use the current file and cluster file, and count every cell in --cell-count",
			caller.Name, caller.ActiveCellCount, config.TopologyFileName, len(topology.Cells))
	case caller.GetLogNode() != nil && !isListed && !isSpare && !slices.Contains(s.MemberNames, caller.Name):
		return fmt.Errorf("log node %q is running, and is in none of the %d cells of %s. Use the current file and cluster file, and count its cell in --cell-count. "+
			`Stop that node instead only if it was replaced, or "vireo cell add" was never run for its cell`, caller.Name, len(topology.Cells), config.TopologyFileName)
	}
	return nil
}
