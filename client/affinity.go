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
		index := slot.Hash(call.request.Stream, call.request.Key).FindCell(len(c.homeGateways))
		if session := c.homeGateways[index].session.Load(); session.takesCall() {
			return session
		}
	}
	return c.pickSession()
}

func (c *Client) getBatchInterval() time.Duration {
	return max(minBatchInterval, time.Duration(len(c.gateways))*time.Second/maxBatchRate)
}
