package admission

import (
	"slices"
	"time"

	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// demandHistory covers grantLifetime; an older Demand's grant has expired.
	demandHistory  = 16
	roundTripCount = 32
)

// demandMark describes a Demand that has been sent, and is never modified since.
type demandMark struct {
	demand    *wire.Demand
	createdAt time.Duration
	usage     usage
}

// IsDemandDue reports whether the caller, which asks every DemandInterval, should send NextDemand.
func (g *Gate) IsDemandDue(now time.Duration) bool {
	if g.needsCompleteGrant || g.needsByteCredit || g.grant.RefusalCode != "" {
		return true
	}
	if g.pool.selectSource(now) == g && (now < g.pool.busyUntil || g.pool.source != g) {
		return true
	}
	return now-g.marks[(g.next.Sequence-1)%demandHistory].createdAt > MaxDemandInterval-DemandInterval/2
}

// NextDemand reports the traffic offered since its previous call.
func (g *Gate) NextDemand(now time.Duration) *wire.Demand {
	demand := g.next
	// Any cell's first grant may be the only one of its partition.
	demand.NeedsCompleteGrant, demand.NeedsTables = g.needsCompleteGrant, g.needsCompleteGrant
	if pool := g.pool; pool != nil {
		pool.takeTraffic()
		if pool.selectSource(now) == g {
			demand.NeedsTables, demand.Streams = true, pool.takeOffers(now, g.needsCompleteGrant || pool.source != g)
			pool.backlogs.decayRanks()
		}
	}
	for index := 0; g.needsCompleteGrant && index < len(g.streams); index++ {
		if grant := g.streams[index].grant; grant.GetLatenessRate() > 0 {
			demand.LimitedStreams = append(demand.LimitedStreams, grant)
		}
	}
	demand.OtherStartUsages = g.sumOtherStartUsages(now)
	g.next, g.needsByteCredit = &wire.Demand{Sequence: demand.Sequence + 1}, false
	g.marks[demand.Sequence%demandHistory] = demandMark{demand: demand, createdAt: now, usage: g.usage}
	return demand
}

// Install replaces the current grant, and takes ownership of grant. It ignores one that does not fit the chain or
// extends a grant that was not installed, or whose Demand belongs to an earlier term or is older than the current grant's.
func (g *Gate) Install(now time.Duration, grant *wire.Grant) {
	mark, installedSequence := g.marks[grant.GetSequence()%demandHistory], g.grantBase.demand.GetSequence()
	if mark.demand.GetSequence() != grant.GetSequence() || grant.GetSequence() <= installedSequence {
		return
	}
	isComplete, hasTables := grant.BaseSequence == 0, len(grant.Accounts) > 0
	hasBase := isComplete || g.grant != nil && grant.BaseSequence == installedSequence
	if hasBase && hasTables && !isComplete {
		fillOmittedTables(grant, g.tables)
	}
	hasValidQuota := grant.PlatformQuota == nil || len(grant.PlatformQuota.Rates) == quota.TierCount
	if !hasBase || !hasValidQuota || hasTables && !hasValidTables(grant, len(g.chain.GetStages())) {
		g.needsCompleteGrant = true
		return
	}
	g.grant, g.grantBase = grant, mark
	g.needsCompleteGrant = g.needsCompleteGrant && !isComplete
	g.recordRoundTrip(now, mark)
	g.installStreams(grant)
	if g.pool == nil || g.pool.partition != grant.Partition {
		g.set.joinPool(g, grant.Partition)
	}
	if g.set.updateGatewayCount(now, grant.GatewayCount) {
		g.hadAllGatewaysAt = now
	}
	if len(grant.Model) > 0 {
		g.model = grant.Model
	}
	if !hasTables {
		return
	}
	g.tables = grant
	if mark.createdAt >= g.pool.demandAt && (g.pool.source == g || !g.pool.hasTables(now) || g.pool.selectSource(now) == g) {
		g.pool.installTables(g)
	}
}

func (g *Gate) installStreams(grant *wire.Grant) {
	if grant.BaseSequence == 0 {
		g.dropStreamGrants()
	}
	for _, listed := range grant.Streams {
		if int(listed.Stream) < len(g.streams) {
			stream := &g.streams[listed.Stream]
			stream.grant, stream.hasProbeCredit = listed, stream.hasProbeCredit || listed.IsModelPessimistic
		}
	}
}

func (g *Gate) recordRoundTrip(now time.Duration, mark demandMark) {
	// The grants that a stall releases together are one observation, not many.
	if now-g.installedAt >= DemandInterval/4 {
		g.roundTrips[mark.demand.Sequence%roundTripCount] = now - mark.createdAt
		sorted := g.roundTrips
		slices.Sort(sorted[:])
		g.minRoundTrip, g.roundTrip = sorted[0], sorted[roundTripCount*3/4]
	}
	g.installedAt = now
}

// listTables returns the tables of grant, in a fixed order.
func listTables(grant *wire.Grant) []*[]float32 {
	tables := []*[]float32{&grant.SetupWork}
	for _, account := range grant.Accounts {
		tables = append(tables, &account.Backlogs, &account.BacklogLimits, &account.Workers, &account.Overloads)
	}
	return tables
}

// fillOmittedTables reverses sentState.omitUnchangedTables.
func fillOmittedTables(grant, previous *wire.Grant) {
	if previous == nil || len(previous.Accounts) != len(grant.Accounts) {
		return
	}
	if len(grant.ClassDeadlinesUs) == 0 {
		grant.ClassDeadlinesUs = previous.ClassDeadlinesUs
	}
	previousTables := listTables(previous)
	for index, table := range listTables(grant) {
		if len(*table) == 0 {
			*table = *previousTables[index]
		}
	}
}
