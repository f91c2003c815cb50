package transport

import (
	"sync/atomic"
)

// Traffic counts both directions of the connections that a Mux has accepted on one channel. Each
// connection has one such end, so the sum over all log nodes and dispatchers covers the cluster once.
type Traffic struct {
	// Bytes includes TLS's overhead. Messages leaves out keepalives and the calls of ChannelControl.
	Bytes, Messages atomic.Int64
	// CrossZoneBytes is the part of Bytes between two nodes that name different zones.
	CrossZoneBytes atomic.Int64
	// Segments counts TCP's, with acknowledgements. Each link adds its own once per tick, on Linux only.
	Segments atomic.Int64
}

// The methods below do nothing for the nil Traffic of a dialed connection.

func (t *Traffic) addBytes(count int, isCrossZone bool) {
	if t == nil {
		return
	}
	t.Bytes.Add(int64(count))
	if isCrossZone {
		t.CrossZoneBytes.Add(int64(count))
	}
}

func (t *Traffic) addMessages(count int) {
	if t != nil {
		t.Messages.Add(int64(count))
	}
}

// ListTraffic returns the counters of each channel that mux serves.
func (mux *Mux) ListTraffic() map[Channel]*Traffic {
	traffic := map[Channel]*Traffic{}
	for _, listener := range mux.listeners {
		traffic[listener.channel] = listener.traffic
	}
	return traffic
}
