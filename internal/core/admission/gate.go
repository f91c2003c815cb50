package admission

import (
	"cmp"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// Request describes a request to Gate.Admit.
type Request struct {
	Stream       int
	SizeBytes    int64
	Type         string
	PayloadBytes int
	Options      []*pb.Option
	// PartCount is the client's hint, or 0.
	PartCount uint32
	// Deadline is the request's own, or 0 for that of its stream. Remaining is the time left of it.
	Deadline, Remaining time.Duration
	// IsResend means that an earlier attempt is in doubt.
	IsResend bool
	// IsSurplus keeps the request from using its stream's reservation.
	IsSurplus bool
}

// Gate admits or refuses one gateway's requests for one cell. It holds what is specific to that cell, and
// shares the rest with the other Gates of its partition.
type Gate struct {
	set  *GateSet
	cell int
	// chain is the version that the cell's leader has announced.
	chain  *pb.Chain
	routes []route.Set // by stream
	// keyedStages have batch_by.
	keyedStages route.Set
	// pool is nil until a grant has named the partition.
	pool *pool

	grant     *wire.Grant // nil until the first grant of a term
	grantBase demandMark  // of the Demand that grant answers
	// tables is the last grant that had any, with those filled in that it omitted. model has yet to be installed in pool.
	tables *wire.Grant
	model  []byte

	streams       []cellStream
	usage         usage
	platformMeter quota.Meter

	// next collects the next Demand.
	next  *wire.Demand
	marks [demandHistory]demandMark // by sequence, modulo the length
	// needsCompleteGrant is set from a change of the leader, or a gap in its grants, until such a grant arrives.
	needsCompleteGrant bool
	// needsByteCredit means that the requests since the last Demand may soon lack it.
	needsByteCredit bool

	roundTrips              [roundTripCount]time.Duration // by sequence, modulo the length
	roundTrip, minRoundTrip time.Duration
	installedAt             time.Duration // of the current grant
	// hadAllGatewaysAt is the last Install at which no other cell's leader counted more gateways.
	hadAllGatewaysAt time.Duration
}

// usage holds totals that only grow; a grant limits their growth since its Demand.
type usage struct {
	bytes             int64
	largePayloadBytes int64
	backgroundBytes   int64
}

// Reset drops all credit, because it is bound to the term that has ended.
func (g *Gate) Reset(chain *pb.Chain) {
	g.UpdateChain(chain)
	g.grant, g.next, g.needsCompleteGrant = nil, &wire.Demand{Sequence: g.next.Sequence + 1}, true
	g.marks = [demandHistory]demandMark{}
	g.discardRoundTrips()
}

// FollowSuccessor replaces Reset after a planned change of the leader. The last grant holds until it expires,
// except for the limits of single streams: they follow from outcomes under a leader that may have been replaced for being slow.
func (g *Gate) FollowSuccessor() {
	g.needsCompleteGrant = true
	g.dropStreamGrants()
	g.discardRoundTrips()
}

func (g *Gate) dropStreamGrants() {
	for index := range g.streams {
		g.streams[index].grant = nil
	}
}

// discardRoundTrips follows a change of the leader, which may have been replaced for being slow.
func (g *Gate) discardRoundTrips() { g.roundTrips, g.roundTrip = [roundTripCount]time.Duration{}, 0 }

// UpdateChain adopts a new version of the chain.
func (g *Gate) UpdateChain(chain *pb.Chain) {
	g.chain, g.routes = chain, route.ListStreamRoutes(chain)
	g.streams, g.keyedStages = extendSlice(g.streams, len(g.routes)), 0
	for index, stage := range chain.GetStages() {
		if len(stage.BatchBy) > 0 {
			g.keyedStages |= 1 << index
		}
	}
}

// extendSlice appends zero values until values has at least length elements.
func extendSlice[T any](values []T, length int) []T {
	return append(values, make([]T, max(length-len(values), 0))...)
}

// predictCost uses the model's prior while it is cold. It returns the time that the
// request would take alone at the stages that it is sure to visit and between them, or 0 if the model is cold.
func (g *Gate) predictCost(cost *prediction, request *Request, usual *usualWork) (aloneTime time.Duration) {
	cost.route = g.routes[request.Stream]
	var partsTime time.Duration
	for stage := range cost.route.All() {
		itemCount, itemCost := g.predictItems(stage, request)
		probability := g.pool.model.VisitProbability(stage, request.Stream, request.Type)
		visits := probability * itemCount
		cost.visits[stage], cost.itemWork[stage] = visits, visits*itemCost.Seconds()
		cost.ownWork[stage] = cost.itemWork[stage] + visits*g.computeSetupWork(stage) + minimumWork
		if probability >= unlikelyProbability {
			cost.likelyStages |= 1 << stage
		}
		if probability > 1-unlikelyProbability {
			aloneTime += itemCost + g.pool.model.SetupCost(stage)
			// Without PartCount, itemCount is the mean of other documents, which does not show that this one is infeasible.
			if extraTime := g.predictPartsTime(stage, itemCount, itemCost); extraTime > 0 && request.PartCount > 0 {
				cost.serialStages |= 1 << stage
				partsTime = max(partsTime, extraTime) // the stages run different parts at the same time
			}
		}
	}
	g.pool.backlogs.classify(cost, cmp.Or(request.Deadline.Microseconds(), g.chain.Streams[request.Stream].DeadlineUs))
	cost.isWarm = g.pool.model.IsWarmOn(cost.likelyStages)
	if !cost.isWarm {
		return 0
	}
	g.discountSharedRise(usual, cost, request.SizeBytes)
	return aloneTime + partsTime + time.Duration(float64(g.streams[request.Stream].grant.GetTransitTime())*float64(time.Second))
}

// computeSetupWork returns a request's part of the setup of a full batch, in seconds.
func (g *Gate) computeSetupWork(stage int) float64 {
	return g.pool.model.SetupCost(stage).Seconds() / float64(route.GetMaxBatch(g.chain.Stages[stage]))
}

// HasUnavailableRoute reports whether grant refuses some stream for lack of workers.
func (g *Gate) HasUnavailableRoute(grant *wire.Grant) bool {
	return slices.ContainsFunc(g.routes, func(stages route.Set) bool { return stages&route.Set(grant.UnavailableStages) != 0 })
}

// RoundTrip returns the 75th percentile of recent times from Demand to Grant. Only this Gate's own methods change it.
func (g *Gate) RoundTrip() time.Duration { return g.roundTrip }

// MinRoundTrip is RoundTrip for the shortest of those times.
func (g *Gate) MinRoundTrip() time.Duration { return g.minRoundTrip }

// Admit charges the request to the gate's credit and returns its kind, or refuses it.
func (g *Gate) Admit(now time.Duration, request Request) (kind wire.AdmissionKind, refusal Refusal) {
	if request.Stream < len(g.routes) && g.chain.Streams[request.Stream].IsBackground() {
		return g.admitBackground(now, &request)
	}
	if code := g.checkAvailability(now, request.Stream); code != "" {
		g.recordUnavailableWork(now, &request)
		return 0, Refusal{Code: code}
	}
	if slices.Contains(g.grant.BlockedStreams, uint32(request.Stream)) {
		return 0, newOverloadRefusal(CauseFailures)
	}
	var cost prediction
	stream, inCell := g.chain.Streams[request.Stream], &g.streams[request.Stream]
	account, terms := g.pool.openAccount(now, request.Stream, stream)
	account.followRoute(g.routes[request.Stream])
	account.followMeasurement(terms.grant.GetIsMeasured())
	aloneTime := g.predictCost(&cost, &request, &account.usualWork)
	isProbe := aloneTime > max(request.Remaining, 0)
	isRareProbe := isProbe && !inCell.grant.GetIsModelPessimistic()
	if isRareProbe && !inCell.isProbeDue(now) {
		if cost.serialStages != 0 { // more replicas would shorten it
			g.pool.backlogs.recordRefusedWork(&cost)
		}
		return 0, Refusal{Code: pb.CodeDeadlineInfeasible}
	}
	g.next.CellRequests++
	amount := g.pool.recordOffer(now, account, &cost)
	limitAccount, limitTerms := account, terms
	if stream.MaxRate > 0 {
		if holder := g.set.findLimitPool(now, request.Stream, g.pool); holder != g.pool {
			limitAccount, limitTerms = holder.openAccount(now, request.Stream, stream)
			holder.countRequest(limitAccount)
		}
		if !limitAccount.checkRateLimit(limitTerms) {
			return 0, Refusal{Code: pb.CodeRateLimited}
		}
	}
	if !inCell.checkLatenessLimit(now, terms.share, request.IsResend) {
		g.pool.backlogs.recordRefusedWork(&cost)
		return 0, newOverloadRefusal(CauseLateness)
	}
	unsharedKeys, firstTier := g.findUnsharedKeys(now, &request)
	kind = wire.AdmissionKind_ADMISSION_KIND_SURPLUS
	if isProbe {
		kind = wire.AdmissionKind_ADMISSION_KIND_PROBE
	} else if !request.IsSurplus && firstTier != quota.TierSurplus {
		kind = account.selectKind(terms, amount)
	}
	g.pool.addUnsharedSetups(&cost, SelectTier(kind), unsharedKeys)
	timeLeft := min(request.Remaining, cmp.Or(request.Deadline, wire.FromMicroseconds(stream.DeadlineUs)))
	claim := account.describeClaim(terms, SelectTier(kind), amount, timeLeft-aloneTime)
	claim.isRareProbe = isRareProbe
	needsPriority := request.IsResend && g.pool.backlogs.findFullBacklog(now.Seconds(), &cost, claim) >= 0
	if request.IsResend && g.pool.resends.hasCredit(&cost, terms) { // it cannot be refused, so new requests must not keep it in doubt
		claim.correction /= resendBacklogFactor
	}
	refusal = g.claimResources(now, &request, &cost, claim)
	account.chargeReservation(terms, quota.ComputeCharge(claim.tier, amount, refusal.Code == ""))
	if refusal.Code != "" {
		return 0, refusal
	}
	if cost.isWarm {
		account.usualWork.add(&cost, terms.share*terms.ReservedRate)
	}
	g.pool.recordPaidSetups(now, cost.class, unsharedKeys)
	limitAccount.chargeRateLimit(limitTerms)
	inCell.chargeLatenessLimit(request.IsResend)
	if needsPriority || !request.IsResend {
		g.pool.resends.chargeRequest(&cost, terms, request.IsResend)
	}
	g.chargeBytes(cost.route, int64(request.PayloadBytes))
	return kind, Refusal{}
}

// claimResources adds the request to the backlogs, unless a resource that the streams share has no room for it.
func (g *Gate) claimResources(now time.Duration, request *Request, cost *prediction, claim claim) Refusal {
	if cause := g.checkByteCredit(request, claim); cause != "" {
		g.needsByteCredit = true
		return newOverloadRefusal(cause)
	}
	refusal := g.checkQuotas(now.Seconds(), cost, claim)
	if refusal.Code != "" {
		return refusal
	}
	fullStage, isAdded := g.pool.backlogs.tryAdd(now, cost, claim)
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
	case !g.pool.hasTables(now) || stream >= len(g.routes) || g.routes[stream].From(g.pool.backlogs.stageCount) != 0:
		return pb.CodeUnavailable
	case g.routes[stream]&route.Set(g.grant.UnavailableStages|g.pool.backlogs.grant.UnavailableStages) != 0:
		return pb.CodeUnavailable
	case g.chain.Streams[stream].IsPaused():
		return pb.CodeStreamPaused
	}
	return ""
}

// checkByteCredit returns the limit that request exceeds, or "".
func (g *Gate) checkByteCredit(request *Request, claim claim) Cause {
	allowed := usage{bytes: g.grant.Bytes, largePayloadBytes: g.grant.LargePayloadBytes}
	if credit, isListed := g.grant.RouteLargePayloadBytes[uint32(g.routes[request.Stream])]; isListed {
		allowed.largePayloadBytes = credit
	}
	if _, isOverShare := slices.BinarySearch(g.grant.StreamsOverByteShare, uint32(request.Stream)); claim.tier == quota.TierReserved && !isOverShare {
		allowed = usage{bytes: max(allowed.bytes, g.grant.ReservedBytes), largePayloadBytes: max(allowed.largePayloadBytes, g.grant.ReservedLargePayloadBytes)}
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
	g.usage.bytes += max(payloadBytes, findLargestBytes(g.grant.StageBytes, stages)) + requestOverheadBytes
	if payloadBytes >= largePayloadBytes {
		g.usage.largePayloadBytes += payloadBytes
	}
	// A credit must last for MaxDemandInterval.
	if payloadBytes >= largePayloadBytes || (g.usage.bytes-g.grantBase.usage.bytes)*int64(2*MaxDemandInterval/DemandInterval) > g.grant.Bytes {
		g.needsByteCredit = true
	}
}
