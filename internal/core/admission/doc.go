// Package admission decides which requests enter the cluster. docs/admission.md states the invariants.
//
// A gateway's Gate gives each request a quota.Tier by its stream's reservation. Each tier has an
// account: for each deadline class and stage, the backlog of that tier and those before it, and the wait
// that the class can afford. A request is tested against its own account only, so no later tier can get it refused.
// Each cell's leader has a Controller, and a gateway takes a partition's accounts from one of them. It adds the
// requests that it admits to its own copy, so a refusal needs no network round trip.
//
//   - pool.go holds a gateway's copy for one partition, and gate.go what is specific to one cell.
//   - demand.go and grant.go are the two ends of the exchange. shares.go sums the streams' charges over the gateways.
//   - stream.go, usual_work.go and shared_costs.go convert a request to the unit of its quota.Account, and reservations.go shrinks reservations that exceed the fleet.
//   - capacity.go derives each class's work and slack from the cost model, and classes.go and backlog_classes.go add classes for requests' own deadlines.
//   - parts.go and batch_keys.go add the parts of a split request, and the setups that batch_by keeps requests from sharing.
//   - transit.go measures the time that a stream's requests need outside the stages.
//   - queue.go estimates a stage's backlogs, and backlog.go tests a request against them.
//   - efficiency.go measures how fast a stage serves those backlogs.
//   - overload.go sets the margin that shortens a backlog once requests are refused anyway.
//   - correction.go corrects a stream's predicted waits by its own outcomes, apart from the time that worker_history.go attributes to lost workers.
//   - shortage.go finds the resource that has made a request late, and enforces the limits of package quota.
//   - lateness.go limits the rate of a stream whose requests keep ending late, whatever the backlogs say.
//   - bytes.go, payload_window.go and platform.go limit what the cost model cannot see.
//
// Deadlines within classRatio form a class. Its slack is its deadline less the time that a mean request needs in its batches. Its
// backlog at a stage is the time that the workers need for the admitted work of that class and all tighter ones, wherever in the chain
// that waits. At each stage of its route, for its own class and every looser one, a request needs
//
//	backlog * correction * margin <= limit
//
// limit is the slack, less what tighter classes will take of it, and less a reserve of 5% to 50%. correction, from 1 to 20, follows the
// stream's late requests. margin is 1 until requests are refused anyway, and then up to 4, but for a burst only at a saturated stage. A request that fits its reserved bucket needs only
// backlog <= max(limit, 0.95 * its own slack) for its own class, unless the stage is saturated or its reservation has shrunk.
//
// In the example of docs/admission.md, the slack is 5,000 - 40 - 10 - 56 for the rest of its batch = 4,894 ms, and the limit
// 0.95 * 4,894 - 120 for a batch - 135 for old reports = 4,394 ms. With the full margin, the backlog is 1,099 ms.
//
// Both types are pure: the caller passes the time, on its own monotonic clock.
// The two clocks are never compared.
package admission

import (
	"time"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// DemandInterval is how often a gateway asks for the tables of a partition that has traffic.
	DemandInterval = 20 * time.Millisecond
	// MaxDemandInterval is how often it asks any other cell for credit.
	MaxDemandInterval = 3 * DemandInterval

	// grantLifetime counts from the moment the Demand was created, so a grant
	// that waited in a socket during a pause is already expired when it is read.
	grantLifetime = 300 * time.Millisecond

	// requestOverheadBytes expresses the platform's fixed cost per request in
	// payload bytes, for both the byte budget and the platform's throughput.
	requestOverheadBytes = 2048

	// minimumWork, in seconds, keeps ratios finite for stages that cost nothing.
	minimumWork = 1e-6
)

// SelectTier returns the tier of a request that was admitted as kind. A probe is surplus.
func SelectTier(kind wire.AdmissionKind) quota.Tier { return quota.NewTier(uint32(kind)) }
