package dispatch

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// A closed link does not show whether its worker has crashed. One that lives keeps the results of its at_most_once batches,
// for which their leaders ask. So the failure of such a batch waits for the worker's next link.

// reconnectTimeout covers a worker's first attempts to reconnect. It delays the outcomes after a crash.
const reconnectTimeout = 2 * workerPingInterval

// lostLinkFailure is the outcome of a request whose batch was open when the link of worker closed.
type lostLinkFailure struct {
	outcome *wire.Item
	worker  *workerLink
	dueAt   time.Duration
}

// reportLostLinkFailures returns the time of the next call. If the worker may be alive, it first reports the intent
// as running. The leader then uses the failure only once that worker has not answered for intentLossDelay.
func (d *Dispatcher) reportLostLinkFailures(now time.Duration) (wakeAt time.Duration) {
	for len(d.lostLinkFailures) > 0 {
		failure := d.lostLinkFailures[0]
		if now < failure.dueAt {
			return failure.dueAt
		}
		isSameProcess := func(other *workerLink) bool { return other.hello.Incarnation == failure.worker.hello.Incarnation }
		if failure.worker.isSilent || slices.ContainsFunc(failure.worker.pools[0].links, isSameProcess) {
			d.report(now, wire.ItemKind_ITEM_KIND_RUNNING, failure.outcome).Nonce = failure.outcome.Nonce
		}
		d.reportProgress(now, failure.outcome)
		d.lostLinkFailures[0], d.lostLinkFailures = lostLinkFailure{}, d.lostLinkFailures[1:]
	}
	return Never
}
