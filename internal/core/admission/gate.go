package admission

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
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
	// PartCount is the client's hint, or 0.
	PartCount uint32
	// Deadline is the request's own, or 0 for that of its stream. Remaining is the time left of it.
	Deadline, Remaining time.Duration
	// IsResend means that an earlier attempt is in doubt.
	IsResend bool
	// IsSurplus keeps the request from using its stream's reservation.
	IsSurplus bool
}

// Gate admits or refuses requests for one gateway and cell. It is not safe for
// concurrent use.
type Gate struct {
	chain   *pb.Chain
	streams []streamAccount
	routes  []route.Set // by stream
	model   predictor.Snapshot
	// modelVersion counts the models that have been installed.
	modelVersion uint64

	grant         *wire.Grant // nil until the first grant of a term
	grantBase     demandMark  // of the Demand that grant answers
	backlogs      backlogTable
	usage         usage
	resends       resendBudget
	stageMeters   [pb.MaxStageIDCount]quota.Meter
	platformMeter quota.Meter

	// next collects the next Demand.
	next  *wire.Demand
	marks [demandHistory]demandMark // by sequence, modulo the length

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
	sequence  uint64
	createdAt time.Duration
	usage     usage
	accounts  []*wire.AccountDemand
}

// NewGate returns a Gate that refuses everything until Reset and Install.
func NewGate() *Gate { return &Gate{next: &wire.Demand{Sequence: 1}} }

// Reset drops all credit, because it is bound to the term that has ended.
func (g *Gate) Reset(chain *pb.Chain) {
	g.grant, g.next = nil, &wire.Demand{Sequence: g.next.Sequence + 1}
	g.marks = [demandHistory]demandMark{}
	g.UpdateChain(chain)
}

// UpdateChain adopts a new version of the chain.
func (g *Gate) UpdateChain(chain *pb.Chain) {
	previousRoutes := g.routes
	g.chain, g.routes = chain, route.ListStreamRoutes(chain)
	g.streams = append(g.streams, make([]streamAccount, max(len(chain.GetStreams())-len(g.streams), 0))...)
	for index := range min(len(previousRoutes), len(g.routes)) {
		if previousRoutes[index] != g.routes[index] {
			g.streams[index].usualWork = usualWork{}
		}
	}
}

// NextDemand reports the traffic offered since its previous call.
func (g *Gate) NextDemand(now time.Duration) *wire.Demand {
	demand := g.next
	g.next = &wire.Demand{Sequence: demand.Sequence + 1}
	g.marks[demand.Sequence%demandHistory] = demandMark{sequence: demand.Sequence, createdAt: now, usage: g.usage, accounts: demand.Accounts}
	g.backlogs.decayRanks()
	return demand
}

// Install replaces the current grant. It ignores a grant that does not fit the chain, or
// whose Demand belongs to an earlier term or is older than the current grant's.
func (g *Gate) Install(now time.Duration, grant *wire.Grant) {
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
		g.modelVersion++
	}
	for _, listed := range grant.Streams {
		if int(listed.Stream) < len(g.streams) {
			g.streams[listed.Stream].grant, g.streams[listed.Stream].latenessRate = listed, float64(listed.LatenessRate)
		}
	}
	g.backlogs.reset(grant, mark.createdAt)
	for sequence := mark.sequence + 1; sequence < g.next.Sequence; sequence++ {
		g.backlogs.addUnreportedWork(g.marks[sequence%demandHistory].accounts)
	}
	g.backlogs.addUnreportedWork(g.next.Accounts)
}

func (g *Gate) recordRoundTrip(sequence uint64, roundTrip time.Duration) {
	g.roundTrips[sequence%roundTripCount] = roundTrip
	sorted := g.roundTrips
	slices.Sort(sorted[:])
	g.roundTrip = sorted[roundTripCount*3/4]
}

// predictCost uses the model's prior while it is cold. It returns the time that the
// request would take alone at the stages that it is sure to visit and between them, or 0 if the model is cold.
func (g *Gate) predictCost(cost *prediction, request *Request) (aloneTime time.Duration) {
	cost.route = g.routes[request.Stream]
	for stage := range cost.route.All() {
		itemCount, itemCost := g.predictItems(stage, request)
		probability := g.model.VisitProbability(stage, request.Stream, request.Type)
		visits := probability * itemCount
		cost.visits[stage], cost.itemWork[stage] = visits, visits*itemCost.Seconds()
		cost.ownWork[stage] = cost.itemWork[stage] + visits*g.computeSetupWork(stage) + minimumWork
		if probability >= unlikelyProbability {
			cost.likelyStages |= 1 << stage
		}
		if probability > 1-unlikelyProbability {
			aloneTime += itemCost + g.model.SetupCost(stage)
		}
	}
	g.backlogs.classify(cost, cmp.Or(request.Deadline.Microseconds(), g.chain.Streams[request.Stream].DeadlineUs))
	cost.isWarm = g.model.IsWarmOn(cost.likelyStages)
	if !cost.isWarm {
		return 0
	}
	g.discountSharedRise(&g.streams[request.Stream].usualWork, cost, request.SizeBytes)
	return aloneTime + time.Duration(float64(g.streams[request.Stream].grant.GetTransitTime())*float64(time.Second))
}

// computeSetupWork returns a request's part of the setup of a full batch, in seconds.
func (g *Gate) computeSetupWork(stage int) float64 {
	return g.model.SetupCost(stage).Seconds() / float64(max(g.chain.Stages[stage].MaxBatch, 1))
}

// HasUnavailableRoute reports whether grant refuses some stream for lack of workers.
func (g *Gate) HasUnavailableRoute(grant *wire.Grant) bool {
	return slices.ContainsFunc(g.routes, func(stages route.Set) bool { return stages&route.Set(grant.UnavailableStages) != 0 })
}

// RoundTrip returns the 75th percentile of recent times from Demand to Grant.
func (g *Gate) RoundTrip() time.Duration { return g.roundTrip }

// Admit charges the request to the gate's credit and returns its kind, or refuses it.
func (g *Gate) Admit(now time.Duration, request Request) (kind wire.AdmissionKind, refusal Refusal) {
	if code := g.checkAvailability(now, request.Stream); code != "" {
		return 0, Refusal{Code: code}
	}
	if slices.Contains(g.grant.BlockedStreams, uint32(request.Stream)) {
		return 0, newOverloadRefusal(CauseFailures)
	}
	var cost prediction
	stream := &g.streams[request.Stream]
	isProbe := g.predictCost(&cost, &request) > max(request.Remaining, 0)
	if isProbe && !stream.grant.GetIsModelPessimistic() && !stream.isProbeDue(now) {
		return 0, Refusal{Code: pb.CodeDeadlineInfeasible}
	}
	stream.forgetIdleLimit(now)
	settings := stream.getSettings(g.chain.Streams[request.Stream], float64(g.grant.DefaultShare))
	stream.drain(now, settings)
	amount := stream.recordOffer(request.Stream, &cost, g.next)
	if stream.isRateLimited(settings) {
		return 0, Refusal{Code: pb.CodeRateLimited}
	}
	if stream.isLimitedByLateness(settings, request.IsResend) {
		g.backlogs.recordRefusedWork(&cost, g.next)
		return 0, newOverloadRefusal(CauseLateness)
	}
	kind = wire.AdmissionKind_ADMISSION_KIND_SURPLUS
	if !request.IsSurplus {
		kind = stream.selectKind(settings, amount)
	}
	if isProbe {
		kind = wire.AdmissionKind_ADMISSION_KIND_PROBE
	}
	claim := stream.describeClaim(settings, SelectTier(kind), amount)
	needsPriority := request.IsResend && g.backlogs.findFullBacklog(now.Seconds(), &cost, claim) >= 0
	if request.IsResend && g.resends.hasCredit(&cost, settings) { // it cannot be refused, so new requests must not keep it in doubt
		claim.correction /= resendBacklogFactor
	}
	refusal = g.claimResources(now, &request, &cost, claim)
	if refusal.Code != "" {
		if claim.tier == quota.TierReserved { // all of a flood would otherwise compete with the reserved requests of others
			stream.reservation.Charge(settings.Terms, claim.tier, amount)
		}
		return 0, refusal
	}
	stream.charge(settings, claim.tier, &cost, amount, request.IsResend)
	if needsPriority || !request.IsResend {
		g.resends.chargeRequest(&cost, settings, request.IsResend)
	}
	g.chargeBytes(cost.route, int64(request.PayloadBytes))
	return kind, Refusal{}
}

// claimResources adds the request to the backlogs, unless a resource that the streams share has no room for it.
func (g *Gate) claimResources(now time.Duration, request *Request, cost *prediction, claim claim) Refusal {
	if cause := g.checkByteCredit(request, claim); cause != "" {
		return newOverloadRefusal(cause)
	}
	refusal := g.checkQuotas(now.Seconds(), cost, claim)
	if refusal.Code != "" {
		return refusal
	}
	fullStage, isAdded := g.backlogs.tryAdd(now, cost, claim, g.next)
	if !isAdded {
		return newStageRefusal(CauseBacklog, g.chain.Stages[fullStage])
	}
	g.chargeQuotas(now.Seconds(), cost, claim.tier, request.PayloadBytes)
	return Refusal{}
}

func (g *Gate) checkAvailability(now time.Duration, stream int) (refusalCode string) {
	switch {
	case g.grant == nil || now-g.grantBase.createdAt > grantLifetime:
		return pb.CodeUnavailable
	case g.grant.RefusalCode != "":
		return g.grant.RefusalCode
	case stream >= len(g.routes) || g.routes[stream].From(g.backlogs.stageCount) != 0, g.routes[stream]&route.Set(g.grant.UnavailableStages) != 0:
		return pb.CodeUnavailable
	case g.chain.Streams[stream].Paused:
		return pb.CodeStreamPaused
	}
	return ""
}

// checkByteCredit returns the limit that request exceeds, or "".
func (g *Gate) checkByteCredit(request *Request, claim claim) Cause {
	allowed := usage{g.grant.Bytes, g.grant.LargePayloadBytes}
	if credit, isListed := g.grant.RouteLargePayloadBytes[uint32(g.routes[request.Stream])]; isListed {
		allowed.largePayloadBytes = credit
	}
	if _, isOverShare := slices.BinarySearch(g.grant.StreamsOverByteShare, uint32(request.Stream)); claim.tier == quota.TierReserved && !isOverShare {
		allowed = usage{max(allowed.bytes, g.grant.ReservedBytes), max(allowed.largePayloadBytes, g.grant.ReservedLargePayloadBytes)}
	}
	if request.IsResend {
		allowed.largePayloadBytes += resendOverdraftBytes
	}
	switch {
	case g.usage.bytes-g.grantBase.usage.bytes >= allowed.bytes:
		return CauseMemory
	case request.PayloadBytes >= largePayloadBytes && g.usage.largePayloadBytes-g.grantBase.usage.largePayloadBytes >= allowed.largePayloadBytes:
		return CausePayloads
	}
	return ""
}

func (g *Gate) chargeBytes(stages route.Set, payloadBytes int64) {
	expectedBytes := g.grant.ExpectedBytes
	if len(g.grant.StageBytes) > 0 {
		expectedBytes = findLargestBytes(g.grant.StageBytes, stages)
	}
	g.usage.bytes += max(payloadBytes, expectedBytes) + requestOverheadBytes
	if payloadBytes >= largePayloadBytes {
		g.usage.largePayloadBytes += payloadBytes
	}
}
