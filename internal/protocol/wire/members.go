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

// HasValidMembers reports whether a worker that hosts stageCount stages can run b. The other methods require that.
func (b *Batch) HasValidMembers(stageCount int) bool {
	if len(b.LaterTimeoutsUs) != len(b.LaterStages) {
		return false
	}
	for member := range b.CountMembers() {
		if b.GetMemberStage(member) >= stageCount {
			return false
		}
	}
	return true
}
