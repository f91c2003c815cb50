package admission

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

const (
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
	// Deadline is the request's own, or 0 for that of its stream. Remaining is the time left of it.
	Deadline, Remaining time.Duration
	// IsResend means that an earlier attempt is in doubt.
	IsResend bool
}

// Gate admits or refuses requests for one gateway and cell. It is not safe for
// concurrent use.
type Gate struct {
	chain   *pb.Chain
	streams []streamAccount
	routes  []route.Set // by stream
	model   predictor.Snapshot

	grant     *wire.Grant // nil until the first grant of a term
	grantBase demandMark  // of the Demand that grant answers
	backlogs  backlogTable
	usage     usage
	// platformServedAt is the time, in seconds, at which the platform will have carried the admitted bytes.
	platformServedAt float64
	traffic          admittedTraffic

	// next collects the next Demand, apart from its streams, which offeringStreams lists.
	next            *wire.Demand
	offeringStreams []int
	marks           [demandHistory]demandMark // by sequence, modulo the length

	roundTrips  [roundTripCount]time.Duration // by sequence, modulo the length
	roundTrip   time.Duration
	installedAt time.Duration // of the current grant
}

// usage holds totals that only grow; a grant limits their growth since its Demand.
type usage struct {
	bytes             int64
	largePayloadBytes int64
}

type demandMark struct {
	sequence     uint64
	createdAt    time.Duration
	usage        usage
	admittedWork []float32
}

// NewGate returns a Gate that refuses everything until Reset and Install.
func NewGate() *Gate { return &Gate{next: &wire.Demand{Sequence: 1}} }

// Reset drops all credit, because it is bound to the term that has ended.
func (g *Gate) Reset(chain *pb.Chain) {
	g.grant, g.next = nil, &wire.Demand{Sequence: g.next.Sequence}
	g.marks = [demandHistory]demandMark{}
	g.UpdateChain(chain)
}

// UpdateChain adopts a new version of the chain.
func (g *Gate) UpdateChain(chain *pb.Chain) {
	g.chain, g.routes = chain, route.ListStreamRoutes(chain)
	g.streams = append(g.streams, make([]streamAccount, max(len(chain.GetStreams())-len(g.streams), 0))...)
}

// NextDemand reports the traffic offered since its previous call.
func (g *Gate) NextDemand(now time.Duration) *wire.Demand {
	demand := g.next
	g.next = &wire.Demand{Sequence: demand.Sequence + 1}
	g.marks[demand.Sequence%demandHistory] = demandMark{sequence: demand.Sequence, createdAt: now, usage: g.usage, admittedWork: demand.AdmittedWork}
	for _, index := range g.offeringStreams {
		stream := &g.streams[index]
		demand.Streams = append(demand.Streams, &wire.StreamDemand{Stream: uint32(index), Requests: stream.offeredRequests, Work: stream.offeredWork})
		stream.offeredRequests, stream.offeredWork = 0, 0
	}
	g.offeringStreams = g.offeringStreams[:0]
	return demand
}

// Install replaces the current grant. It ignores a grant that does not fit the chain, or
// whose Demand belongs to an earlier term or is older than the current grant's.
func (g *Gate) Install(now time.Duration, grant *wire.Grant) {
	if len(grant.ClassDeadlinesUs) == 0 { // as from a leader of the second release, during an upgrade
		addUnlimitedTables(grant, len(g.chain.GetStages()))
	}
	mark := g.marks[grant.GetSequence()%demandHistory]
	if mark.sequence != grant.GetSequence() || mark.sequence <= g.grantBase.sequence || !hasValidTables(grant, len(g.chain.GetStages())) {
		return
	}
	g.grant, g.grantBase = grant, mark
	// The grants that a stall releases together are one observation, not many.
	if now-g.installedAt >= DemandInterval/4 {
		g.recordRoundTrip(mark.sequence, now-mark.createdAt)
	}
	g.installedAt = now
	if len(grant.Model) > 0 {
		_ = g.model.UnmarshalBinary(grant.Model) // an error keeps the previous model
	}
	for _, listed := range grant.StreamShares {
		if int(listed.Stream) < len(g.streams) {
			g.streams[listed.Stream].share = float64(listed.Share)
		}
	}
	g.backlogs.reset(grant, mark.createdAt)
	for sequence := mark.sequence + 1; sequence < g.next.Sequence; sequence++ {
		g.backlogs.addUnreportedWork(g.marks[sequence%demandHistory].admittedWork)
	}
	g.backlogs.addUnreportedWork(g.next.AdmittedWork)
}

func (g *Gate) recordRoundTrip(sequence uint64, roundTrip time.Duration) {
	g.roundTrips[sequence%roundTripCount] = roundTrip
	sorted := g.roundTrips
	slices.Sort(sorted[:])
	g.roundTrip = sorted[roundTripCount*3/4]
}

// predictCost sets cost.itemWork for cost.stages, from the model's prior if it is cold. Both results are 0 then.
func (g *Gate) predictCost(cost *prediction, stream int, sizeBytes int64, documentType string) (itemTime, aloneTime time.Duration) {
	for stage := range cost.stages.All() {
		itemCost := g.model.ItemCost(stage, stream, sizeBytes, documentType)
		cost.itemWork[stage] = itemCost.Seconds()
		itemTime, aloneTime = itemTime+itemCost, aloneTime+itemCost+g.model.SetupCost(stage)
	}
	if !g.model.IsWarmOn(cost.stages) {
		return 0, 0
	}
	return itemTime, aloneTime
}

// RoundTrip returns the 75th percentile of recent times from Demand to Grant.
func (g *Gate) RoundTrip() time.Duration { return g.roundTrip }

// Admit charges the request to the gate's credit and returns "", or returns the
// code of the refusal.
func (g *Gate) Admit(now time.Duration, request Request) (refusalCode string) {
	switch {
	case g.grant == nil || now-g.grantBase.createdAt > grantLifetime:
		return pb.CodeUnavailable
	case g.grant.RefusalCode != "":
		return g.grant.RefusalCode
	case request.Stream >= len(g.routes) || g.backlogs.stageCount != len(g.chain.Stages),
		g.routes[request.Stream]&route.Set(g.grant.UnavailableStages) != 0:
		return pb.CodeUnavailable
	case g.chain.Streams[request.Stream].Paused:
		return pb.CodeStreamPaused
	}
	stream, cost := &g.streams[request.Stream], prediction{stages: g.routes[request.Stream]}
	itemTime, aloneTime := g.predictCost(&cost, request.Stream, request.SizeBytes, request.Type)
	if aloneTime > max(request.Remaining, 0) && !stream.isProbeDue(now) {
		return pb.CodeDeadlineInfeasible
	}
	if stream.offeredRequests++; stream.offeredRequests == 1 {
		g.offeringStreams = append(g.offeringStreams, request.Stream)
	}
	stream.offeredWork += itemTime.Seconds()
	g.backlogs.classify(&cost, cmp.Or(request.Deadline.Microseconds(), g.chain.Streams[request.Stream].DeadlineUs))
	if aloneTime == 0 {
		cost.work = 0
	}
	return g.charge(now, request, &cost)
}

func (g *Gate) charge(now time.Duration, request Request, cost *prediction) (refusalCode string) {
	stream := &g.streams[request.Stream]
	settings := stream.getSettings(g.chain.Streams[request.Stream], float64(g.grant.DefaultShare), newTimeConstants(g.grant.ClassDeadlinesUs))
	if stream.drain(now, settings); stream.isRateLimited(settings) {
		return pb.CodeRateLimited
	}
	g.traffic.decay(now, settings.timeConstants)
	judged := stream.computeStanding(settings, float64(g.grant.Throttle), &g.traffic)
	stream.offeredTime += cost.stageTime
	if !g.hasByteCredit(now, request, judged) || !g.backlogs.hasCapacity(now, cost, judged) {
		g.next.OverloadedRequests++
		return pb.CodeOverloaded
	}
	g.backlogs.addRequest(now, cost, g.next)
	stream.charge(settings, judged.rank, cost, &g.traffic)
	g.chargeBytes(now, int64(request.PayloadBytes))
	return ""
}

func (g *Gate) hasByteCredit(now time.Duration, request Request, judged standing) bool {
	largeBytes := g.grant.LargePayloadBytes - (g.usage.largePayloadBytes - g.grantBase.usage.largePayloadBytes)
	if request.IsResend {
		largeBytes += resendOverdraftBytes
	}
	return g.usage.bytes-g.grantBase.usage.bytes < g.grant.Bytes && (request.PayloadBytes < largePayloadBytes || largeBytes > 0) &&
		g.platformServedAt-now.Seconds() <= judged.allowedShare*float64(g.grant.PlatformLimit)
}

func (g *Gate) chargeBytes(now time.Duration, payloadBytes int64) {
	g.usage.bytes += max(payloadBytes, g.grant.ExpectedBytes) + requestOverheadBytes
	if payloadBytes >= largePayloadBytes {
		g.usage.largePayloadBytes += payloadBytes
	}
	if rate := float64(g.grant.PlatformRate); rate > 0 {
		g.platformServedAt = max(g.platformServedAt, now.Seconds()) + float64(payloadBytes+requestOverheadBytes)/rate
	}
}
