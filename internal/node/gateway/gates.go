package gateway

import (
	"sync"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/protocol/wire"
)

// gateSet lets the routes share one admission.GateSet. The holder of mutex locks no other.
type gateSet struct {
	mutex sync.Mutex
	gates admission.GateSet
}

func (s *gateSet) newGate(cell int) lockedGate {
	return lockedGate{&s.mutex, s.gates.NewGate(cell)}
}

// lockedGate has the methods of admission.Gate. Their caller holds the mutex of its route.
type lockedGate struct {
	mutex *sync.Mutex
	gate  *admission.Gate
}

func (g lockedGate) RoundTrip() time.Duration { return g.gate.RoundTrip() }

func (g lockedGate) MinRoundTrip() time.Duration { return g.gate.MinRoundTrip() }

func (g lockedGate) Reset(chain *pb.Chain) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gate.Reset(chain)
}

func (g lockedGate) FollowSuccessor() {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gate.FollowSuccessor()
}

func (g lockedGate) UpdateChain(chain *pb.Chain) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gate.UpdateChain(chain)
}

func (g lockedGate) IsDemandDue(now time.Duration) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gate.IsDemandDue(now)
}

func (g lockedGate) NextDemand(now time.Duration) *wire.Demand {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gate.NextDemand(now)
}

func (g lockedGate) Install(now time.Duration, grant *wire.Grant) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	g.gate.Install(now, grant)
}

func (g lockedGate) HasUnavailableRoute(grant *wire.Grant) bool {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gate.HasUnavailableRoute(grant)
}

func (g lockedGate) Admit(now time.Duration, request admission.Request) (wire.AdmissionKind, admission.Refusal) {
	g.mutex.Lock()
	defer g.mutex.Unlock()
	return g.gate.Admit(now, request)
}
