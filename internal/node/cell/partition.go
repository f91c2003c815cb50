package cell

import (
	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// describePartition returns the number of cells that share this one's workers under chain, and their part in the cluster.
func (i identity) describePartition(chain *pb.Chain) (cellCount int, config dispatch.PartitionConfig) {
	config.Index, config.IsBeingAdded = i.getPartition(), true
	for cell := range max(i.OriginalCellCount+len(chain.GetAddedCells()), i.Cell+1) {
		isOwn := i.findPartition(chain, cell) == config.Index
		config.HasOthers = config.HasOthers || !isOwn
		config.IsBeingAdded = config.IsBeingAdded && (!isOwn || cell >= i.countCells(chain))
		switch {
		case cell >= i.countSharingCells(chain):
		case isOwn:
			cellCount++
		default:
			config.OtherCellCount++
		}
	}
	return cellCount, config
}

// findPartition asks chain only for a cell that was added after the node's topology was written.
func (i identity) findPartition(chain *pb.Chain, cell int) int {
	if cell < len(i.Partitions) {
		return i.Partitions[cell]
	}
	return int(chain.AddedCells[cell-i.OriginalCellCount].GetPartition())
}

// publishPartitionLoad accepts nil. Any one gateway's answer is enough.
func (l *leader) publishPartitionLoad(load *wire.PartitionLoad) {
	if load == nil {
		return
	}
	for _, gateway := range l.node.peers.selectPeers(func(p *peer) bool { return p.isGateway }) {
		l.send(gateway, &wire.ToGateway{PartitionLoad: load})
	}
}
