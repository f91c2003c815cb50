package admission

import (
	"cmp"
	"slices"
	"time"

	"gonum.org/v1/gonum/floats"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// backlogTable is a gateway's copy of a grant's backlogs, with the requests that it has admitted since.
type backlogTable struct {
	grant      *wire.Grant
	stageCount int
	// share is the gateway's part of the workers.
	share float64
	// traffic holds the requests since the last takeTraffic, by class and then by tier.
	traffic []*wire.ClassDemand
	// servedAt holds a table for each tier, of the times, in seconds, at which each backlog will have been served.
	// waitPerWork holds the seconds that a second of the gateway's work adds to them.
	servedAt, waitPerWork [quota.TierCount][]float64
	// By stage: the recent offered work of bursts and surplus, the same weighted by rank, and the part of the bursts.
	recentWork, rankedWork, burstWork [pb.MaxStageIDCount]float64
}

// prediction is the expected cost of one request, in seconds.
type prediction struct {
	route, likelyStages route.Set
	// At serialStages, the request has more parts than the stage has slots.
	serialStages route.Set
	// visits holds the probability of each stage. work includes setup.
	visits, itemWork, work [pb.MaxStageIDCount]float64
	// ownWork is the work in full batches. Unlike work, it does not depend on other streams.
	ownWork [pb.MaxStageIDCount]float64
	// workers is the gateway's share of each stage's workers.
	workers [pb.MaxStageIDCount]float64
	isWarm  bool
	class   int
	// extraSlack is how far the request's deadline exceeds that of the last class.
	extraSlack float64
}

// claim is how a request is tested against the backlogs of its tier.
type claim struct {
	tier quota.Tier
	// rank grows with the stream's recent surplus, from 0. correction is the factor on its predicted waits.
	rank, correction float64
	// amount is the request's work in multiples of that of its stream's usual request.
	amount float64
	// isRareProbe exempts the request from quotas. They admit no surplus, so a stream would stay infeasible until they end.
	isRareProbe bool
	// fitsBucket means that the request fits its stream's reserved bucket.
	fitsBucket bool
	// guaranteedWait is maxLimitShare of the time that the request can wait if fitsBucket holds and the fleet can serve all reservations on its
	// route, and otherwise 0. Unless a stage is saturated, only a longer backlog there refuses the request.
	guaranteedWait float64
	// maxWait is maxLimitShare of the time that the request can wait.
	maxWait float64
}

// hasValidTables reports whether a grant's tables fit a chain of stageCount stages.
func hasValidTables(grant *wire.Grant, stageCount int) bool {
	size := len(grant.ClassDeadlinesUs) * stageCount
	isInvalid := func(a *wire.AccountGrant) bool {
		return !hasLength(size, a.Backlogs, a.BacklogLimits, a.Workers, a.Overloads)
	}
	isInvalidQuota := func(q *wire.QuotaGrant) bool { return int(q.Stage) >= stageCount || len(q.Rates) != quota.TierCount }
	return size > 0 && !slices.ContainsFunc(grant.StageQuotas, isInvalidQuota) &&
		len(grant.SetupWork) == size && len(grant.Accounts) == quota.TierCount && !slices.ContainsFunc(grant.Accounts, isInvalid)
}

func hasLength(length int, tables ...[]float32) bool {
	return !slices.ContainsFunc(tables, func(table []float32) bool { return len(table) != length })
}

// reset adopts a grant with valid tables, whose Demand was created at demandAt. It follows takeTraffic.
func (b *backlogTable) reset(grant *wire.Grant, demandAt time.Duration) {
	b.grant, b.stageCount = grant, len(grant.SetupWork)/len(grant.ClassDeadlinesUs)
	b.share = cmp.Or(float64(grant.Share), 1)
	b.traffic = extendSlice(b.traffic[:0], quota.TierCount*len(grant.ClassDeadlinesUs))
	for tier, tables := range grant.Accounts {
		b.servedAt[tier], b.waitPerWork[tier] = b.servedAt[tier][:0], b.waitPerWork[tier][:0]
		for index, backlog := range tables.Backlogs {
			b.servedAt[tier] = append(b.servedAt[tier], demandAt.Seconds()+float64(backlog))
			b.waitPerWork[tier] = append(b.waitPerWork[tier], 1/(b.share*float64(tables.Workers[index])))
		}
	}
}

// addUnreportedWork adds admitted work that the leader did not know of when it made the grant.
func (b *backlogTable) addUnreportedWork(traffic []*wire.ClassDemand) {
	for _, row := range traffic {
		first := b.insertClass(row.DeadlineUs) * b.stageCount
		for stage, work := range row.AdmittedWork[:min(len(row.AdmittedWork), b.stageCount)] {
			b.addWork(quota.NewTier(row.Tier), first+stage, float64(work), 0)
		}
	}
}

// addWork adds work, which cannot start before seconds, to the backlog at index first, and to those of the looser classes and later tiers.
func (b *backlogTable) addWork(tier quota.Tier, first int, work, seconds float64) {
	for ; int(tier) < quota.TierCount; tier++ {
		servedAt, waitPerWork := b.servedAt[tier], b.waitPerWork[tier]
		for index := first; index < len(servedAt); index += b.stageCount {
			if servedAt[index] < seconds { // max is slower, since it handles NaN
				servedAt[index] = seconds
			}
			servedAt[index] += work * waitPerWork[index]
		}
	}
}

// getTraffic returns the row of class and tier.
func (b *backlogTable) getTraffic(class int, tier quota.Tier) *wire.ClassDemand {
	row := &b.traffic[class*quota.TierCount+int(tier)]
	if *row == nil {
		*row = &wire.ClassDemand{DeadlineUs: b.grant.ClassDeadlinesUs[class], Tier: uint32(tier)}
	}
	return *row
}

// addAtStage adds value to a list of a wire.ClassDemand, which it allocates if needed.
func (b *backlogTable) addAtStage(list *[]float32, stage int, value float64) {
	if *list == nil {
		*list = make([]float32, b.stageCount)
	}
	(*list)[stage] += float32(value)
}

// takeTraffic adds the requests since its previous call to the next Demand of each of gates.
func (b *backlogTable) takeTraffic(gates []*Gate) {
	for _, row := range b.traffic {
		for index := 0; row != nil && index < len(gates); index++ {
			gates[index].next.Classes = mergeTraffic(gates[index].next.Classes, row)
		}
	}
	clear(b.traffic)
}

func mergeTraffic(rows []*wire.ClassDemand, added *wire.ClassDemand) []*wire.ClassDemand {
	index := slices.IndexFunc(rows, func(row *wire.ClassDemand) bool { return row.DeadlineUs == added.DeadlineUs && row.Tier == added.Tier })
	if index < 0 {
		index, rows = len(rows), append(rows, &wire.ClassDemand{DeadlineUs: added.DeadlineUs, Tier: added.Tier})
	}
	sums := listStageLists(rows[index])
	for position, list := range listStageLists(added) {
		*sums[position] = extendSlice(*sums[position], len(*list))
		for stage, value := range *list {
			(*sums[position])[stage] += value
		}
	}
	return rows
}

func listStageLists(row *wire.ClassDemand) [7]*[]float32 {
	return [...]*[]float32{&row.Visits, &row.ItemWork, &row.AdmittedWork, &row.RefusedVisits, &row.RefusedWork, &row.RefusedReserved, &row.BlockedWork}
}

// decayRanks is called once per Demand for the tables.
func (b *backlogTable) decayRanks() {
	floats.Scale(computeKeptShare(1), b.recentWork[:])
	floats.Scale(computeKeptShare(1), b.rankedWork[:])
	floats.Scale(computeKeptShare(1), b.burstWork[:])
}

// classify completes a prediction that has its visits and itemWork.
func (b *backlogTable) classify(cost *prediction, deadlineUs int64) {
	cost.class = b.openClass(deadlineUs)
	deadlinesUs := b.grant.ClassDeadlinesUs
	cost.extraSlack = convertToSeconds(max(deadlineUs-deadlinesUs[len(deadlinesUs)-1], 0))
	for stage := range cost.route.All() {
		cost.workers[stage] = b.share * float64(b.grant.Accounts[quota.TierSurplus].Workers[(len(deadlinesUs)-1)*b.stageCount+stage])
		cost.work[stage] = cost.itemWork[stage] + cost.visits[stage]*float64(b.grant.SetupWork[cost.class*b.stageCount+stage])
	}
}

// tryAdd reports whether the request fits, and records it as admitted or refused.
func (b *backlogTable) tryAdd(now time.Duration, cost *prediction, claim claim) (fullStage int, isAdded bool) {
	b.recordRank(cost, claim)
	seconds := now.Seconds()
	if index := b.findFullBacklog(seconds, cost, claim); index >= 0 {
		fullStage = index % b.stageCount
		if cost.isWarm { // refusals under a cold model say nothing about the fleet
			b.addAtStage(&b.getTraffic(index/b.stageCount, claim.tier).BlockedWork, fullStage, cost.work[fullStage])
			if claim.fitsBucket {
				b.addAtStage(&b.getTraffic(cost.class, claim.tier).RefusedReserved, fullStage, 1)
			}
		}
		b.recordRefusedWork(cost)
		return fullStage, false
	}
	row := b.getTraffic(cost.class, claim.tier)
	for stage := range cost.route.All() {
		// A request counts as amount usual ones, so that one stream's large documents do not change the mean request of its class.
		b.addAtStage(&row.Visits, stage, cost.visits[stage]*claim.amount)
		b.addAtStage(&row.ItemWork, stage, cost.itemWork[stage])
		b.addAtStage(&row.AdmittedWork, stage, cost.work[stage])
		b.addWork(claim.tier, cost.class*b.stageCount+stage, cost.work[stage], seconds)
	}
	return 0, true
}

// recordRefusedWork counts a refused request as demand for replicas, whatever its tier. Its work is omitted while the model is cold.
func (b *backlogTable) recordRefusedWork(cost *prediction) {
	row := b.getTraffic(cost.class, quota.TierSurplus)
	for stage := range cost.route.All() {
		b.addAtStage(&row.RefusedVisits, stage, cost.visits[stage])
		if cost.isWarm {
			b.addAtStage(&row.RefusedWork, stage, cost.work[stage])
		}
	}
}

// recordRank counts refused requests too. A flood then determines the mean rank even while little of it is admitted.
func (b *backlogTable) recordRank(cost *prediction, claim claim) {
	if claim.tier == quota.TierReserved {
		return
	}
	for stage := range cost.route.All() {
		b.recentWork[stage] += cost.work[stage]
		b.rankedWork[stage] += claim.rank * cost.work[stage]
		if claim.tier == quota.TierBurst {
			b.burstWork[stage] += cost.work[stage]
		}
	}
}

// findFullBacklog returns the table index of a backlog that is too long for the request, or -1. It tests the request's
// class and, unless the request is guaranteed, all looser ones, whose work it would delay. The
// request's own work does not count, so that large documents are refused no more often than small ones.
func (b *backlogTable) findFullBacklog(seconds float64, cost *prediction, claim claim) int {
	servedAt, tables := b.servedAt[claim.tier], b.grant.Accounts[claim.tier]
	for stage := range cost.route.All() {
		if claim.guaranteedWait > 0 && !cost.likelyStages.Contains(stage) {
			continue // if reserved requests overload the stage, their reservations shrink
		}
		weight := min(cost.visits[stage]/rareProbability, 1)
		if claim.guaranteedWait > 0 && !route.Set(b.grant.SaturatedStages).Contains(stage) {
			index := cost.class*b.stageCount + stage
			if weight*(servedAt[index]-seconds) > max(float64(tables.BacklogLimits[index])+cost.extraSlack, claim.guaranteedWait) {
				return index
			}
			continue
		}
		margin, factor := overloadMargin*b.computeExposure(stage, claim), 1.0
		if claim.tier == quota.TierBurst && !route.Set(b.grant.SaturatedStages).Contains(stage) {
			margin = 0 // a shorter backlog would only let looser requests start early
		}
		for index := cost.class*b.stageCount + stage; index < len(servedAt); index += b.stageCount {
			if level := tables.Overloads[index]; level >= overloadThreshold {
				// The last term keeps the proportions between floods once the margin has ended.
				factor = max(factor, 1+margin*(float64(level)-overloadThreshold)/(1-overloadThreshold), (1+margin)/(1+overloadMargin))
			}
			wait := weight * max(servedAt[index]-seconds, 0) * claim.correction * factor
			if wait > float64(tables.BacklogLimits[index])+cost.extraSlack {
				return index
			}
		}
	}
	return b.findBacklogBeforeParts(seconds, cost, claim)
}

// computeExposure compares the claim's rank with the mean at stage, so that the streams with the most surplus are refused first.
func (b *backlogTable) computeExposure(stage int, claim claim) float64 {
	if claim.tier == quota.TierReserved {
		return 1
	}
	meanRank := b.rankedWork[stage] / (b.recentWork[stage] + minimumWork)
	ratio := (claim.rank + rankOffset) / (meanRank + rankOffset)
	if claim.tier == quota.TierBurst { // any surplus is refused before a burst, whatever their ranks
		ratio *= b.burstWork[stage] / (b.recentWork[stage] + minimumWork)
	}
	return min(ratio*ratio, maxExposure)
}
