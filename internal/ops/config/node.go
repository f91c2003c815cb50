package config

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"sync/atomic"
	"time"
	"unicode/utf8"

	"golang.org/x/time/rate"

	"example.com/vireo/internal/protocol/pki"
)

// The files of a role's cluster directory.
const (
	TopologyFileName    = "topology.json"
	CredentialsFileName = "node.pem"
	// ServerCertificateFileName is the gateways' certificate chain and private
	// key for serving clients.
	ServerCertificateFileName = "server.pem"
	// MetricsTokenFileName has the same content for every role.
	MetricsTokenFileName = "metrics.token"
	// HandlerTokenFileName is what workers present to their HTTP services.
	HandlerTokenFileName = "handler.token"
)

const historyReloadInterval = 500 * time.Millisecond

// minCachedFileAge exceeds the resolution of modification times, within which a second edit would not show.
const minCachedFileAge = 2 * time.Second

// Member is one log node of a cell.
type Member struct {
	Name    string `json:"name" yaml:"name,required"`
	Address string `json:"address" yaml:"address,required"`
	// Zone is the default of the node's --zone.
	Zone string `json:"zone,omitempty" yaml:"zone"`
}

// Cell is one Raft group.
type Cell struct {
	Members []Member `json:"members" yaml:"members,required"`
	// Partition is nil for the first one in a topology, and for the default in a cluster file.
	Partition *int `json:"partition,omitempty" yaml:"partition"`
}

// ListAddresses returns the address of each member.
func (cell Cell) ListAddresses() []string {
	addresses := make([]string, len(cell.Members))
	for index, member := range cell.Members {
		addresses[index] = member.Address
	}
	return addresses
}

// Topology tells a node where the log nodes are. The members are seeds: the
// current membership is in each cell's log.
type Topology struct {
	ClusterID string `json:"cluster_id"`
	Cells     []Cell `json:"cells"`
	// Spares are the log nodes that any cell may have taken in place of a member.
	Spares []Member `json:"spares,omitempty"`
	// AddedCellCount is the number of Cells, at their end, that the cluster was not created with.
	AddedCellCount int `json:"added_cell_count,omitempty"`
	// HistoryIDs holds, by cell, the ID that its last forced recovery or restore drew. Nodes talk to no other history of that cell.
	HistoryIDs map[int]uint64 `json:"history_ids,omitempty"`
	// ListingHistoryIDs is HistoryIDs as of each cell's last forced recovery, or of the last extension of Cells if that came later.
	// The two differ after a return to former members.
	ListingHistoryIDs map[int]uint64 `json:"listing_history_ids,omitempty"`
}

// CountUnseenAdditions returns the number of added cells that may have been activated in another history of cell than its current one.
// It is 0 unless cell has returned to former members, so that a cell that is only prepared holds back no keys.
func (topology Topology) CountUnseenAdditions(cell int) int {
	if historyID, isKnown := topology.ListingHistoryIDs[cell]; isKnown && historyID != topology.HistoryIDs[cell] {
		return topology.AddedCellCount
	}
	return 0
}

// Encode returns the content of a topology file.
func (topology Topology) Encode() ([]byte, error) {
	content, err := json.MarshalIndent(topology, "", "  ")
	return append(content, '\n'), err
}

// CountOriginalCells returns the number of cells that the cluster was created with.
func (topology Topology) CountOriginalCells() int {
	return len(topology.Cells) - topology.AddedCellCount
}

// FindMember returns the log node called name and the index of its cell.
func (topology Topology) FindMember(name string) (member Member, cellIndex int, found bool) {
	for cellIndex, cell := range topology.Cells {
		for _, member := range cell.Members {
			if member.Name == name {
				return member, cellIndex, true
			}
		}
	}
	return Member{}, 0, false
}

// ParseTopology decodes a topology file. It skips a byte order mark.
func ParseTopology(content []byte) (topology Topology, err error) {
	if !utf8.Valid(content) {
		return topology, errors.New("the file is not valid UTF-8; save it in that encoding")
	}
	err = json.Unmarshal(bytes.TrimPrefix(content, []byte("\uFEFF")), &topology)
	return topology, err
}

// Node is what every node of one role needs to join its cluster.
type Node struct {
	Topology
	Credentials *pki.Credentials
	// Directory is the one that LoadNode read.
	Directory string

	reloaded atomic.Pointer[reloadedTopology]
}

// reloadedTopology is a usable topology file, which was read over minCachedFileAge after its modification.
type reloadedTopology struct {
	topology Topology
	file     os.FileInfo
}

// LoadNode reads the directory that `vireo init` wrote for a role.
func LoadNode(directory string) (*Node, error) {
	path := filepath.Join(directory, TopologyFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("expected a role's directory from `vireo init`: %w", err)
	}
	node := &Node{Directory: directory}
	if node.Topology, err = ParseTopology(content); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if len(node.Cells) == 0 {
		return nil, fmt.Errorf("%s: cells is empty", path)
	}
	if node.AddedCellCount < 0 || node.AddedCellCount >= len(node.Cells) {
		return nil, fmt.Errorf("%s: added_cell_count is %d, expected 0 to %d", path, node.AddedCellCount, len(node.Cells)-1)
	}
	if err := checkPartitions(node.Cells); err != nil {
		return nil, fmt.Errorf("%s: %w", path, err)
	}
	if node.Credentials, err = pki.Load(filepath.Join(directory, CredentialsFileName)); err != nil {
		return nil, err
	}
	return node, nil
}

// reloadTopology fails if the file is invalid, as it can be during an edit, or belongs to another cluster.
// Callers share the result. Every worker calls it twice a second, so it decodes only a file that may have changed.
func (node *Node) reloadTopology() (_ Topology, isUsable bool) {
	path, now := filepath.Join(node.Directory, TopologyFileName), time.Now()
	file, err := os.Stat(path)
	if err != nil {
		return Topology{}, false
	}
	last := node.reloaded.Load()
	if last != nil && os.SameFile(file, last.file) && file.ModTime().Equal(last.file.ModTime()) && file.Size() == last.file.Size() {
		return last.topology, true
	}
	content, readError := os.ReadFile(path)
	topology, parseError := ParseTopology(content)
	isUsable = readError == nil && parseError == nil && topology.ClusterID == node.ClusterID
	if isUsable && now.Sub(file.ModTime()) > minCachedFileAge {
		node.reloaded.Store(&reloadedTopology{topology, file})
	}
	return topology, isUsable
}

// ReloadCells returns the cells that the topology file now lists, or nil if the file is unusable. The caller must not modify them.
func (node *Node) ReloadCells() []Cell {
	topology, isUsable := node.reloadTopology()
	if !isUsable {
		return nil
	}
	return topology.Cells
}

// ReloadUnseenAdditionCount returns CountUnseenAdditions of the present topology file, or of the first one if that is unusable.
func (node *Node) ReloadUnseenAdditionCount(cellIndex int) int {
	topology, isUsable := node.reloadTopology()
	if !isUsable {
		topology = node.Topology
	}
	return topology.CountUnseenAdditions(cellIndex)
}

// ReloadSpares returns the spares of the present topology file, or of the first one if that is unusable. The caller must not modify them.
func (node *Node) ReloadSpares() []Member {
	if topology, isUsable := node.reloadTopology(); isUsable {
		return topology.Spares
	}
	return node.Spares
}

// ReloadAddresses returns the result of ReloadSeeds for one cell, or nil.
func (node *Node) ReloadAddresses(cellIndex int) []string {
	cells := node.ReloadSeeds()
	if cellIndex >= len(cells) {
		return nil
	}
	return cells[cellIndex].ListAddresses()
}

// ReloadSeeds is ReloadCells with the spares after each cell's members, all of which they may have replaced.
func (node *Node) ReloadSeeds() []Cell {
	topology, isUsable := node.reloadTopology()
	if !isUsable {
		return nil
	}
	cells := slices.Clone(topology.Cells)
	for index := range cells {
		cells[index].Members = slices.Concat(cells[index].Members, topology.Spares)
	}
	return cells
}

// NewHistoryLoader returns a function that gives a cell's history ID in the last usable topology file, so that a forced
// recovery needs no restart of the nodes of other cells. It is safe for concurrent use.
func (node *Node) NewHistoryLoader() func(cellIndex int) uint64 {
	var historyIDs atomic.Pointer[map[int]uint64]
	historyIDs.Store(&node.HistoryIDs)
	reloads := &rate.Sometimes{Interval: historyReloadInterval}
	return func(cellIndex int) uint64 {
		reloads.Do(func() {
			topology, isUsable := node.reloadTopology()
			if isUsable {
				historyIDs.Store(&topology.HistoryIDs)
			}
		})
		return (*historyIDs.Load())[cellIndex]
	}
}
