package config

import (
	"fmt"
	"slices"

	"example.com/vireo/internal/core/partition"
)

// GetPartition returns 0 for a cell that names none.
func (cell Cell) GetPartition() int {
	if cell.Partition == nil {
		return 0
	}
	return *cell.Partition
}

// ListPartitions returns the partition of each of cells.
func ListPartitions(cells []Cell) []int {
	partitions := make([]int, len(cells))
	for index, cell := range cells {
		partitions[index] = cell.GetPartition()
	}
	return partitions
}

// CountPartitions requires at least one cell.
func CountPartitions(cells []Cell) int { return slices.Max(ListPartitions(cells)) + 1 }

// DivideCells returns the cells of a new cluster with their partitions: those that they name, and otherwise
// partitionCount equal ones. The arguments are those of partition.DivideCells.
func DivideCells(cells []Cell, partitionCount, slotCount int) ([]Cell, error) {
	defaults, err := partition.DivideCells(len(cells), partitionCount, slotCount)
	if err != nil {
		return nil, err
	}
	if slices.ContainsFunc(cells, func(cell Cell) bool { return cell.Partition != nil }) {
		if index := slices.IndexFunc(cells, func(cell Cell) bool { return cell.Partition == nil }); index >= 0 {
			return nil, fmt.Errorf("cells[%d].partition is required, because another cell has one", index)
		}
		if partitionCount != 0 && partitionCount != CountPartitions(cells) {
			return nil, fmt.Errorf("the partition count is %d, but the cells name %d partitions", partitionCount, CountPartitions(cells))
		}
	}
	return FillPartitions(cells, defaults)
}

// FillPartitions returns a copy of cells in which those that name no partition have their element of defaults.
func FillPartitions(cells []Cell, defaults []int) ([]Cell, error) {
	cells = slices.Clone(cells)
	for index := range min(len(cells), len(defaults)) {
		if cells[index].Partition == nil && defaults[index] != 0 {
			cells[index].Partition = new(defaults[index])
		}
	}
	return cells, checkPartitions(cells)
}

// checkPartitions requires that the partitions are numbered in the order of their first cells.
func checkPartitions(cells []Cell) error {
	partitionCount := 0
	for index, cell := range cells {
		if cell.GetPartition() < 0 || cell.GetPartition() > partitionCount {
			return fmt.Errorf("cells[%d].partition is %d, expected that of an earlier cell, or %d for a new one", index, cell.GetPartition(), partitionCount)
		}
		partitionCount = max(partitionCount, cell.GetPartition()+1)
	}
	return nil
}
