package localcluster

import (
	"context"
	"fmt"
	"net"
	"os"
	"slices"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
)

// StartNewCell bootstraps one more cell and starts its log nodes, unless the last one still waits for
// its activation. Calls must not overlap with each other, or with ReplaceLogNode or WaitUntilServing.
func (cluster *Cluster) StartNewCell(ctx context.Context) error {
	return cluster.StartNewCellIn(ctx, nil)
}

// StartNewCellIn is StartNewCell in partition, or in the default one if that is nil.
func (cluster *Cluster) StartNewCellIn(ctx context.Context, partition *int) error {
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	chain, err := control.FetchChain(ctx, cluster.Admin)
	if err != nil || chain.CountActiveAddedCells() < cluster.topology.AddedCellCount {
		return err
	}
	if err := cluster.bootstrapNewCell(ctx, partition); err != nil {
		return err
	}
	cellIndex := len(cluster.topology.Cells) - 1
	for _, member := range cluster.topology.Cells[cellIndex].Members {
		node := &Node{Name: member.Name, Role: RoleLog, Cell: cellIndex, Address: member.Address}
		if err := cluster.completeLogNode(node); err != nil {
			return err
		}
		if err := cluster.addNode(node); err != nil {
			return err
		}
	}
	if err := cluster.saveState(); err != nil {
		return err
	}
	return cluster.poll(ctx, func(ctx context.Context) error { return CheckListening(ctx, cluster.topology.Cells[cellIndex]) })
}

// CheckListening returns nil if every log node of cell accepts a connection.
func CheckListening(ctx context.Context, cell config.Cell) error {
	for _, address := range cell.ListAddresses() {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		if err != nil {
			return err
		}
		_ = connection.Close()
	}
	return nil
}

func (cluster *Cluster) bootstrapNewCell(ctx context.Context, partition *int) error {
	cell, err := cluster.ports.reserveCell(len(cluster.topology.Cells))
	if err != nil {
		return err
	}
	cell.Partition = partition
	topology, chain, err := control.PlanCell(ctx, cluster.adminClient.Conn(), append(slices.Clone(cluster.topology.Cells), cell), cluster.topology.Spares)
	if err != nil {
		return err
	}
	for _, member := range cell.Members {
		if _, cellIndex, exists := cluster.topology.FindMember(member.Name); exists {
			return fmt.Errorf("cell %d already has a log node named %q", cellIndex, member.Name)
		}
		// An interrupted call may have left the directory. No node has used it, because the topology does not list it.
		if err := os.RemoveAll(cluster.Layout.GetDataDirectory(member.Name)); err != nil {
			return err
		}
	}
	if err := provision.BootstrapLastCell(cluster.Layout, topology, chain); err != nil {
		return err
	}
	if err := cluster.Layout.WriteTopology(topology); err != nil {
		return err
	}
	cluster.topology = topology
	return nil
}

// ActivateNewCell gives the cell of the last StartNewCell its share of the keys. It can be repeated.
func (cluster *Cluster) ActivateNewCell(ctx context.Context) error {
	return control.AddCell(ctx, cluster.adminClient.Conn(), cluster.topology.Cells, func(string) {})
}

// completeCellAddition finishes an addition that the previous run may have begun.
func (cluster *Cluster) completeCellAddition(ctx context.Context) error {
	if cluster.topology.AddedCellCount == 0 {
		return nil
	}
	return cluster.pollDuringStart(ctx, func(ctx context.Context) error {
		cellCount := uint32(len(cluster.topology.Cells))
		activeCount, err := control.FetchCellCount(ctx, cluster.Admin, cellCount-1)
		if err != nil || activeCount == cellCount {
			return err
		}
		return cluster.ActivateNewCell(ctx)
	})
}
