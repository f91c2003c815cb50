// Package bytebudget divides a fixed amount of memory between owners whose callers wait for it.
//
// Half of a budget is only for owners that hold nothing, and an owner gets no more of the other half than it leaves.
// The owner that holds least is served first, and its callers in order. So no owner's callers can starve another's.
package bytebudget

import (
	"container/list"
	"context"
	"sync"
)

// Budget is safe for concurrent use.
type Budget struct {
	totalBytes int64

	mutex     sync.Mutex
	freeBytes int64
	heldBytes map[string]int64
	// queues has the waiting reservations of each owner that has any.
	queues map[string]*list.List
}

// Reservation is a part of a Budget. A nil one holds nothing.
type Reservation struct {
	budget    *Budget
	owner     string
	sizeBytes int64
	granted   chan struct{}
}

// New returns a budget of totalBytes.
func New(totalBytes int64) *Budget {
	return &Budget{totalBytes: totalBytes, freeBytes: totalBytes, heldBytes: map[string]int64{}, queues: map[string]*list.List{}}
}

// Reserve waits until owner may have sizeBytes more, or half of the budget if that is less. It fails only if ctx ends.
func (b *Budget) Reserve(ctx context.Context, owner string, sizeBytes int64) (*Reservation, error) {
	r := &Reservation{budget: b, owner: owner, sizeBytes: min(sizeBytes, b.totalBytes/2), granted: make(chan struct{})}
	b.mutex.Lock()
	if b.queues[owner] == nil {
		b.queues[owner] = list.New()
	}
	element := b.queues[owner].PushBack(r)
	b.grantLocked()
	b.mutex.Unlock()

	select {
	case <-r.granted:
		return r, nil
	case <-ctx.Done():
	}
	b.mutex.Lock()
	defer b.mutex.Unlock()
	select {
	case <-r.granted:
		b.chargeLocked(owner, -r.sizeBytes)
	default:
		b.dequeueLocked(owner, element)
	}
	b.grantLocked()
	return nil, ctx.Err()
}

// Resize sets the size of r without a wait, once its holder knows how much it uses.
func (r *Reservation) Resize(sizeBytes int64) {
	if r == nil {
		return
	}
	r.budget.mutex.Lock()
	defer r.budget.mutex.Unlock()
	r.budget.chargeLocked(r.owner, sizeBytes-r.sizeBytes)
	r.sizeBytes = sizeBytes
	r.budget.grantLocked()
}

// Release may be repeated.
func (r *Reservation) Release() { r.Resize(0) }

func (b *Budget) chargeLocked(owner string, sizeBytes int64) {
	b.freeBytes -= sizeBytes
	b.heldBytes[owner] += sizeBytes
	if b.heldBytes[owner] == 0 {
		delete(b.heldBytes, owner)
	}
}

func (b *Budget) dequeueLocked(owner string, element *list.Element) {
	b.queues[owner].Remove(element)
	if b.queues[owner].Len() == 0 {
		delete(b.queues, owner)
	}
}

func (b *Budget) grantLocked() {
	for len(b.queues) > 0 {
		var first *list.Element
		var heldBytes int64
		for owner, queue := range b.queues {
			if first == nil || b.heldBytes[owner] < heldBytes {
				first, heldBytes = queue.Front(), b.heldBytes[owner]
			}
		}
		r := first.Value.(*Reservation)
		if r.sizeBytes > b.freeBytes || heldBytes > 0 && heldBytes+r.sizeBytes > b.freeBytes-b.totalBytes/2 {
			return
		}
		b.dequeueLocked(r.owner, first)
		b.chargeLocked(r.owner, r.sizeBytes)
		close(r.granted)
	}
}
