package localcluster

import (
	"cmp"
	"errors"
	"log/slog"
	"os"
	"path/filepath"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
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
	// Replicas is the number of slots by cell, pool and unit of route.ListUnits.
	Replicas [][][]int
	// SlotCounts has the most slots of one worker by the name of a unit. A missing name means 1.
	SlotCounts map[string]int
	Stages     Stages
	// DispatcherCount is the number of `vireo dispatcher` processes. Without any, the log nodes dispatch.
	DispatcherCount int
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
	options := Options{Chain: file.Chain(), Replicas: DistributeReplicas(file, cellCount, 1), Stages: fileStages{file}, GatewayHosts: file.Gateways.Hosts}
	options.SlotCounts = map[string]int{}
	for _, unit := range route.ListUnits(options.Chain) {
		options.SlotCounts[unit.Stage.Name] = file.Stages[unit.First].Slots
	}
	return options, checkRunnable(file)
}

// SetSlotCount sets the element of SlotCounts for every unit of Chain.
func (options *Options) SetSlotCount(slotCount int) {
	options.SlotCounts = map[string]int{}
	for _, unit := range route.ListUnits(options.Chain) {
		options.SlotCounts[unit.Stage.Name] = slotCount
	}
}

// DistributeReplicas returns Options.Replicas for file. Each stage's replicas are divided
// between the cells and pools, and rounded up to one in each.
func DistributeReplicas(file *config.File, cellCount, poolCount int) (replicas [][][]int) {
	groupCount := cellCount * poolCount
	for cell := range cellCount {
		pools := make([][]int, poolCount)
		for pool := range pools {
			groupIndex := pool*cellCount + cell
			for _, unit := range route.ListUnits(file.Chain()) {
				pools[pool] = append(pools[pool], max(1, (file.Stages[unit.First].Replicas+groupCount-1-groupIndex)/groupCount))
			}
		}
		replicas = append(replicas, pools)
	}
	return replicas
}

func (options *Options) normalize() (err error) {
	if err := config.ValidateChain(options.Chain); err != nil {
		return err
	}
	if len(options.Replicas) == 0 {
		return errors.New("the cell count is 0, expected 1 or more")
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
