package dispatch

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

// A slot may wait for the checkpoints of its batch, and then run the next stage itself. The Leader confirms such a checkpoint
// once it has committed, instead of sending the request to a shard. A confirmation is only a shorter way to send it: if that
// is late or lost, the shard reports the same checkpoint, and the Leader then sends the request as usual.

// Confirmation is the answer to one wire.ConfirmationRequest. The caller sets Owner and Request.
type Confirmation struct {
	Owner   any
	Request *wire.ConfirmationRequest
	// Answer is set once the Confirmation is in a LeaderOutput.
	Answer *wire.Confirmation

	positions []uint32
	expiresAt time.Duration
	// uncommittedCount is the number of its checkpoints that have not committed.
	uncommittedCount int
}

type confirmationState uint8

const (
	confirmationNone confirmationState = iota
	// confirmationAwaited means that a slot waits for the commit of the request's checkpoint.
	confirmationAwaited
	// confirmationSent means that the last copy is the one in that slot. Its shard knows it by its earlier base.
	confirmationSent
)

// HandleWorkerReports takes the copy of its outputs that a worker has sent ahead of its shard's reports. confirmation may be nil.
func (l *Leader) HandleWorkerReports(now time.Duration, reports []*wire.Item, confirmation *Confirmation) {
	for position, report := range reports {
		r := l.findRequest(getRequestID(report))
		isProgress := report.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT || report.Kind == wire.ItemKind_ITEM_KIND_COMPLETION
		if !isProgress || int(report.Cell) != l.config.Cell || r == nil || r.HasIntent {
			continue
		}
		recordCount := len(l.pending.Records)
		l.handleReport(now, nil, report)
		if confirmation == nil || len(l.pending.Records) == recordCount {
			continue
		}
		if record := &l.pending.Records[recordCount]; record.Kind == RecordCheckpoint && record.Item == report {
			record.confirmation, record.position, r.confirmation = confirmation, uint32(position), confirmationAwaited
			confirmation.uncommittedCount++
		}
	}
	if confirmation == nil {
		return
	}
	maxDelay := wire.FromMicroseconds(confirmation.Request.MaxDelayUs)
	confirmation.expiresAt = now + maxDelay
	// While the log is too slow, the slot continues at once with the items of the other cells.
	if confirmation.uncommittedCount == 0 || len(l.confirmations) > 0 && now > l.confirmations[0].expiresAt {
		l.answerConfirmation(confirmation)
	}
	if confirmation.uncommittedCount > 0 {
		l.confirmations = append(l.confirmations, confirmation)
	}
}

func (l *Leader) answerConfirmation(confirmation *Confirmation) {
	if confirmation.Answer == nil {
		confirmation.Answer = &wire.Confirmation{Id: confirmation.Request.Id, Positions: confirmation.positions}
		l.pending.Confirmations = append(l.pending.Confirmations, confirmation)
	}
}

// confirmCheckpoint follows the commit of record. It reports whether the request continues in the slot that sent it.
func (l *Leader) confirmCheckpoint(now time.Duration, record *Record) (isConfirmed bool) {
	r, confirmation := record.Request, record.confirmation
	if confirmation == nil {
		return false
	}
	if isConfirmed = confirmation.Answer == nil && now <= confirmation.expiresAt && l.canConfirm(now, r); isConfirmed {
		l.markDispatched(r)
		r.confirmation, confirmation.positions = confirmationSent, append(confirmation.positions, record.position)
	}
	if confirmation.uncommittedCount--; confirmation.uncommittedCount == 0 {
		l.confirmations = slices.Delete(l.confirmations, 0, 1) // records commit in order
		l.answerConfirmation(confirmation)
	}
	return isConfirmed
}

// canConfirm is false if anything but the start of the next stage may follow the checkpoint of r.
func (l *Leader) canConfirm(now time.Duration, r *Request) bool {
	if r.state != stateCommitting || r.confirmation != confirmationAwaited || r.isCancelled || l.mustFailLate(now, r) || wire.IsPartList(r.Input) {
		return false
	}
	stage := l.table.GetStage(r.Route[r.Step])
	return stage.GetEffect() == pb.EffectMode_EFFECT_MODE_IDEMPOTENT && !stage.GetHeld()
}

// withdrawConfirmation follows a report from before the checkpoint of r. Either the slot has handed the item back,
// or another copy has taken its place at the shard, so no result after the checkpoint will come from there.
func (l *Leader) withdrawConfirmation(now time.Duration, r *Request, report *wire.Item) {
	wasSent := r.confirmation == confirmationSent
	if r.confirmation = confirmationNone; wasSent && r.state == stateDispatched && !r.HasIntent {
		history := readHistory(report)
		history.TotalTime = r.totalTime
		l.dispatch(now, r, history)
	}
}
