// Package dispatch moves requests along their routes. It has two pure state
// machines, which the nodes and the simulators both run: messages and the time go
// in, and TakeOutput returns the messages to send and the records to log.
//
//   - A Leader serves one term of one cell. It decides what is logged for each
//     request, sends requests to dispatchers from their last checkpoint, finds the
//     ones that were lost, and issues credit. The leader of the lowest cell is also
//     the coordinator: it gives the hosts their roles, and plans the stages' budgets.
//   - A Dispatcher is one host. For each stage of which it is a shard, it queues requests
//     of all cells, runs them on its part of the stage's workers, and passes them on.
//
// A Dispatcher holds nothing that cannot be recomputed, and may drop or duplicate
// any item. Any number of them may dispatch one stage. Safety rests on the
// Leader alone:
//   - A report counts only if its base is the request's current checkpoint, so a
//     request's effects and its result come from one execution.
//   - A report counts only with the capability of its request, so a worker can report only
//     on requests that it was given.
//   - A request reaches a stage with an external effect only from a checkpoint, or
//     an accept, that has committed.
//   - An at_most_once stage runs a request only under a committed intent. A request
//     has one open intent at most, which only its nonce revokes, and is not sent
//     again while it has one. The batch goes only to the worker that the intent names.
//   - A report is acknowledged only after the records that it caused, and all earlier
//     ones, have committed. Until then its dispatcher repeats it to each new leader.
//   - A cancelled request gets no new intent, and ends only when it is at the Leader
//     or no dispatcher holds it.
//   - The parts of a request start only from a list that has committed. These rules hold for
//     each of them, and their parent continues only after the last one has ended. Its accept fixes
//     its join, and its outcome covers the stages and the doubts of all parts.
//
// Progress rests on the Leader too: it takes inventories of what the dispatchers
// hold, and sends again what none of them has.
//
// An item is a copy of a request on its way, with its input, its uncommitted effects and its base, the checkpoint that it started from.
// A shard drops a second copy with the same base. Each transfer has its own way to survive a loss:
//
//	from                to                  acknowledged                  otherwise
//	a leader or a host  a shard             by the answer to a ping       sent to another shard, or returned to its leader
//	a host              a leader            once its records commit       repeated to each new leader
//	a worker            a host or a leader  never                         found by an inventory
//
// The hosts' answers to a leader's probes carry their roles and their stages' summaries. From them each leader ranks the shards for
// its own items. The coordinator's ranking is the roster, and a host follows that of the lowest cell that it hears. With enough dedicated
// hosts the log nodes are in reserve: they have no roles, and connect only to their own cell.
package dispatch

import (
	"math"
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// Never is the wake time of a state machine without a pending timer.
const Never = scheduler.Never

// LinkID names a connection that delivers messages in order. The caller chooses it.
// It is never 0, and is higher for each later connection of a process.
type LinkID uint64

// Send is a message for a leader or a dispatcher. Neither side modifies it afterwards.
type Send struct {
	Link    LinkID
	Message *wire.DispatchMessage
}

// RequestID identifies a request within its cell.
type RequestID struct{ Term, Sequence uint64 }

func getRequestID(item *wire.Item) RequestID { return RequestID{item.Term, item.Sequence} }

// computeHash gives the consecutive requests of a term consecutive hashes.
func (id RequestID) computeHash() uint64 { return id.Sequence }

func toMicroseconds(duration time.Duration) uint32 {
	return uint32(min(max(duration.Microseconds(), 0), math.MaxUint32))
}

func readHistory(item *wire.Item) scheduler.History {
	return scheduler.History{
		TotalTime: wire.FromMicroseconds(item.TotalTimeUs), EarlierWait: wire.FromMicroseconds(item.EarlierWaitUs),
		PlannedSlack: wire.FromMicroseconds(item.PlannedSlackUs), ResultSlack: wire.FromMicroseconds(item.ResultSlackUs),
		ShorterDeadline: wire.FromMicroseconds(item.ShorterDeadlineUs),
	}
}

func writeHistory(item *wire.Item, history scheduler.History) {
	item.TotalTimeUs, item.EarlierWaitUs = history.TotalTime.Microseconds(), history.EarlierWait.Microseconds()
	item.PlannedSlackUs, item.ResultSlackUs = history.PlannedSlack.Microseconds(), history.ResultSlack.Microseconds()
	item.ShorterDeadlineUs = history.ShorterDeadline.Microseconds()
}

// CountOutputBytes returns the size of what stages have added to item. A nested message counts with its encoding, so that no field is omitted.
func CountOutputBytes(item *wire.Item) int {
	sizeBytes := len(item.Input) + item.Failure.SizeVT() + item.ResumePoint.SizeVT()
	for _, effect := range item.Effects {
		sizeBytes += len(effect.Data)
	}
	return sizeBytes
}

// truncate empties values without keeping their targets alive.
func truncate[T any](values []T) []T {
	clear(values)
	return values[:0]
}
