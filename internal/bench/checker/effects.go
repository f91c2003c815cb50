package checker

import (
	"bytes"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/history"
)

// getSource returns where the effects of a stage with the given mode appear.
func getSource(mode pb.EffectMode) history.Source {
	switch mode {
	case pb.EffectMode_EFFECT_MODE_TRANSACTIONAL:
		return history.Source_SOURCE_FEED
	case pb.EffectMode_EFFECT_MODE_IDEMPOTENT:
		return history.Source_SOURCE_INDEX
	case pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE:
		return history.Source_SOURCE_SINK
	default:
		return history.Source_SOURCE_UNSPECIFIED
	}
}

// checkEffects requires every stage that the request is known to have completed
// to have exactly one effect, every other stage at most one, and all of them
// to lie on one execution of the chain.
func (c *requestCheck) checkEffects() {
	if c.refusal != nil && len(c.effects) > 0 {
		c.report(ruleRefusedButRan, "refused at %v, and stage %d had an effect", getReceiptTime(c.refusal), c.effects[0].Stage)
		return
	}
	var result []byte
	if c.hasRightResult {
		result = c.outcome.ResultHeader[wordBytes:]
	}
	// A failed request completed every stage before the last one that it reached.
	completedCount := max(len(result)/wordBytes, int(c.outcome.GetStagesReached())-1)
	if c.submission.PartCount > 0 {
		c.checkSplitEffects(result, completedCount)
	} else {
		c.checkExecution(c.effects, result, 0, completedCount)
	}
}

// checkExecution checks effects, which must continue the nonces of execution and cover the stages from
// firstStage to completedCount. It returns the longest sequence of nonces that it has seen.
func (c *requestCheck) checkExecution(effects []*history.Effect, execution []byte, firstStage, completedCount int) []byte {
	var appliedCounts [pb.MaxStageCount]int
	for _, effect := range effects {
		if !c.isValidEffect(effect) {
			continue
		}
		nonces := effect.Header[wordBytes:]
		if effect.Discarded {
			// A repeated attempt has its own nonce, but must have had the same input.
			nonces = nonces[:len(nonces)-wordBytes]
		} else if appliedCounts[effect.Stage]++; appliedCounts[effect.Stage] > 1 {
			c.report(ruleEffectTwice, "stage %s, request %s", c.header.Stages[effect.Stage].Name, effect.RequestId.Format())
			continue
		}
		if shared := min(len(nonces), len(execution)); !bytes.Equal(nonces[:shared], execution[:shared]) {
			c.report(ruleMixedExecutions, "stage %s has nonces %x, expected %x", c.header.Stages[effect.Stage].Name, nonces[:shared], execution[:shared])
		} else if len(nonces) > len(execution) {
			execution = nonces
		}
	}
	if c.outcome == nil {
		return execution // The request may still have been running when the effects were read.
	}
	completedCount = max(completedCount, len(execution)/wordBytes)
	for index, stage := range c.header.Stages {
		if index >= firstStage && index < completedCount && c.hashes.isOnRoute(index) && c.complete[index] && appliedCounts[index] == 0 {
			c.report(ruleEffectMissing, "stage %s of request %s, whose outcome has code %q", stage.Name, c.outcome.RequestId.Format(), c.outcome.Code)
		}
	}
	return execution
}

// isValidEffect reports a violation if it returns false.
func (c *requestCheck) isValidEffect(effect *history.Effect) bool {
	stage := int(effect.Stage)
	switch {
	case stage >= len(c.header.Stages) || getSource(c.header.Stages[stage].Effect) != effect.Source:
		c.report(ruleWrongEffect, "stage %d has an effect in %v", stage, effect.Source)
	case !c.hashes.isRightHeader(c.id, stage, effect.Header):
		c.report(ruleWrongEffect, "stage %d has header %x", stage, effect.Header)
	case c.header.PoisonKnown && c.submission.PoisonStage != nil && effect.Stage >= *c.submission.PoisonStage:
		c.report(ruleWrongEffect, "stage %d has an effect although stage %d always fails the document", stage, *c.submission.PoisonStage)
	case c.accept != nil && !isSameID(effect.RequestId, c.accept.RequestId):
		c.report(ruleWrongEffect, "stage %d has an effect of request %s, but the key is request %s", stage, effect.RequestId.Format(), c.accept.RequestId.Format())
	default:
		return true
	}
	return false
}
