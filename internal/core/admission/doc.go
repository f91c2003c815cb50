// Package admission decides which requests enter a cell.
//
// The decision is made in two places. The leader's Controller predicts whether
// the accepted work, plus the traffic that reservations protect, still finishes
// by its deadlines, and turns the remaining room into short-lived credits. Each
// gateway's Gate spends those credits, so a refusal needs no network round trip.
//
// Both types are pure: the caller passes the time, on its own monotonic clock.
// The two clocks are never compared.
package admission

import "time"

const (
	// DemandInterval is how often a gateway asks for credit.
	DemandInterval = 20 * time.Millisecond

	// grantLifetime counts from the moment the Demand was created, so a grant
	// that waited in a socket during a pause is already expired when it is read.
	grantLifetime = 200 * time.Millisecond

	// requestOverheadBytes expresses the platform's fixed cost per request in
	// payload bytes, for both the byte budget and the platform's throughput.
	requestOverheadBytes = 2048

	// minimumWork keeps credits meaningful for stages that cost nothing.
	minimumWork = 1e-6
)
