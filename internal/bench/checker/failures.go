package checker

import (
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
)

// minStallTime is less than the silence after which a node closes a link or gives up an intent. A history
// does not show the stalls of a busy machine, so a request that was open for this long may have met one.
const minStallTime = time.Second

// Loss is a period in which a worker or a dispatcher may have lost its batches. Its times are those of the history.
type Loss struct{ Start, End time.Duration }

// checkExhaustion requires a cause for the outcomes attempts_exhausted and effect_unknown.
func (c *requestCheck) checkExhaustion() {
	stages := c.listFailureStages()
	if len(stages) == 0 {
		c.report(ruleWrongFailure, "failed with %q, which the effect mode of stage %d excludes", c.outcome.Code, int(c.outcome.StagesReached)-1)
		return
	}
	// The load generator knows neither the poison documents nor the faults of a cluster that it did not start.
	if !c.header.PoisonKnown || c.submission.PoisonStage != nil {
		return
	}
	sentAt, receivedAt, lossCount := toDuration(c.submission.ScheduledUs), getReceiptTime(c.outcome), 0
	for _, loss := range c.losses {
		if loss.Start-minStallTime < receivedAt && sentAt-minStallTime < loss.End {
			lossCount++
		}
	}
	lifetime := receivedAt - sentAt
	if !slices.ContainsFunc(stages, func(stage *pb.Stage) bool {
		if stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE {
			return lossCount > 0 || lifetime >= min(minStallTime, toDuration(stage.TimeoutUs))
		}
		// The first loss uses no attempt. Attempts can time out at once, since they are hedged.
		return lossCount > int(stage.MaxAttempts) || lifetime >= toDuration(stage.TimeoutUs)
	}) {
		c.report(ruleWrongFailure, "failed with %q after %v and %d faults, although no stage fails it", c.outcome.Code, lifetime, lossCount)
	}
}

// listFailureStages returns the stages at which the request can have ended with its outcome's code.
func (c *requestCheck) listFailureStages() (stages []*pb.Stage) {
	reached := c.header.Stages[:min(int(c.outcome.StagesReached), len(c.header.Stages))]
	for index, stage := range reached {
		// A changed chain need not have the order of the header.
		canBeLast := index == len(reached)-1 || len(c.stageLists) > 1
		isExternal := stage.Effect == pb.EffectMode_EFFECT_MODE_IDEMPOTENT || stage.Effect == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
		if canBeLast && isExternal == (c.outcome.Code == pb.CodeEffectUnknown) {
			stages = append(stages, stage)
		}
	}
	return stages
}
