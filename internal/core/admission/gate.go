package admission

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// A stream that has met only refusals, for probeDelay and at least
	// probeRefusals times, gets one request admitted. A pessimistic model
	// would otherwise never see the evidence that corrects it.
	probeDelay    = 2 * time.Second
	probeRefusals = 10

	// demandHistory covers grantLifetime; an older Demand's grant has expired.
	demandHistory  = 16
	roundTripCount = 32
)

// Request describes a request to Gate.Admit.
type Request struct {
	Stream       int
	SizeBytes    int64
	Type         string
	PayloadBytes int
	// Remaining is the time left until the request's deadline.
	Remaining time.Duration
	// IsResend means that an earlier attempt is in doubt.
	IsResend bool
}

// Gate admits or refuses requests for one gateway and cell. It is not safe for
// concurrent use.
type Gate struct {
	chain   *pb.Chain
	streams []gateStream
	model   predictor.Snapshot
	// routes is indexed by stream. isWarm means that the model is warm on one of them.
	routes []route.Set
	isWarm bool

	grant     *wire.Grant // nil until the first grant of a term
	grantBase demandMark  // of the Demand that grant answers
	usage     usage

	sequence  uint64
	marks     [demandHistory]demandMark // by sequence, modulo the length
	stageWork []float64                 // offered since the last Demand
	// overloadedRequests counts those refusals since the last Demand.
	overloadedRequests uint32
	// lacksCosts means that a request since the last Demand met a cold model.
	lacksCosts bool

	roundTrips  [roundTripCount]time.Duration // by sequence, modulo the length
	roundTrip   time.Duration
	installedAt time.Duration // of the current grant

	// The gateway last ran at activeAt. Until catchUpEndsAt it reads the requests
	// that arrived during a stall of stallTime, so the buckets keep what accrued in it.
	activeAt, stallTime, catchUpEndsAt time.Duration
}

// usage holds totals that only grow; a grant limits their growth since its Demand.
type usage struct {
	borrowedWork      float64
	bytes             int64
	largePayloadBytes int64
}

type demandMark struct {
	sequence  uint64
	createdAt time.Duration
	usage     usage
}

type gateStream struct {
	// balance may be negative: a request is admitted on any positive balance,
	// so that large documents are refused no more often than small ones.
	balance    float64
	refilledAt time.Duration

	offeredRequests uint32
	offeredWork     float64
	offeredBytes    uint64

	refusalCount   int // since the last admission
	firstRefusalAt time.Duration
}

// NewGate returns a Gate that refuses everything until Reset and Install.
func NewGate() *Gate { return &Gate{} }

// Reset drops all credit, because it is bound to the term that has ended, and the
// traffic since the last Demand, which the next leader would take for a surge.
func (g *Gate) Reset(chain *pb.Chain) {
	g.grant = nil
	clear(g.streams)
	clear(g.stageWork)
	g.marks = [demandHistory]demandMark{}
	g.UpdateChain(chain)
}

// UpdateChain adopts a new version of the chain.
func (g *Gate) UpdateChain(chain *pb.Chain) {
	g.chain, g.routes = chain, route.ListStreamRoutes(chain)
	for len(g.streams) < len(chain.GetStreams()) {
		g.streams = append(g.streams, gateStream{})
	}
	if len(g.stageWork) != len(chain.GetStages()) {
		g.stageWork = make([]float64, len(chain.GetStages()))
	}
}

// NextDemand reports the traffic offered since its previous call.
func (g *Gate) NextDemand(now time.Duration) *wire.Demand {
	g.observeActivity(now)
	g.sequence++
	g.marks[g.sequence%demandHistory] = demandMark{sequence: g.sequence, createdAt: now, usage: g.usage}
	demand := &wire.Demand{Sequence: g.sequence, StageWork: slices.Clone(g.stageWork), OverloadedRequests: g.overloadedRequests, LacksCosts: g.lacksCosts}
	clear(g.stageWork)
	g.overloadedRequests, g.lacksCosts = 0, false
	for index := range g.streams {
		stream := &g.streams[index]
		if stream.offeredRequests == 0 {
			continue
		}
		demand.Streams = append(demand.Streams, &wire.StreamDemand{
			Stream: uint32(index), Requests: stream.offeredRequests, Work: stream.offeredWork, PayloadBytes: stream.offeredBytes,
		})
		stream.offeredRequests, stream.offeredWork, stream.offeredBytes = 0, 0, 0
	}
	return demand
}

func (g *Gate) observeActivity(now time.Duration) {
	if gap := now - g.activeAt; gap > DemandInterval*5/4 && gap < grantLifetime {
		g.stallTime, g.catchUpEndsAt = gap, now+gap
	} else if now >= g.catchUpEndsAt {
		g.stallTime = 0
	}
	g.activeAt = now
}

// Install replaces the current grant. It ignores a grant whose Demand belongs
// to an earlier term or is older than the current grant's.
func (g *Gate) Install(now time.Duration, grant *wire.Grant) {
	mark := g.marks[grant.GetSequence()%demandHistory]
	if mark.sequence != grant.GetSequence() || mark.sequence <= g.grantBase.sequence {
		return
	}
	g.grant, g.grantBase = grant, mark
	// The grants that a stall releases together are one observation, not many.
	if now-g.installedAt >= DemandInterval/4 {
		g.recordRoundTrip(mark.sequence, now-mark.createdAt)
	}
	g.installedAt = now
	var model predictor.Snapshot
	if len(grant.Model) > 0 && model.UnmarshalBinary(grant.Model) == nil {
		g.model, g.isWarm = model, slices.ContainsFunc(g.routes, model.IsWarmOn)
	}
}

func (g *Gate) recordRoundTrip(sequence uint64, roundTrip time.Duration) {
	g.roundTrips[sequence%roundTripCount] = roundTrip
	sorted := g.roundTrips
	slices.Sort(sorted[:])
	g.roundTrip = sorted[roundTripCount*3/4]
}

// PredictTime returns the time that a document alone takes along the route of stream, or 0 without a cost model.
func (g *Gate) PredictTime(stream int, sizeBytes int64, documentType string) (predicted time.Duration) {
	if stream >= len(g.routes) || !g.model.IsWarmOn(g.routes[stream]) {
		return 0
	}
	for stage := range g.routes[stream].All() {
		predicted += g.model.SetupCost(stage) + g.model.ItemCost(stage, sizeBytes, documentType)
	}
	return predicted
}

// RoundTrip returns the 75th percentile of recent times from Demand to Grant.
func (g *Gate) RoundTrip() time.Duration { return g.roundTrip }

// Admit charges the request to the gate's credit and returns "", or returns the
// code of the refusal.
func (g *Gate) Admit(now time.Duration, request Request) (refusalCode string) {
	if g.grant == nil || now-g.grantBase.createdAt > grantLifetime {
		return pb.CodeUnavailable
	}
	if g.grant.RefusalCode != "" {
		return g.grant.RefusalCode
	}
	if request.Stream >= len(g.grant.Streams) || request.Stream >= len(g.chain.Streams) {
		return pb.CodeUnavailable // the stream is newer than the grant
	}
	if g.routes[request.Stream]&route.Set(g.grant.UnavailableStages) != 0 {
		return pb.CodeUnavailable
	}
	if g.chain.Streams[request.Stream].Paused {
		return pb.CodeStreamPaused
	}
	stream, credit := &g.streams[request.Stream], g.grant.Streams[request.Stream]
	refusalCode = g.charge(now, request, stream, credit)
	if refusalCode == "" || !credit.Capped && stream.isProbeDue(now) {
		stream.refusalCount = 0
		g.usage.bytes += int64(request.PayloadBytes) + requestOverheadBytes
		if request.PayloadBytes >= largePayloadBytes {
			g.usage.largePayloadBytes += int64(request.PayloadBytes)
		}
		return ""
	}
	if stream.refusalCount == 0 {
		stream.firstRefusalAt = now
	}
	stream.refusalCount++
	if refusalCode == pb.CodeOverloaded {
		g.overloadedRequests++
	}
	return refusalCode
}

func (g *Gate) charge(now time.Duration, request Request, stream *gateStream, credit *wire.StreamCredit) (refusalCode string) {
	var stageCosts [pb.MaxStageCount]time.Duration
	var itemTime, setupTime time.Duration
	if stages := g.routes[request.Stream]; g.isWarm {
		for stage := range stages.All() {
			stageCosts[stage] = g.model.ItemCost(stage, request.SizeBytes, request.Type)
			itemTime, setupTime = itemTime+stageCosts[stage], setupTime+g.model.SetupCost(stage)
		}
		if setupTime+itemTime > request.Remaining && g.model.IsWarmOn(stages) {
			return pb.CodeDeadlineInfeasible
		}
	} else {
		g.lacksCosts = true
	}
	for stage := range g.stageWork {
		g.stageWork[stage] += stageCosts[stage].Seconds()
	}
	work := max(itemTime.Seconds(), minimumWork)
	stream.offeredRequests++
	stream.offeredWork += work
	stream.offeredBytes += uint64(request.PayloadBytes)

	g.observeActivity(now)
	stream.refill(now, credit, g.stallTime)
	switch {
	case g.usage.bytes-g.grantBase.usage.bytes >= g.grant.Bytes,
		!g.hasWindowRoom(request):
		return pb.CodeOverloaded
	case stream.balance > 0:
		stream.balance -= work
	case g.usage.borrowedWork-g.grantBase.usage.borrowedWork < float64(credit.BorrowLimit):
		g.usage.borrowedWork += work
	case credit.Capped:
		return pb.CodeRateLimited
	default:
		return pb.CodeOverloaded
	}
	return ""
}

func (g *Gate) hasWindowRoom(request Request) bool {
	room := g.grant.LargePayloadBytes - (g.usage.largePayloadBytes - g.grantBase.usage.largePayloadBytes)
	if request.IsResend {
		room += resendOverdraftBytes
	}
	return request.PayloadBytes < largePayloadBytes || room > 0
}

func (s *gateStream) refill(now time.Duration, credit *wire.StreamCredit, stallTime time.Duration) {
	depth := float64(credit.Depth) + float64(credit.Rate)*stallTime.Seconds()
	s.balance = min(s.balance+float64(credit.Rate)*max(now-s.refilledAt, 0).Seconds(), depth)
	s.refilledAt = max(now, s.refilledAt)
}

func (s *gateStream) isProbeDue(now time.Duration) bool {
	return s.refusalCount >= probeRefusals && now-s.firstRefusalAt >= probeDelay
}
