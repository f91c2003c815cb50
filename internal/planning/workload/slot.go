package workload

// maxSlotIndexBits bounds Placement.Index.
const maxSlotIndexBits = 24

// NewSlotReplica returns the cost model of stage in one slot of a worker, which is identified by the
// worker's Placement.Stage and the slot's index. All stages of a slot have the same speed.
func (w *Workload) NewSlotReplica(stage, nominalStage, slotIndex int) *Replica {
	nominal := w.NewReplica(nominalStage, slotIndex)
	if stage == nominalStage {
		return nominal
	}
	hosted := w.NewReplica(stage, (nominalStage+1)<<maxSlotIndexBits|slotIndex)
	hosted.speedFactor = nominal.speedFactor
	return hosted
}
