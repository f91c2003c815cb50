package wire

import "time"

// A batch passes one or more stages on its worker. Those are its members, numbered from 0.

// CountMembers returns 1 or more.
func (b *Batch) CountMembers() int { return 1 + len(b.LaterStages) }

// GetMemberStage returns the index in WorkerHello.Stages of member.
func (b *Batch) GetMemberStage(member int) int {
	if member == 0 {
		return int(b.Stage)
	}
	return int(b.LaterStages[member-1])
}

// GetMemberTimeout returns the time that the handler of member may take.
func (b *Batch) GetMemberTimeout(member int) time.Duration {
	if member == 0 {
		return FromMicroseconds(b.TimeoutUs)
	}
	return FromMicroseconds(b.LaterTimeoutsUs[member-1])
}

// NeedsConfirmation reports whether an item enters member only after its checkpoint has committed.
func (b *Batch) NeedsConfirmation(member int) bool {
	return b.Checkpoint != nil && member == len(b.LaterStages)
}

// HasValidMembers reports whether a worker that hosts stageCount stages can run b. The other methods require that.
func (b *Batch) HasValidMembers(stageCount int) bool {
	if len(b.LaterTimeoutsUs) != len(b.LaterStages) || b.Checkpoint != nil && (len(b.LaterStages) == 0 || len(b.IsTransactional) != b.CountMembers()) {
		return false
	}
	for member := range b.CountMembers() {
		if b.GetMemberStage(member) >= stageCount {
			return false
		}
	}
	return true
}
