package wire

import (
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// EncodeAccept returns the form of accept that is logged and sent to workers.
func EncodeAccept(accept *Accept) []byte { return encodeMessage(accept) }

func encodeMessage(message interface{ MarshalVT() ([]byte, error) }) []byte {
	encoded, err := message.MarshalVT()
	if err != nil {
		panic(fmt.Sprintf("wire: the encoder of %T has no failure mode, but returned %v", message, err))
	}
	return encoded
}

// NewBatch returns a batch without items, with room for itemCount.
func NewBatch(epoch, id uint64, timeout time.Duration, itemCount int) *Batch {
	columns := make([][]byte, 2*itemCount)
	return &Batch{
		Epoch: epoch, Id: id, TimeoutUs: timeout.Microseconds(),
		Accepts: columns[:0:itemCount], Inputs: columns[itemCount:itemCount],
		BudgetsUs: make([]int64, 0, itemCount), Attempts: make([]uint32, 0, itemCount),
	}
}

// AddItem appends an item. accept comes from EncodeAccept.
func (b *Batch) AddItem(accept, input []byte, budget time.Duration, attempt int) {
	b.Accepts, b.Inputs = append(b.Accepts, accept), append(b.Inputs, input)
	b.BudgetsUs, b.Attempts = append(b.BudgetsUs, budget.Microseconds()), append(b.Attempts, uint32(attempt))
}

// MarkFirstStage says that the route of the last item starts at the batch's stage.
func (b *Batch) MarkFirstStage() {
	b.IsFirstStage = append(padColumn(b.IsFirstStage, len(b.Accepts)-1), true)
}

// StartsRoute reports whether the batch's stage is the first on the route of item.
func (b *Batch) StartsRoute(item int) bool { return item < len(b.IsFirstStage) && b.IsFirstStage[item] }

// SetExpiry makes the last item expire at workerTime, on the clock of FromWorker.ClockUs.
func (b *Batch) SetExpiry(workerTime time.Duration) {
	b.ExpiresAtUs = append(padColumn(b.ExpiresAtUs, len(b.Accepts)-1), max(workerTime.Microseconds(), 1))
}

// HasExpired reports whether item may enter no further member at workerTime.
func (b *Batch) HasExpired(item int, workerTime time.Duration) bool {
	return item < len(b.ExpiresAtUs) && b.ExpiresAtUs[item] > 0 && workerTime.Microseconds() >= b.ExpiresAtUs[item]
}

// HasExpiredItem reports whether HasExpired holds for any item.
func (b *Batch) HasExpiredItem(workerTime time.Duration) bool {
	for item := range b.ExpiresAtUs {
		if b.HasExpired(item, workerTime) {
			return true
		}
	}
	return false
}

// GetExpiryTime returns the time from which HasExpired holds, or the zero time. The worker's clock was 0 at clockOrigin.
func (b *Batch) GetExpiryTime(item int, clockOrigin time.Time) time.Time {
	if item >= len(b.ExpiresAtUs) || b.ExpiresAtUs[item] == 0 {
		return time.Time{}
	}
	return clockOrigin.Add(FromMicroseconds(b.ExpiresAtUs[item]))
}

func padColumn[T any](column []T, length int) []T {
	return append(column, make([]T, length-len(column))...)
}

// HasEqualColumns reports whether every required column has an element per item or member.
func (b *Batch) HasEqualColumns() bool {
	itemCount := len(b.Accepts)
	return len(b.Inputs) == itemCount && len(b.BudgetsUs) == itemCount && len(b.Attempts) == itemCount &&
		(b.CountMembers() == 1 || len(b.IsTransactional) == b.CountMembers())
}

// AcceptDecoder decodes one Accept after another without allocating.
type AcceptDecoder struct {
	accept  Accept
	id      pb.RequestID
	request pb.Request
}

// Decode returns an Accept whose Id and Request are not nil. It aliases encoded,
// and the next call overwrites it.
func (d *AcceptDecoder) Decode(encoded []byte) (*Accept, error) {
	*d = AcceptDecoder{accept: Accept{Id: &d.id, Request: &d.request, Route: d.accept.Route[:0]}}
	return &d.accept, d.accept.UnmarshalVTUnsafe(encoded)
}

// CountSlots returns 1 or more, also for a nil hello.
func (h *WorkerHello) CountSlots() int { return max(int(h.GetSlotCount()), 1) }

// CountStages returns 1 or more.
func (h *WorkerHello) CountStages() int { return max(len(h.GetStages()), 1) }
