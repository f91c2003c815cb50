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

const (
	// A stage shares in the misses of a route if its queue has at least minWaitShare of the longest wait on that route.
	minWaitShare = 0.25
	// A quota settles at these shares of misses. Less traffic shortens the delays of busy hosts only a little,
	// so the platform gets no quota while even the worst stream of a deadline is likely to be 99% on time.
	stageMissShare, platformMissShare = 0.003, 0.006
	// Nor is much refused to save little: the platform's share rises by shedMissShare times the square of what its quota sheds.
	shedMissShare = 0.07
)

// outcomeCounts holds a stream's outcomes since the last update, and those that a wait for a stage or for the platform has made late.
type outcomeCounts struct{ requests, stageMisses, platformMisses float64 }

// record attributes lateness to the longer wait, unless the request would have been late without both.
func (o *outcomeCounts) record(lateness, queueTime, platformDelay time.Duration) {
	o.requests++
	switch {
	case lateness <= 0 || lateness > queueTime+platformDelay:
	case queueTime >= platformDelay:
		o.stageMisses++
	default:
		o.platformMisses++
	}
}

// platformQuota is the quota of the log nodes, the dispatchers and their links.
type platformQuota struct {
	resource quota.Resource
	limit    quota.Limit
	// isBusy means that a dispatcher is short of CPU.
	isBusy bool
	// byteRate is the throughput that limit.Shares divide: the best one just before the shortage or since.
	byteRate float64
}

// isSheddingReservations reports whether the quota limits all reservations in proportion, and can limit them further. A
// latenessLimit from before that would leave the whole shortage to the tight streams, which were late first.
func (q *platformQuota) isSheddingReservations() bool {
	share := q.limit.Shares[quota.TierReserved]
	return q.isBusy && q.limit.MaxWait > 0 && share < 1 && share > quota.MinUsableShare
}

// selectQuotaTier returns the tier whose quota counts the outcome of a request of tier on stages, if any.
// A miss behind a slowdown shows no shortage of its own tier. At a flooded stage, less surplus would still have left it room.
func (c *Controller) selectQuotaTier(tier quota.Tier, stages route.Set, arrivedAt time.Duration) (_ quota.Tier, isCounted bool) {
	if !c.isAffectedBySlowdown(arrivedAt) {
		return tier, true
	}
	return quota.TierSurplus, stages&c.floodedStages != 0
}

func (c *Controller) listFloodedStages() (flooded route.Set) {
	var offeredWork [pb.MaxStageIDCount]float64
	for index := range c.streams {
		stream := &c.streams[index]
		for stage := range stream.route.All() {
			offeredWork[stage] += stream.load.offeredRate * stream.getUsualWork(stage)
		}
	}
	for stage := range c.queues {
		if offeredWork[stage] > c.queues[stage].workers {
			flooded |= 1 << stage
		}
	}
	return flooded
}

// updateQuotas gives the streams' outcomes to the resources on their routes.
func (c *Controller) updateQuotas(elapsed time.Duration) {
	// A wait outside the stages may be a slow host's, which less traffic does not shorten.
	c.platformQuota.isBusy = slices.ContainsFunc(c.queues, func(queue stageQueue) bool { return queue.load.PlatformLoad >= 1 })
	for index, settings := range c.chain.Streams {
		stream, deadline := &c.streams[index], wire.FromMicroseconds(settings.DeadlineUs)
		for tier, counts := range stream.outcomes {
			if counts.requests == 0 {
				continue
			}
			c.recordStageOutcomes(stream.route, quota.Tier(tier), deadline, counts)
			if !c.platformQuota.isBusy {
				counts.platformMisses = 0
			}
			c.platformQuota.resource.Record(quota.Tier(tier), deadline, quota.Outcomes{Requests: counts.requests, Misses: counts.platformMisses})
		}
		clear(stream.outcomes[:])
	}
	for stage := range c.queues {
		c.queues[stage].limit = c.queues[stage].resource.Update(elapsed, stageMissShare)
	}
	if c.platformQuota.limit.MaxWait == 0 {
		c.platformQuota.byteRate = 0
	}
	// A shortage that starts with a stall shows the real throughput only when its backlog drains.
	c.platformQuota.byteRate = max(c.platformQuota.byteRate, c.platform.getBestThroughput())
	shedShare := 1 - cmp.Or(c.platformQuota.limit.Shares[quota.TierSurplus], 1)
	c.platformQuota.limit = c.platformQuota.resource.Update(elapsed, platformMissShare+shedMissShare*shedShare*shedShare)
}

// recordStageOutcomes spares the stages with short queues, or a bottleneck would get the other routes through them refused.
func (c *Controller) recordStageOutcomes(stages route.Set, tier quota.Tier, deadline time.Duration, counts outcomeCounts) {
	var longestWait float64
	for stage := range stages.All() {
		longestWait = max(longestWait, c.queues[stage].recentWait)
	}
	for stage := range stages.All() {
		outcomes := quota.Outcomes{Requests: counts.requests}
		if c.queues[stage].recentWait >= minWaitShare*longestWait {
			outcomes.Misses = counts.stageMisses
		}
		c.queues[stage].resource.Record(tier, deadline, outcomes)
	}
}

// canShedFor reports whether less of the other traffic may still cure the lateness of the stream at index.
func (c *Controller) canShedFor(index int) bool {
	deadline := wire.FromMicroseconds(c.chain.Streams[index].DeadlineUs)
	for stage := range c.streams[index].route.All() {
		if c.queues[stage].resource.CanShedFor(deadline) {
			return true
		}
	}
	// The first requests of an overload are overdue long before their outcomes show its cause.
	isLimited := c.listPlatformRates()[quota.TierReserved] > 0 && c.platformQuota.limit.Shares[quota.TierReserved] > quota.MinUsableShare
	return c.platformQuota.isBusy && isLimited || c.platformQuota.resource.CanShedFor(deadline)
}

// listPlatformRates returns the bytes per second for each tier and those before it, or 0 for no limit.
func (c *Controller) listPlatformRates() (rates [quota.TierCount]float64) {
	for tier, share := range c.platformQuota.limit.Shares {
		rates[tier] = c.platform.byteRate
		if rate := share * c.platformQuota.byteRate; share < 1 && (rates[tier] == 0 || rate < rates[tier]) {
			rates[tier] = rate
		}
	}
	return rates
}

// grantStageQuotas lists the stages that are short, for a gateway that has share of the partition's requests.
func (c *Controller) grantStageQuotas(share float64, grant *wire.Grant) {
	for stage := range c.queues {
		queue := &c.queues[stage]
		if queue.limit.MaxWait == 0 {
			continue
		}
		granted := &wire.QuotaGrant{Stage: uint32(stage), MaxWait: float32(queue.limit.MaxWait.Seconds()), Rates: make([]float32, quota.TierCount)}
		for tier, usable := range queue.limit.Shares {
			if usable < 1 {
				granted.Rates[tier] = float32(share * usable * queue.workers)
			}
		}
		grant.StageQuotas = append(grant.StageQuotas, granted)
	}
}

func (c *Controller) grantPlatformQuota(share float64, grant *wire.Grant) {
	if rates := c.listPlatformRates(); rates[quota.TierSurplus] > 0 {
		grant.PlatformQuota = &wire.QuotaGrant{MaxWait: float32(DemandInterval.Seconds())}
		for _, rate := range rates {
			grant.PlatformQuota.Rates = append(grant.PlatformQuota.Rates, float32(share*rate))
		}
	}
}

// checkQuotas refuses a request whose tier has used up its share of a resource.
func (g *Gate) checkQuotas(seconds float64, cost *prediction, claim claim) Refusal {
	if claim.isRareProbe {
		return Refusal{}
	}
	if granted := g.grant.PlatformQuota; granted != nil && g.platformMeter.GetWait(seconds, claim.tier) > float64(granted.MaxWait) {
		return newOverloadRefusal(CausePlatform)
	}
	for _, granted := range g.pool.backlogs.grant.StageQuotas {
		stage := int(granted.Stage)
		if !cost.likelyStages.Contains(stage) {
			continue
		}
		// As behind a backlog, competing floods get surpluses in proportion to their reservations.
		factor := (1 + overloadMargin*g.pool.backlogs.computeExposure(stage, claim)) / (1 + overloadMargin)
		if g.pool.stageMeters[stage].GetWait(seconds, claim.tier)*factor > float64(granted.MaxWait) {
			g.pool.backlogs.recordRank(cost, claim)
			g.pool.backlogs.recordRefusedWork(cost)
			return newStageRefusal(CauseQuota, g.chain.Stages[stage])
		}
	}
	return Refusal{}
}

func (g *Gate) chargeQuotas(seconds float64, cost *prediction, tier quota.Tier, payloadBytes int) {
	// This exceeds the wait at which any stream is refused.
	const maxWaitFactor = 2 + overloadMargin
	if granted := g.grant.PlatformQuota; granted != nil {
		g.platformMeter.Charge(seconds, tier, float64(payloadBytes+requestOverheadBytes), granted.Rates, maxWaitFactor*float64(granted.MaxWait))
	}
	for _, granted := range g.pool.backlogs.grant.StageQuotas {
		g.pool.stageMeters[granted.Stage].Charge(seconds, tier, cost.work[granted.Stage], granted.Rates, maxWaitFactor*float64(granted.MaxWait))
	}
}
