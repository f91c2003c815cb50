package scheduler

import (
	"example.com/vireo/internal/core/knob"
	"time"
)

// A span may end with an idempotent stage. Its slot is idle while the checkpoint before that stage commits, so
// the wait counts as a part of that stage's setup. The Planner chooses such a span only where the hop that it saves is worth more.

const (
	// A slot waits for twice the typical time, and minCheckpointMargin more than that at least.
	minCheckpointMargin = 8 * time.Millisecond
	// No span has a checkpoint while the typical wait exceeds maxCheckpointWait.
	maxCheckpointWait = 50 * time.Millisecond
)

// SetCommitDelay sets the typical time from a checkpoint's arrival at its leader to its commit, or 0 if that is unknown.
func (p *Planner) SetCommitDelay(delay time.Duration) {
	if p.budget.CheckpointWait = 0; delay > 0 {
		p.budget.CheckpointWait = delay + p.entry.measured.MedianLatency
	}
}

func (p *Planner) canAwaitCheckpoints() bool {
	return p.budget.CheckpointWait > 0 && p.budget.CheckpointWait <= maxCheckpointWait
}

// getCheckpointWait returns the time for which a batch of an earlier stage waits before it enters s.
func (s *Stage) getCheckpointWait() time.Duration {
	if !s.effect.IsExternal() {
		return 0
	}
	return s.plan.chain.CheckpointWait
}

// getLaterSetup returns the fixed time of s in a batch of an earlier stage.
func (s *Stage) getLaterSetup() time.Duration { return s.profile().SetupCost() + s.getCheckpointWait() }

// getCheckpointWait returns 0 for a batch without a checkpoint.
func (b *Batch) getCheckpointWait() time.Duration {
	if len(b.later) == 0 {
		return 0
	}
	return b.later[len(b.later)-1].stage.getCheckpointWait()
}

// GetCheckpointTimeout returns how long the slot waits before the last member, if that has an external effect.
func (b *Batch) GetCheckpointTimeout() time.Duration {
	wait := min(b.getCheckpointWait(), maxCheckpointWait)
	return wait + time.Duration(knob.Margin*1e6)
}
