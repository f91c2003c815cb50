package gateway

import (
	"fmt"
	"sync/atomic"

	"example.com/vireo/internal/sys/bytebudget"
)

// reservedShareDivisor adds an eighth to each sharedLimit, which only streams with a reserved_rate can use.
const reservedShareDivisor = 8

// sharedLimit divides a resource between streams, which each count what they hold.
type sharedLimit struct {
	totalAmount, usedAmount int64
}

// newSharedLimit returns a limit of which a single stream without a reservation gets streamAmount.
func newSharedLimit(streamAmount int64) sharedLimit {
	return sharedLimit{totalAmount: bytebudget.ComputeTotal(streamAmount)}
}

// allows reports whether stream, which holds heldAmount, may have more.
func (l sharedLimit) allows(stream *streamEntry, heldAmount int64) bool {
	if stream.ReservedRate > 0 {
		l.totalAmount += l.totalAmount / reservedShareDivisor
	}
	return l.isWithinShare(heldAmount)
}

// isWithinShare is allows without regard to reservations.
func (l sharedLimit) isWithinShare(heldAmount int64) bool {
	return bytebudget.IsWithinShare(heldAmount, l.totalAmount-l.usedAmount)
}

// add changes the use of l and a stream's heldAmount by amount.
func (l *sharedLimit) add(heldAmount *int64, amount int64) {
	l.usedAmount += amount
	*heldAmount += amount
}

func describeShareLimit(stream, resource string) string {
	return fmt.Sprintf("stream %q has reached its share of the gateway's %s", stream, resource)
}

// streamUsage is what one stream holds of the resources that all routes share. It outlives a catalog.
type streamUsage struct {
	bodyBytes atomic.Int64
	// waitSet.mutex guards waitingConnections.
	waitingConnections int64
}

// streamCalls is what one stream holds of a route.
type streamCalls struct {
	openCount, lookupsInFlight, waitingLookupBytes int64
	// queues holds the calls that wait for a leader or a lookup slot, by kind. The kinds take turns, beginning with nextKind.
	queues   [lookupKindCount][]waitingLookup
	nextKind lookupKind
	// isListed means that route.waitingStreams has the stream.
	isListed bool
}

func (r *route) getStreamCallsLocked(stream *streamEntry) *streamCalls {
	for len(r.streams) <= stream.index {
		r.streams = append(r.streams, nil)
	}
	if r.streams[stream.index] == nil {
		r.streams[stream.index] = &streamCalls{}
	}
	return r.streams[stream.index]
}
