package stage

import (
	"math/rand/v2"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/wire"
)

// AnyCell is an Options.Cell that spreads the workers over the partitions, so that few have to move.
const AnyCell = -1

func selectFirstCell(options Options, cells []config.Cell) int {
	if options.Cell == AnyCell && config.CountPartitions(cells) > 1 {
		return rand.IntN(len(cells))
	}
	return max(options.Cell, 0)
}

func listSeeds(cells []config.Cell) (seeds []*wire.PartitionSeeds) {
	for _, cell := range cells {
		seeds = append(seeds, &wire.PartitionSeeds{Partition: uint32(cell.GetPartition()), Addresses: cell.ListAddresses()})
	}
	return seeds
}
