// Package partition divides a cluster into partitions, and balances the workers between them.
//
// A partition is a few cells with dispatchers and workers that serve only those. No node balances for the others:
// each coordinator runs a Balancer on the loads of all partitions, which the gateways' Relays pass on, and gives
// away only its own workers. Without loads nothing moves, and every worker serves on where it is.
package partition

import (
	"fmt"
	"hash/crc32"
	"strconv"
	"strings"
)

const (
	// MaxCellCount is the size up to which the all-pairs traffic inside a partition is cheap.
	MaxCellCount = 4
	// MinSlotCount is a fifth below the 400 slots at which a pool is as punctual as a larger one.
	MinSlotCount = 320
)

// ChooseCount returns the default number of partitions. A slotCount of 0 means that the fleet is unknown.
func ChooseCount(cellCount, slotCount int) int {
	count := (cellCount + MaxCellCount - 1) / MaxCellCount
	if slotCount > 0 {
		count = min(count, slotCount/MinSlotCount)
	}
	return max(count, 1)
}

// DivideCells returns the partition of each cell. A partitionCount of 0 selects ChooseCount.
func DivideCells(cellCount, partitionCount, slotCount int) ([]int, error) {
	if partitionCount < 0 || partitionCount > cellCount {
		return nil, fmt.Errorf("the partition count is %d, expected 1 to the cell count of %d", partitionCount, cellCount)
	}
	if partitionCount == 0 {
		partitionCount = ChooseCount(cellCount, slotCount)
	}
	partitions := make([]int, cellCount)
	for cell := range partitions {
		partitions[cell] = cell * partitionCount / cellCount
	}
	return partitions, nil
}

// ChooseForNewCell returns the default partition of a cell that follows those in partitions: a new one if
// ChooseCount asks for more, and otherwise the one with the fewest cells.
func ChooseForNewCell(partitions []int, slotCount int) int {
	var cellCounts []int
	for _, index := range partitions {
		cellCounts = append(cellCounts, make([]int, max(index+1-len(cellCounts), 0))...)
		cellCounts[index]++
	}
	smallest := 0
	for index, count := range cellCounts {
		if count < cellCounts[smallest] {
			smallest = index
		}
	}
	if cellCounts[smallest] >= MaxCellCount && ChooseCount(len(partitions)+1, slotCount) > len(cellCounts) {
		return len(cellCounts)
	}
	return smallest
}

// ChooseByName returns an index below count. Names that end in consecutive numbers get consecutive indexes, and others a hash.
func ChooseByName(name string, count int) int {
	number, err := strconv.ParseUint(name[len(strings.TrimRight(name, "0123456789")):], 10, 32)
	if err != nil {
		number = uint64(crc32.ChecksumIEEE([]byte(name)))
	}
	return int(number % uint64(count))
}
