// Package admission decides which requests enter a cell. docs/admission.md gives the rules as formulas.
//
// One model answers whether a request fits: for each deadline class and stage, the backlog that
// a new request would wait for, and the wait that the class can afford. The leader's Controller
// keeps that table and sends it to the gateways. Each gateway's Gate adds the requests that it
// admits to its own copy, so a refusal needs no network round trip.
//
//   - capacity.go derives each class's work and slack from the cost model.
//   - queue.go estimates a stage's backlogs, and stream.go ranks a request by its reservation.
//   - throttle.go lowers all limits while accepted requests are late.
//   - platform.go and payload_window.go limit what the cost model cannot see.
//
// Both types are pure: the caller passes the time, on its own monotonic clock.
// The two clocks are never compared.
package admission

import (
	"time"

	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// DemandInterval is how often a gateway asks for credit.
	DemandInterval = 20 * time.Millisecond

	// grantLifetime counts from the moment the Demand was created, so a grant
	// that waited in a socket during a pause is already expired when it is read.
	grantLifetime = 200 * time.Millisecond

	// requestOverheadBytes expresses the platform's fixed cost per request in
	// payload bytes, for both the byte budget and the platform's throughput.
	requestOverheadBytes = 2048

	// minimumWork, in seconds, keeps ratios finite for stages that cost nothing.
	minimumWork = 1e-6
)

// SelectTier returns the tier of a request that was admitted as kind. A probe is surplus.
func SelectTier(kind wire.AdmissionKind) scheduler.Tier { return scheduler.NewTier(uint32(kind)) }
