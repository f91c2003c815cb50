package bench

import (
	"encoding/json"
	"errors"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"example.com/vireo/internal/bench/testbed"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/secret"
)

// The files that Deployment.Create adds to those of `vireo init`.
const (
	// WorkloadFileName holds the workload with its seed and durations.
	WorkloadFileName = "workload.json"
	// WorkersFileName holds one line of `vireo worker` flags for each worker process.
	WorkersFileName = "workers.txt"
	// IndexTokenFileName holds the token of the index service.
	IndexTokenFileName = "index.token"
)

// Deployment describes a cluster on separate machines that runs a workload's
// simulated stages.
type Deployment struct {
	Workload *workload.Workload
	Policy   string
	Fleet    workload.Fleet
	Layout   workload.Layout
	// LogAddresses lists three or five addresses for each cell of Fleet in turn.
	LogAddresses []string
	GatewayHosts []string
	// PartitionCount is chosen from Fleet if it is 0.
	PartitionCount int
}

// Create bootstraps the cluster in directory, which must be absent or empty.
func (d *Deployment) Create(directory string) error {
	cells, err := d.listCells()
	if err != nil {
		return err
	}
	encoded, err := json.MarshalIndent(d.Workload, "", "  ")
	if err != nil {
		return err
	}
	var workers strings.Builder
	for _, placement := range d.Fleet.ListPlacements(d.Layout) {
		worker := testbed.DescribeWorker(d.Workload, placement)
		fmt.Fprintf(&workers, "--name worker-%s-%d --cell %d --pool %d --stage %s --replica %d --slots %d",
			worker.Stage, placement.Index+1, worker.Cell, worker.Pool, worker.Stage, placement.Index, worker.SlotCount)
		for _, member := range worker.Members {
			fmt.Fprintf(&workers, " --member %s", member)
		}
		workers.WriteByte('\n')
	}
	options := provision.Options{Chain: d.Workload.Chain(d.Policy), Cells: cells, GatewayHosts: d.GatewayHosts}
	if err := provision.Create(provision.Layout(directory), options); err != nil {
		return err
	}
	return errors.Join(
		secret.Generate().Save(filepath.Join(directory, IndexTokenFileName)),
		os.WriteFile(filepath.Join(directory, WorkloadFileName), encoded, 0o600),
		os.WriteFile(filepath.Join(directory, WorkersFileName), []byte(workers.String()), 0o600))
}

func (d *Deployment) listCells() ([]config.Cell, error) {
	cells := make([]config.Cell, len(d.Fleet))
	count := len(d.LogAddresses)
	if count != 3*len(cells) && count != 5*len(cells) {
		return nil, fmt.Errorf("got %d log node addresses, expected 3 or 5 for each of %d cells", count, len(cells))
	}
	for index, address := range d.LogAddresses {
		if _, _, err := net.SplitHostPort(address); err != nil {
			return nil, fmt.Errorf("log node %w", err)
		}
		if slices.Index(d.LogAddresses, address) != index {
			return nil, fmt.Errorf("log node address %s is used twice", address)
		}
		cellIndex := index * len(cells) / count
		name := fmt.Sprintf("log-%d-%d", cellIndex, len(cells[cellIndex].Members)+1)
		cells[cellIndex].Members = append(cells[cellIndex].Members, config.Member{Name: name, Address: address})
	}
	return config.DivideCells(cells, d.PartitionCount, d.Fleet.CountReplicas())
}
