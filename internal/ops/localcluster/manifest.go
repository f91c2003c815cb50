package localcluster

import (
	"context"
	"os"
	"sync"
	"sync/atomic"
	"time"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/secret"
)

// ManifestFileName is the file in the data directory that describes a serving cluster.
const ManifestFileName = "cluster.json"

// manifestDelay coalesces the rewrites for processes that restart together.
const manifestDelay = 20 * time.Millisecond

// Manifest is the content of cluster.json.
type Manifest struct {
	// PID is that of the process that supervises the nodes.
	PID           int            `json:"pid"`
	URL           string         `json:"url"`
	DataDirectory string         `json:"data_dir"`
	GatewayURLs   []string       `json:"gateway_urls"`
	Token         string         `json:"token"`
	AdminToken    string         `json:"admin_token"`
	ServiceToken  secret.Token   `json:"service_token"`
	AuthorityFile string         `json:"ca_file"`
	Nodes         []ManifestNode `json:"nodes"`
	Services      []ManifestNode `json:"services"`
}

// ManifestNode describes one process.
type ManifestNode struct {
	Name  string `json:"name"`
	Role  Role   `json:"role"`
	Cell  int    `json:"cell"`
	Stage string `json:"stage"`
	// Partition is that of a log node or a dispatcher. Workers move between partitions.
	Partition int `json:"partition,omitempty"`
	// Stages are those that a worker hosts.
	Stages         []string `json:"stages,omitempty"`
	SlotCount      int      `json:"slots,omitempty"`
	PID            int      `json:"pid"`
	DataDirectory  string   `json:"data_dir"`
	Command        []string `json:"command"`
	Address        string   `json:"address,omitempty"`
	MetricsAddress string   `json:"metrics_address,omitempty"`
	LogFile        string   `json:"log_file"`
}

// ListCells returns the cells of which every log node has been started.
func (manifest Manifest) ListCells() (cells []config.Cell) {
	membersByCell, partitions := map[int][]config.Member{}, map[int]int{}
	for _, node := range manifest.Nodes {
		if node.Role == RoleLog {
			partitions[node.Cell] = node.Partition
			membersByCell[node.Cell] = append(membersByCell[node.Cell], config.Member{Name: node.Name, Address: node.Address})
		}
	}
	for len(membersByCell[len(cells)]) >= membersPerCell {
		cells = append(cells, config.Cell{Members: membersByCell[len(cells)], Partition: new(partitions[len(cells)])})
	}
	return cells
}

func (cluster *Cluster) buildManifest() Manifest {
	manifest := Manifest{
		URL: cluster.URL, GatewayURLs: cluster.ListGatewayURLs(), Token: cluster.Token, AdminToken: cluster.AdminToken,
		ServiceToken: cluster.ServiceToken, AuthorityFile: cluster.Layout.GetAuthorityPath(), Services: []ManifestNode{}, PID: os.Getpid(),
		DataDirectory: cluster.options.DataDirectory,
	}
	for _, node := range cluster.ListNodes() {
		list := &manifest.Nodes
		if node.Role == RoleService {
			list = &manifest.Services
		}
		*list = append(*list, ManifestNode{
			Name: node.Name, Role: node.Role, Cell: node.Cell, Partition: node.Partition, Stage: node.Stage, Stages: node.listStages(), SlotCount: node.SlotCount, PID: int(node.lastPID.Load()),
			DataDirectory: node.DataDirectory, Command: node.Command,
			Address: node.Address, MetricsAddress: node.MetricsAddress, LogFile: node.GetLogPath(),
		})
	}
	return manifest
}

func (cluster *Cluster) publishManifest(context.Context) error {
	writer := &cluster.manifest
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.cluster = cluster
	return writeJSON(cluster.GetPath(ManifestFileName), cluster.buildManifest())
}

// manifestWriter keeps cluster.json current between publishManifest and remove.
type manifestWriter struct {
	isScheduled atomic.Bool

	mutex   sync.Mutex
	cluster *Cluster // nil while no manifest is published
}

func (writer *manifestWriter) markChanged() {
	if !writer.isScheduled.Swap(true) {
		time.AfterFunc(manifestDelay, writer.rewrite)
	}
}

func (writer *manifestWriter) rewrite() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	writer.isScheduled.Store(false)
	if cluster := writer.cluster; cluster != nil {
		if err := writeJSON(cluster.GetPath(ManifestFileName), cluster.buildManifest()); err != nil {
			cluster.options.Logger.Error("cannot update the manifest", "error", err)
		}
	}
}

func (writer *manifestWriter) remove() {
	writer.mutex.Lock()
	defer writer.mutex.Unlock()
	if writer.cluster != nil {
		_ = os.Remove(writer.cluster.GetPath(ManifestFileName)) // the next Start removes a stale one
		writer.cluster = nil
	}
}
