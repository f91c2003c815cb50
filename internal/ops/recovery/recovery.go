// Package recovery restarts a cell that has lost its majority from the data of one stopped log node.
//
// A recovery begins a history with a random ID, which it writes to the log and to the topology. Nodes talk only to
// the history that their topology names, so the members that were given up cannot serve beside the recovered one.
package recovery

import (
	"fmt"
	"maps"
	"path/filepath"
	"slices"
	"time"

	"example.com/vireo/internal/node/cell"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog"
	"example.com/vireo/internal/storage/raftlog/logpb"
)

// Survivor is the data of a stopped log node.
type Survivor struct {
	raftlog.LogSummary
	logDirectory string
	applied      *logpb.Position
}

// Inspect reads a data directory without changing it.
func Inspect(dataDirectory string) (*Survivor, error) {
	index, term, err := ledger.ReadDurablePosition(datadir.GetLedgerDirectory(dataDirectory))
	if err != nil {
		return nil, err
	}
	survivor := &Survivor{logDirectory: datadir.GetLogDirectory(dataDirectory), applied: &logpb.Position{Index: index, Term: term}}
	survivor.LogSummary, err = raftlog.InspectLog(survivor.logDirectory, survivor.applied)
	return survivor, err
}

// CompleteTopology adds the cells that only the cluster file lists, which has none for `vireo up`. It fails unless the result and the
// file have cellCount cells. The survivor's log and topology can both predate an addition, and that cell's keys would run again.
func CompleteTopology(topology config.Topology, fileCells []config.Cell, cellCount int) (config.Topology, error) {
	if len(fileCells) > 0 && len(fileCells) != cellCount {
		return topology, fmt.Errorf("--cell-count is %d, but the cluster file lists %d cells; it must list every cell of the cluster", cellCount, len(fileCells))
	}
	added := fileCells[min(len(topology.Cells), len(fileCells)):]
	if len(topology.Cells)+len(added) != cellCount {
		return topology, fmt.Errorf(`--cell-count is %d, but %s lists %d cells. If "vireo cell add" was never run for the last one, `+
			"remove it from that file, and lower added_cell_count by 1", cellCount, config.TopologyFileName, len(topology.Cells))
	}
	topology.Cells = slices.Concat(topology.Cells, added)
	topology.AddedCellCount += len(added)
	return topology, nil
}

// Recover makes the survivor its cell's only voter, and returns that cell and the topology that every node needs from now on.
// topology must list every cell that may own keys.
func (s *Survivor) Recover(topology config.Topology) (cellIndex int, _ config.Topology, _ error) {
	cellIndex, isFound := cell.FindCellOfLog(topology, s.LogSummary)
	if !isFound {
		return 0, topology, fmt.Errorf("the log belongs to %q, which is none of the %d cells of cluster %q in %s",
			s.ClusterID, len(topology.Cells), topology.ClusterID, config.TopologyFileName)
	}
	entry := ledger.NewDataLossEntry(time.Now())
	entry.MinAddedCellCount = uint32(topology.AddedCellCount)
	data, err := entry.MarshalVT()
	if err != nil {
		return 0, topology, err
	}
	for _, field := range []*map[int]uint64{&topology.HistoryIDs, &topology.ListingHistoryIDs} {
		historyIDs := map[int]uint64{}
		maps.Copy(historyIDs, *field)
		historyIDs[cellIndex] = entry.HistoryId
		*field = historyIDs
	}
	return cellIndex, topology, raftlog.ForceRecovery(s.logDirectory, s.applied, entry.HistoryId, data)
}

// WriteTopology replaces the topology in clusterDirectory, and in the directories of the cluster's other roles beside it. It returns their paths.
func WriteTopology(clusterDirectory string, topology config.Topology) (paths []string, err error) {
	clusterDirectory, err = filepath.Abs(clusterDirectory)
	if err != nil {
		return nil, err
	}
	directories := []string{clusterDirectory}
	for _, role := range pki.ListRoles() {
		directory := provision.Layout(filepath.Dir(clusterDirectory)).GetRoleDirectory(role)
		// The authority differs in a restored copy of the cluster, which has the same ID.
		if directory != clusterDirectory && hasSameAuthority(directory, clusterDirectory) {
			directories = append(directories, directory)
		}
	}
	for _, directory := range directories {
		if err := provision.WriteTopologyFile(directory, topology); err != nil {
			return paths, err
		}
		paths = append(paths, filepath.Join(directory, config.TopologyFileName))
	}
	return paths, nil
}

func hasSameAuthority(directory, otherDirectory string) bool {
	node, err := config.LoadNode(directory)
	other, otherError := config.LoadNode(otherDirectory)
	return err == nil && otherError == nil && node.Credentials.Roots.Equal(other.Credentials.Roots)
}
