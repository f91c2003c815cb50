package cell

import (
	"fmt"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/raftlog"
)

// identity says which cell a log node belongs to.
type identity struct {
	ClusterID string
	Cell      int
	// OriginalCellCount is the number of cells that the cluster was created with.
	OriginalCellCount int
	Members, Spares   []config.Member
	// HistoryID is the cell's in the topology at the node's start.
	HistoryID uint64
	// Partitions has that of each cell in the same topology.
	Partitions []int
}

// findIdentity locates the log node called name in the cluster.
func findIdentity(cluster *config.Node, name string) (identity, config.Member, error) {
	member, cell, found := cluster.FindMember(name)
	if !found {
		return identity{}, member, fmt.Errorf("the cluster directory lists no log node named %q", name)
	}
	return newIdentity(cluster, cell), member, nil
}

func newIdentity(cluster *config.Node, cell int) identity {
	return identity{
		ClusterID: cluster.ClusterID, Cell: cell, OriginalCellCount: cluster.CountOriginalCells(),
		Members: cluster.Cells[cell].Members, Spares: cluster.Spares,
		HistoryID: cluster.HistoryIDs[cell], Partitions: config.ListPartitions(cluster.Cells),
	}
}

// loadIdentity is findIdentity that also knows a member that is being replaced. The topology
// no longer lists it, but its cell may need its vote until the replacement has finished.
func loadIdentity(options Options) (identity, config.Member, error) {
	cluster, name := options.Cluster, options.Name
	if spare := options.Spare; spare != nil {
		return newIdentity(cluster, spare.Cell), spare.Member, nil
	}
	id, member, unlistedError := findIdentity(cluster, name)
	if unlistedError == nil {
		return id, member, nil
	}
	stored, err := raftlog.InspectLog(datadir.GetLogDirectory(options.DataDirectory), nil)
	cell, isFound := FindCellOfLog(cluster.Topology, stored)
	if err != nil || !isFound || stored.Name != name || stored.Address == "" {
		return identity{}, member, unlistedError
	}
	return newIdentity(cluster, cell), config.Member{Name: name, Address: stored.Address}, nil
}

// FindCellOfLog returns the index of the cell of topology that a stored log belongs to.
func FindCellOfLog(topology config.Topology, stored raftlog.LogSummary) (cell int, isFound bool) {
	for cell := range topology.Cells {
		if newIdentity(&config.Node{Topology: topology}, cell).getGroupID() == stored.ClusterID {
			return cell, true
		}
	}
	return 0, false
}

// getGroupID names the Raft group. It includes the original cell count, which decides
// where a key lives, so data written under another count does not open.
func (i identity) getGroupID() string {
	return fmt.Sprintf("%s/cell-%d-of-%d", i.ClusterID, i.Cell, i.OriginalCellCount)
}

func (i identity) getPartition() int { return i.Partitions[i.Cell] }

// countCells returns the number of cells that own keys under chain.
func (i identity) countCells(chain *pb.Chain) int {
	return i.OriginalCellCount + chain.CountActiveAddedCells()
}

// countSharingCells includes this cell before it is active, because its traffic can begin before it hears of that.
func (i identity) countSharingCells(chain *pb.Chain) int { return max(i.countCells(chain), i.Cell+1) }

func (i identity) listRaftMembers() []raftlog.Member {
	members := make([]raftlog.Member, len(i.Members))
	for index, member := range i.Members {
		members[index] = raftlog.Member{Name: member.Name, Address: member.Address}
	}
	return members
}

// listRaftSeeds includes the spares, from which a returning member learns that all others have been replaced.
func (i identity) listRaftSeeds() []raftlog.Member {
	return append(i.listRaftMembers(), identity{Members: i.Spares}.listRaftMembers()...)
}

// BootstrapOptions describes one founding member of a cell.
type BootstrapOptions struct {
	ClusterID string
	// CellCount is the number of cells that the cluster was created with.
	Cell, CellCount int
	Name            string
	Members         []config.Member
	Chain           *pb.Chain
}

// Bootstrap creates a founding member's data directory. It is run once for each
// member, with the same members and chain.
func Bootstrap(dataDirectory string, options BootstrapOptions) error {
	// The original of a restored cluster may have added this cell too, and used the offsets below the time of the restore.
	firstEntry, err := (&wire.LogEntry{Chain: options.Chain, MinFeedOffset: options.Chain.GetRestoreId()}).MarshalVT()
	if err != nil {
		return fmt.Errorf("encode the chain: %w", err)
	}
	id := identity{ClusterID: options.ClusterID, Cell: options.Cell, OriginalCellCount: options.CellCount, Members: options.Members}
	return raftlog.Bootstrap(datadir.GetLogDirectory(dataDirectory), id.getGroupID(), options.Name, id.listRaftMembers(), firstEntry)
}

// BootstrapRestored creates the log of a member whose ledger was restored from a backup.
func BootstrapRestored(dataDirectory string, topology config.Topology, name string, log raftlog.RestoredLog) error {
	id, _, err := findIdentity(&config.Node{Topology: topology}, name)
	if err != nil {
		return err
	}
	return raftlog.BootstrapRestored(datadir.GetLogDirectory(dataDirectory), id.getGroupID(), name, id.listRaftMembers(), log)
}
