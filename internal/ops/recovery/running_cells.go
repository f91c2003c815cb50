package recovery

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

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
func FetchPartitions(ctx context.Context, credentials *pki.Credentials, cells []config.Cell, firstCell int) ([]config.Cell, error) {
	partitions := make([]int, len(cells))
	for index := firstCell; index < len(cells); index++ {
		for _, identity := range fetchIdentities(ctx, transport.Dialer{Credentials: credentials}, cells[index].Members) {
			partitions[index] = int(identity.Partition)
		}
	}
	return config.FillPartitions(cells, partitions)
}

// checkHistory fails if members of the cell answer, and none of them has the history that topology names.
func checkHistory(ctx context.Context, dialer transport.Dialer, topology config.Topology, cellIndex int) error {
	expected, identities := topology.HistoryIDs[cellIndex], fetchIdentities(ctx, dialer, topology.Cells[cellIndex].Members)
	if len(identities) == 0 || slices.ContainsFunc(identities, func(identity *wire.LogNodeIdentity) bool { return identity.HistoryId == expected }) {
		return nil
	}
	return fmt.Errorf("log node %q has history %d, and history_ids in %s has %d for cell %d. Use the file that the last recovery wrote, "+
		"or stop that node if a recovery gave it up", identities[0].Name, identities[0].HistoryId, config.TopologyFileName, expected, cellIndex)
}

// checkCallers listens in place of the survivor until ctx ends. Log nodes dial those of other cells in their partition,
// so a caller that topology lacks belongs to a cell that the survivor's files may predate.
func (s *Survivor) checkCallers(ctx context.Context, topology config.Topology, credentials *pki.Credentials) error {
	member, _, isListed := topology.FindMember(s.Name)
	if !isListed {
		return nil // no node dials it
	}
	mux, err := transport.Listen(transport.ChooseListenAddress(member.Address), credentials, slog.New(slog.DiscardHandler))
	if err != nil {
		return nil //nolint:nilerr // the disk is in another machine, which no node dials
	}
	defer mux.Close()
	listener := mux.Listener(transport.ChannelDispatch)
	context.AfterFunc(ctx, func() { _ = listener.Close() })
	knownNames := slices.Clone(s.MemberNames)
	for _, listed := range topology.Cells {
		for _, member := range listed.Members {
			knownNames = append(knownNames, member.Name)
		}
	}
	for {
		connection, err := listener.Accept()
		if err != nil {
			return nil //nolint:nilerr // ctx has ended
		}
		caller := mux.IdentifyCaller(connection)
		_ = connection.Close()
		if caller.GetLogNode() != nil && !slices.Contains(knownNames, caller.GetName()) {
			return fmt.Errorf("log node %q is running, and is in none of the %d cells of %s. Use the current file and cluster file, and count its cell in --cell-count. "+
				`Stop that node instead only if it was replaced, or "vireo cell add" was never run for its cell`, caller.GetName(), len(topology.Cells), config.TopologyFileName)
		}
	}
}
