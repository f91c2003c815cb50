package cell

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"example.com/vireo/internal/protocol/feature"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// checkFeatureLevel returns nil if the cell may log level. Unless the cell has that level already, every
// member and every connected dispatcher must answer that it supports it, as do all of its callers.
// With wasConfirmed they have done so before, in a dry run, and only a majority of the voters has to answer again.
// A member that was downgraded in between stops at the entry.
func (n *Node) checkFeatureLevel(ctx context.Context, level uint32, wasConfirmed bool) error {
	if level <= max(feature.Base, n.ledger.Chain().GetFeatureLevel()) {
		return nil
	}
	namesByAddress := map[string]string{}
	voterAddresses := map[string]bool{}
	for _, member := range n.log.Status().Members {
		if member.Voter {
			voterAddresses[member.Address] = true
		}
		if member.Name != n.name { // its own address need not be reachable from here
			namesByAddress[member.Address] = member.Name
		}
	}
	for _, caller := range n.mux.ListCallers() {
		if caller.Address != "" {
			namesByAddress[caller.Address] = caller.Name
		}
	}
	var probes errgroup.Group
	var silentVoterCount atomic.Int64
	for address, name := range namesByAddress {
		probes.Go(func() error {
			oldest, err := n.dialer.FetchOldestNode(ctx, address)
			if err != nil {
				if wasConfirmed && (!voterAddresses[address] || 2*int(silentVoterCount.Add(1)) < len(voterAddresses)) {
					return nil
				}
				return fmt.Errorf("node %q must confirm feature level %d, but did not answer: %w", name, level, err)
			}
			return checkOldestNode(oldest, name, level)
		})
	}
	return cmp.Or(probes.Wait(), ctx.Err(), checkOldestNode(n.mux.BuildGreeting().OldestNode, n.name, level))
}

// checkOldestNode takes oldest from the greeting of the node called serverName.
func checkOldestNode(oldest *wire.NodeInfo, serverName string, level uint32) error {
	return transport.CheckFeatureLevel(&wire.NodeInfo{Name: cmp.Or(oldest.Name, serverName), FeatureLevel: oldest.FeatureLevel}, level)
}

// enforceFeatureLevel disconnects older nodes before they hear of a chain that they would misread.
func (n *Node) enforceFeatureLevel() {
	n.mux.RequireFeatureLevel(n.ledger.Chain().GetFeatureLevel())
}
