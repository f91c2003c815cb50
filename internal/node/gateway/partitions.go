package gateway

import (
	"sync"

	"example.com/vireo/internal/core/partition"
	"example.com/vireo/internal/protocol/wire"
)

// loadRelay passes the loads of the partitions between their coordinators, which have no links to each other.
type loadRelay struct {
	mutex sync.Mutex
	relay partition.Relay
}

// exchangeLoadsLocked answers a load from the route's leader, and accepts nil.
func (r *route) exchangeLoadsLocked(load *wire.PartitionLoad) {
	if load == nil {
		return
	}
	loads := &r.gateway.cells.loads
	loads.mutex.Lock()
	others := loads.relay.Exchange(r.gateway.getTime(), load)
	loads.mutex.Unlock()
	if len(others) > 0 {
		// An error closes the link, which its reader reports.
		_ = r.leader.link.Send(&wire.FromGateway{Term: r.term, ClockUs: r.gateway.getTime().Microseconds(), PartitionLoads: others})
	}
}
