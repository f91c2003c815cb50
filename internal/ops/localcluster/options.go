package localcluster

import (
	"cmp"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/replica"
	"example.com/vireo/internal/ops/config"
)

// Options describes a cluster.
type Options struct {
	// Binary is the path of vireo; "" selects the running executable.
	Binary        string
	DataDirectory string
	Chain         *pb.Chain
	// InitialChain, if set, replaces Chain in a new cluster. Start adds no workers for the stages that it lacks.
	InitialChain *pb.Chain
	CellCount    int
	// PartitionCount is that of a new cluster. 0 chooses it from the cells and the workers.
	PartitionCount int
	Workers        []Worker
	Stages         Stages
	// DispatcherCount is the number of `vireo dispatcher` processes. Without any, the log nodes dispatch.
	DispatcherCount int
	// SpareCount is the least number of spare log nodes, and ReplaceAfter their --replace-after, or 0 for its default.
	SpareCount   int
	ReplaceAfter time.Duration
	// GetZone, if set, returns the --zone of the node called name. It is called once for each node, possibly concurrently.
	GetZone func(name string, role Role) string
	// MinGatewayCount raises the number of gateways above 2.
	MinGatewayCount int
	// GatewayHosts are added to the gateways' certificate.
	GatewayHosts []string
	// ListenAddress is the first gateway's; "" selects a loopback port.
	ListenAddress string
	// FormatProxyURL, if set, returns the SOCKS5 URL through which the node called name
	// connects to other nodes.
	FormatProxyURL func(name string) string
	// NoRestart leaves a node down after it exits by itself.
	NoRestart bool
	// LogLevel is the nodes' --log-level.
	LogLevel slog.Level
	// Logger receives supervision events; nil discards them.
	Logger *slog.Logger
}

// NewFileOptions returns the options that run the stages of file in one pool.
func NewFileOptions(file *config.File, cellCount int) (Options, error) {
	return Options{
		Chain: file.Chain(), CellCount: cellCount, Workers: ListFileWorkers(file, cellCount, 1), Stages: fileStages{file}, GatewayHosts: file.Gateways.Hosts,
		SpareCount: len(file.Spares),
	}, checkRunnable(file)
}

// ListFileWorkers returns Options.Workers for file. The replicas of each stage or group are divided
// between the cells and pools, and rounded up to one in each.
func ListFileWorkers(file *config.File, cellCount, poolCount int) (workers []Worker) {
	shareCount := cellCount * poolCount
	for cell := range cellCount {
		for pool := range poolCount {
			for _, group := range file.ListGroups() {
				replicaCount := max(1, (group.Replicas+shareCount-1-(pool*cellCount+cell))/shareCount)
				for _, slotCount := range replica.DivideSlots(replicaCount, group.Slots) {
					workers = append(workers, Worker{Cell: cell, Pool: pool, SlotCount: slotCount, Stage: group.Name, Members: group.Members})
				}
			}
		}
	}
	return workers
}

func (options *Options) countSlots() (slotCount int) {
	for _, worker := range options.Workers {
		slotCount += worker.SlotCount
	}
	return slotCount
}

func (options *Options) normalize() (err error) {
	if err := config.ValidateChain(options.Chain); err != nil {
		return err
	}
	if options.CellCount < 1 {
		return fmt.Errorf("the cell count is %d, expected 1 or more", options.CellCount)
	}
	if options.SpareCount < 0 {
		return fmt.Errorf("the spare count is %d, expected 0 or more", options.SpareCount)
	}
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	if options.Binary == "" {
		if options.Binary, err = os.Executable(); err != nil {
			return err
		}
	}
	// The commands in cluster.json must work from any directory.
	options.DataDirectory, err = filepath.Abs(options.DataDirectory)
	return err
}
