package client

import (
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/protocol/slot"
)

// Each gateway is the home of one range of key slots. Cells own ranges too, so a gateway then exchanges
// full messages with a few leaders, not small ones with all. See journal/gateway-choice.md.

const (
	// A session's batches are at least minBatchInterval apart, and all sessions together send at most maxBatchRate per second.
	minBatchInterval = 500 * time.Microsecond
	maxBatchRate     = 12_000
)

// sortByAddress returns the gateways in an order on which all clients with the same addresses agree.
func sortByAddress(gateways []*gateway) []*gateway {
	return slices.SortedFunc(slices.Values(gateways), func(a, b *gateway) int { return strings.Compare(a.target, b.target) })
}

// pickSessionFor prefers the key's home gateway for the first attempt of call. Later attempts rotate, since that gateway may be what failed.
func (c *Client) pickSessionFor(call *call) *session {
	if len(c.homeGateways) > 1 && call.attemptCount == 0 {
		if session := c.pickHomeSession(slot.Hash(call.request.Stream, call.request.Key)); session != nil {
			return session
		}
	}
	return c.pickSession()
}

// pickHomeSession returns the session of the home gateway of digest, or of one adjacent gateway, or nil. Skipped
// calls that rotated would give every gateway a few requests for every leader, each in a packet of its own.
func (c *Client) pickHomeSession(digest slot.Digest) *session {
	count := len(c.homeGateways)
	home := c.homeGateways[digest.FindCell(count)].session.Load()
	if home.takesCall() {
		return home
	}
	// The lower half of a range moves to the previous gateway, and the upper half to the next.
	halfIndex := digest.FindCell(2 * count)
	adjacentIndex := (halfIndex/2 + halfIndex%2*2 - 1 + count) % count
	if adjacent := c.homeGateways[adjacentIndex].session.Load(); adjacent.takesCall() {
		return adjacent
	}
	// While one cell has no leader, no gateway is serving, but all still serve the other cells.
	if home != nil && home.isLeaderless() && home.countReachableCells() > 0 && c.findBetterConnectedSession(home) == nil && home.balance.drawCall() {
		return home
	}
	return nil
}

func (c *Client) getBatchInterval() time.Duration {
	return max(minBatchInterval, time.Duration(len(c.gateways))*time.Second/maxBatchRate)
}
