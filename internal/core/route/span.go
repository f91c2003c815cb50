package route

import (
	"slices"

	pb "example.com/vireo/api/vireov1"
)

// NeedsCheckpoint reports whether a request is logged between two stages. After an
// at_most_once stage that closes its intent, so that a later loss resumes the request
// instead of failing it.
func NeedsCheckpoint(finished, next *pb.Stage) bool {
	return next.GetEffect().IsExternal() || finished.GetEffect() == pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE
}

// CanContinue reports whether a batch that was formed at first, and has passed previous, may enter next on its worker.
// It may not if the log, a hold, a canary, a split or a batch_by has to see the requests between the two.
func CanContinue(first, previous, next *pb.Stage) bool {
	if NeedsCheckpoint(previous, next) || next.GetHeld() || previous.GetSplit() != nil || next.GetJoin() != nil {
		return false
	}
	hasOtherKey := slices.ContainsFunc(next.GetBatchBy(), func(name string) bool { return !slices.Contains(first.GetBatchBy(), name) })
	return !hasOtherKey && previous.GetCanary() == nil && next.GetCanary() == nil
}

// LimitSpan returns those of later, the stages through which batches of first continue, that a request with the route stages passes in them.
func (o Order) LimitSpan(stages Set, first int, later Set) Set {
	difference := o.After(stages, first) ^ later
	if later == 0 || difference == 0 {
		return later
	}
	return later &^ o.From(later, o.First(difference))
}
