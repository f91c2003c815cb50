package scheduler

import (
	"cmp"
	"math"
	"time"

	"example.com/vireo/internal/core/route"
)

const (
	// The time constants of exponential smoothing. A price rises faster than it
	// falls, because a burst can use up the slack of a tight deadline at once.
	trafficTimeConstant   = 3 * time.Second
	demandTimeConstant    = 200 * time.Millisecond
	priceRiseTimeConstant = 50 * time.Millisecond
	priceFallTimeConstant = time.Second
	// queueingAllowance times the square root of a stage's demand is added to
	// it, because small pools queue longer at the same utilization.
	queueingAllowance = 0.2
	// Demand above saturatedUtilization counts as the backlog that it leaves in burstHorizon.
	saturatedUtilization = 0.98
	burstHorizon         = 200 * time.Millisecond

	// A price is the number of missed deadlines that the work of one request is
	// worth. It is saturatedPrice at a stage that just keeps up.
	minPrice, saturatedPrice, maxPrice = 0.003, 0.06, 3
	// Spare capacity lowers a price spareWeight times as much as the same share of backlog raises it.
	spareWeight = 2
	// chainWeight is the part of a price that follows the whole chain. The first
	// stage holds the backlog of a burst, and hides it from the others.
	chainWeight = 0.5
	// sharedSlotDiscount scales the price of a stage whose slots run other stages too. The price was tuned for a stage that
	// absorbs its bursts alone. At the full price, shared slots wait for large batches while others are idle.
	sharedSlotDiscount = 0.35

	// Under heavy-tailed delays a reserve is worth so much to the tightest class that its small batches would
	// starve the others. So the price also rises with the tailRisk above normalTailRisk, to the power
	// tailRiskExponent. That applies in full from a backlog of tailRiskBacklog.
	normalTailRisk, tailRiskExponent, tailRiskBacklog = 0.02, 1.5, 0.02
	// Shared slots keep their backlog at the first stage, where looser requests can wait in place of the tightest.
	// Up to maxLooseBacklog of it then causes no such rise; see journal/idle-slots.md.
	maxLooseBacklog = 0.05
)

// stageLoad compares a stage's demand with its workers, and prices their time.
type stageLoad struct {
	// utilization is that of the workers, up to 1, or else of the platform. backlog is a share of the mean slack.
	utilization, backlog float64
	// logPrice is relative to saturatedPrice.
	logPrice float64
}

func (p *Planner) updatePrices(elapsed time.Duration) {
	// The work-weighted mean slack of requests is the backlog that the traffic can absorb.
	meanSlack := float64(max(p.entry.measured.MeanDeadline-p.entry.budget.FixedTime, time.Millisecond))
	p.limit.measureSurge(elapsed, p.reservedRate/float64(p.cellCount))
	backgroundUtilization := p.updateAllowance(elapsed)
	for _, stage := range p.stages {
		stage.measureLoad(meanSlack)
		if stage.queue.BackgroundCount > 0 {
			stage.utilization = max(stage.utilization, backgroundUtilization)
		}
	}
	tailPenalty := tailRiskExponent * math.Log(max(p.tailRisk/normalTailRisk, 1))
	for _, stage := range p.stages {
		busiest, chainBacklog := p.sumRouteLoad(stage.primaryRoute)
		pressure := chainWeight*(chainBacklog-spareWeight*(1-busiest)) + (1-chainWeight)*(stage.backlog-spareWeight*(1-stage.utilization))
		stage.adjustPrice(elapsed, p.tuning.priceGain*pressure+p.computeTailShare(stage, chainBacklog, meanSlack)*tailPenalty)
		stage.logPrice = min(stage.logPrice, p.limit.computeLogPrice())
	}
}

// computeTailShare returns the part of the penalty for heavy-tailed delays that applies to stage.
func (p *Planner) computeTailShare(stage *plannedStage, chainBacklog, meanSlack float64) float64 {
	var looseBacklog float64
	if stage.slotFraction < 1 {
		urgentSlack := float64(p.entry.measured.UrgentDeadline - p.entry.budget.FixedTime)
		looseBacklog = maxLooseBacklog * clamp(1-urgentSlack/meanSlack, 0, 1)
	}
	return clamp((chainBacklog-looseBacklog)/tailRiskBacklog, 0, 1)
}

func (p *Planner) sumRouteLoad(stages route.Set) (busiest, backlog float64) {
	for index := range stages.All() {
		busiest, backlog = max(busiest, p.stages[index].utilization), backlog+p.stages[index].backlog
	}
	return busiest, backlog
}

func (s *plannedStage) measureLoad(meanSlack float64) {
	workerCount, demand := cmp.Or(s.capacity, 1), s.measured.Demand
	utilization := (demand + queueingAllowance*math.Sqrt(demand)) / workerCount
	drainTime := float64(s.queue.Work-s.queue.LateWork)/workerCount + max(utilization-saturatedUtilization, 0)*float64(burstHorizon)
	s.utilization, s.backlog = max(min(utilization, 1), s.measured.PlatformLoad), drainTime/meanSlack
}

func (l *stageLoad) adjustPrice(elapsed time.Duration, target float64) {
	target, timeConstant := clamp(target, math.Log(minPrice/saturatedPrice), math.Log(maxPrice/saturatedPrice)), priceFallTimeConstant
	if target > l.logPrice {
		timeConstant = priceRiseTimeConstant
	}
	l.logPrice = smooth(l.logPrice, target, elapsed, timeConstant)
}

func (s *plannedStage) getPrice() float64 {
	price := saturatedPrice * math.Exp(s.logPrice)
	if s.slotFraction < 1 {
		price *= sharedSlotDiscount
	}
	return price
}

// observeWait looks for signs of a backlog in the wait of a batch's anchor.
func (s *Stage) observeWait(now time.Duration, anchor *Request, latestStart time.Duration) {
	if now-anchor.enqueuedAt > s.plan.UrgentRunTime && latestStart-now < s.plan.UrgentSlack {
		s.totals.DelayedBatches++
	}
}

func smooth(mean, sample float64, elapsed, timeConstant time.Duration) float64 {
	return mean + min(float64(elapsed)/float64(timeConstant), 1)*(sample-mean)
}
