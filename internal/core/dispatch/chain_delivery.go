package dispatch

import (
	"slices"
	"time"

	"example.com/vireo/internal/protocol/wire"
)

// A chain can have megabytes, so a leader sends each version once on a host's link. The host keeps
// the last one of each link, because it ignores a leader for as long as it takes that one to be deposed.

// maxLeaseTime is how long after a leader's last probe a host may still start batches. It allows for that probe's delay.
const maxLeaseTime = leaseTimeout + heardTimeout

// IsChainInEffect reports whether every host that can still start a batch follows the present chain.
func (l *Leader) IsChainInEffect(now time.Duration) bool {
	isBehind := func(h *host) bool { return h.status.GetChainVersion() != l.table.Chain.Version }
	return now-maxLeaseTime >= l.chainChangedAt || now >= l.hostLostAt+maxLeaseTime && !slices.ContainsFunc(l.hosts, isBehind)
}

// recordChain returns the encoded chain that the host must apply if it follows probe, or nil if cell has that already.
func (d *Dispatcher) recordChain(cell *cellSession, link LinkID, probe *wire.Probe) []byte {
	if len(probe.Chain) > 0 {
		d.chainByLink[link] = probe.Chain
	} else if link == cell.link {
		return nil
	}
	return d.chainByLink[link]
}
