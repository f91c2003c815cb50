package localcluster

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/baseline"
	"example.com/vireo/internal/planning/workload"
)

// Options describes a cluster. Exactly one of Simulation and File is set.
type Options struct {
	// Binary is the path of vireo; "" selects the running executable.
	Binary        string
	DataDirectory string
	Chain         *pb.Chain
	// Replicas is the number of workers by cell, pool and stage.
	Replicas [][][]int
	// Simulation runs simulated stages.
	Simulation *Simulation
	// File runs each stage's handler_url or command.
	File *config.File
	// ListenAddress is the first gateway's; "" selects a loopback port.
	ListenAddress string
	// Partitionable routes node-to-node traffic through a relay in this process,
	// which Node.Partition needs. It adds two system calls to every message.
	Partitionable bool
	// NoRestart leaves a node down after it exits by itself.
	NoRestart bool
	// LogLevel is the nodes' --log-level.
	LogLevel slog.Level
	// Logger receives supervision events; nil discards them.
	Logger *slog.Logger
}

// Simulation selects simulated stages.
type Simulation struct {
	// Workload is the content of a workload file.
	Workload []byte
	Seed     uint64
	// Work is "sleep" or "burn"; "" selects "sleep".
	Work string
}

// NewWorkloadOptions returns the options that run fleet on simulated stages.
func NewWorkloadOptions(simulated *workload.Workload, policy string, fleet workload.Fleet, work string) (Options, error) {
	// Every worker parses the file when it starts, and needs no arrival rates.
	withoutSeries := simulated.Clone()
	for index := range withoutSeries.Streams {
		withoutSeries.Streams[index].RateSeries = nil
	}
	content, err := json.Marshal(withoutSeries)
	return Options{Chain: simulated.Chain(policy), Replicas: fleet, Simulation: &Simulation{Workload: content, Seed: simulated.Seed, Work: work}}, err
}

// NewFileOptions returns the options that run the stages of file. Each stage's
// replicas are distributed over the cells and the policy's pools, and rounded up
// to one in each.
func NewFileOptions(file *config.File, cellCount int) (Options, error) {
	options := Options{Chain: file.Chain(), File: file}
	poolOfStream, err := baseline.AssignPools(options.Chain)
	if err != nil {
		return Options{}, err
	}
	poolCount := slices.Max(poolOfStream) + 1
	groupCount := cellCount * poolCount
	for cell := range cellCount {
		pools := make([][]int, poolCount)
		for pool := range pools {
			groupIndex := pool*cellCount + cell
			for _, stage := range file.Stages {
				pools[pool] = append(pools[pool], max(1, (stage.Replicas+groupCount-1-groupIndex)/groupCount))
			}
		}
		options.Replicas = append(options.Replicas, pools)
	}
	return options, nil
}

func (options *Options) normalize() (err error) {
	if _, err := baseline.ParsePolicy(options.Chain.GetPolicy()); err != nil {
		return err
	}
	if err := config.ValidateChain(options.Chain); err != nil {
		return err
	}
	if len(options.Replicas) == 0 {
		return errors.New("the cell count is 0, expected 1 or more")
	}
	if options.File != nil {
		for _, stage := range options.File.Stages {
			if stage.HandlerURL == "" && len(stage.Command) == 0 {
				return fmt.Errorf("stage %q needs a handler_url or a command to run locally", stage.Name)
			}
		}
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
