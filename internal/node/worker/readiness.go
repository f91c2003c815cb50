package worker

import (
	"context"
	"errors"
	"slices"
	"sync"
	"time"

	"example.com/vireo/internal/core/route"
)

// This file follows the readiness of each stage in each slot. A route.Set holds indexes in the hello's stages here.

const (
	minReadinessInterval  = 50 * time.Millisecond
	maxReadinessInterval  = time.Second
	idleReadinessInterval = 5 * time.Second
	readinessTimeout      = 5 * time.Second
	// retryCheckTimeout is well within the time for which a dispatcher waits beyond a batch's timeout.
	retryCheckTimeout = 500 * time.Millisecond
	// An idle worker may be its stage's only one, so it stays through toleratedIdleFailures failed checks in a row.
	toleratedIdleFailures = 2
	// A handler that becomes unavailable again within relapseTime may do so because of a document, which has to end.
	relapseTime = time.Minute
)

// outageReport is the result of the readiness checks of one slot. err is nil if stages is empty.
type outageReport struct {
	stages route.Set
	err    error
}

// checkStages runs the checks at the same time, so that one that hangs does not fail the others.
func checkStages(ctx context.Context, executor Executor, stages route.Set) (report outageReport) {
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	checkErrors := make([]error, max(stages.Last()+1, 0))
	var checks sync.WaitGroup
	for stage := range stages.All() {
		checks.Go(func() { checkErrors[stage] = executor.CheckReadiness(ctx, stage) })
	}
	checks.Wait()
	for stage, err := range slices.Backward(checkErrors) {
		if err != nil {
			report.stages, report.err = report.stages|1<<stage, err
		}
	}
	return report
}

func (c *Config) getAllStages() route.Set { return route.NewFullSet(len(c.Hello.Stages)) }

// waitUntilReady returns a report for each slot once some handler is ready, or nil once ctx is cancelled.
func waitUntilReady(ctx context.Context, config Config) []outageReport {
	var lastCause string
	for interval := minReadinessInterval; ctx.Err() == nil; interval = min(2*interval, maxReadinessInterval) {
		reports := make([]outageReport, len(config.Executors))
		var checks sync.WaitGroup
		for index, executor := range config.Executors {
			checks.Go(func() { reports[index] = checkStages(ctx, executor, config.getAllStages()) })
		}
		checks.Wait()
		if slices.ContainsFunc(reports, func(report outageReport) bool { return report.stages != config.getAllStages() }) {
			return reports
		}
		err := reports[0].err
		// A service that has finished starting may then refuse the token.
		if cause := describeCause(err); cause != lastCause {
			lastCause = cause
			config.Logger.Warn("waiting for the handler to become ready", "error", err)
		}
		select {
		case <-ctx.Done():
		case <-time.After(interval):
		}
	}
	return nil
}

// describeCause returns the innermost error, which names no ephemeral port.
func describeCause(err error) string {
	for errors.Unwrap(err) != nil {
		err = errors.Unwrap(err)
	}
	return err.Error()
}

// checkIdleStagesLocked returns the new number of failed checks in a row. It releases the lock during the checks, which a batch cancels.
func (l *slot) checkIdleStagesLocked(sessionContext context.Context, failedCheckCount int) int {
	ctx, cancel := context.WithCancel(sessionContext)
	defer cancel()
	stages := l.core.GetReadyStages(l.index)
	l.cancelIdleCheck = cancel
	l.mutex.Unlock()
	defer l.mutex.Lock()
	report := checkStages(ctx, l.executor, stages)
	if report.err == nil {
		return 0
	}
	if ctx.Err() != nil || failedCheckCount < toleratedIdleFailures {
		return failedCheckCount + 1
	}
	l.beginOutage(sessionContext, report)
	return 0
}

// checkBeforeRetry precedes a batch whose loss would use an attempt. The earlier loss may have been an outage of a service that this
// slot shares, and has not called since. A check that is only slow reports no outage.
func (l *slot) checkBeforeRetry(ctx context.Context, stage int) outageReport {
	ctx, cancel := context.WithTimeout(ctx, retryCheckTimeout)
	defer cancel()
	if report := checkStages(ctx, l.executor, 1<<stage); GetContextError(ctx) == nil {
		return report
	}
	return outageReport{}
}

// confirmOutage checks the stages that were ready for execution, until endsAt at the latest. cause is the executor's error, or nil.
func (l *slot) confirmOutage(execution *Execution, endsAt time.Duration, cause error) outageReport {
	ctx, cancel := context.WithDeadline(execution.ctx, l.startTime.Add(endsAt))
	defer cancel()
	report := checkStages(ctx, l.executor, execution.ReadyStages)
	if report.err == nil && cause != nil {
		l.Logger.Warn("the handler was unavailable for a batch but is ready, so the worker stays", "error", cause)
	}
	return report
}

// beginOutage stops the batches of the report's stages until their checks pass. The slot serves its other stages meanwhile.
func (l *slot) beginOutage(ctx context.Context, report outageReport, unstarted ...queuedBatch) {
	l.Logger.Warn("the handler is unavailable; returning queued batches", "slot", l.index, "error", report.err)
	l.update(func() { l.core.MarkStagesUnready(l.index, report.stages, unstarted...) })
	l.startRecovery(ctx, report.stages)
}

func (l *slot) startRecovery(ctx context.Context, stages route.Set) {
	for stage := range stages.All() {
		go l.recoverStage(ctx, stage)
	}
}

// recoverStage is the only caller of the stage's handler until it returns.
func (l *slot) recoverStage(ctx context.Context, stage int) {
	for isReady := false; !isReady; isReady = checkStages(ctx, l.executor, 1<<stage).err == nil {
		select {
		case <-ctx.Done():
			return
		case <-l.hasLeft:
			return
		case <-time.After(maxReadinessInterval / 2):
		}
	}
	l.update(func() {
		l.relapseEndsAt[stage] = time.Since(l.startTime) + relapseTime
		l.core.MarkStageReady(l.index, stage)
	})
}

// isRelapse reports whether stage had recovered from an outage shortly before startedAt.
func (l *slot) isRelapse(stage int, startedAt time.Duration) bool {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return startedAt < l.relapseEndsAt[stage]
}
