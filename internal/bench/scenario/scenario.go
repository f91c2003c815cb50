// Package scenario measures planned changes: it runs a workload on a local
// cluster, performs one operator's procedure during the measured interval, and
// judges the requests that were offered while the procedure ran.
//
// A procedure uses only what an operator has: signals, the control plane, and
// starting processes.
package scenario

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"time"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

const (
	// settleTime extends the judged interval, to include a procedure's after-effects.
	settleTime = 2 * time.Second
	// maxOvertime is how long the load continues for a procedure that outlasts the workload.
	maxOvertime = 2 * time.Minute
)

// Scenario is one planned change.
type Scenario struct {
	Name, Summary string
	// ScalesStages means that the scenario starts or stops the workers of single stages.
	ScalesStages bool
	// prepare, if set, adjusts a private copy of the workload and the cluster.
	prepare func(*workload.Workload, *bench.Local) error
	operate func(context.Context, *operator) error
}

// List returns every scenario.
func List() []Scenario {
	return []Scenario{
		{Name: "replace-workers", Summary: "replace every worker of the largest stage by a new version, 5% at a time", operate: replaceWorkers},
		{Name: "restart-nodes", Summary: "restart every log node and gateway in turn", operate: restartNodes},
		{Name: "replace-member", Summary: "replace the leader of cell 0 by an empty log node", operate: replaceMember},
		{Name: "add-stream", Summary: "add the workload's last stream, which then starts to send", prepare: omitLastStream, operate: addLastStream},
		{Name: "add-stage", Summary: "add the workload's middle stage, and start its workers", ScalesStages: true, prepare: omitMiddleStage, operate: addMiddleStage},
		{Name: "remove-stage", Summary: "remove the middle stage, and then its workers", ScalesStages: true, prepare: checkStageCanStop, operate: removeMiddleStage},
		{Name: "reorder-stages", Summary: "swap the first two adjacent stages that have no effect", prepare: checkStagesCanSwap, operate: swapStages},
		{Name: "add-cell", Summary: "start three more log nodes, and move a share of the keys to their cell", operate: addCell},
		{Name: "add-partition", Summary: "do the same with a cell that begins a new partition, to which workers move", operate: addPartition},
		{Name: "ramp", Summary: "raise the load from 20% to 100%, with the fleet following desired_replicas", ScalesStages: true, prepare: rampLoad, operate: followDesiredReplicas},
	}
}

// Find returns the scenario called name.
func Find(name string) (Scenario, error) {
	var names []string
	for _, scenario := range List() {
		if scenario.Name == name {
			return scenario, nil
		}
		names = append(names, scenario.Name)
	}
	return Scenario{}, fmt.Errorf("scenario %q does not exist, expected one of %s", name, strings.Join(names, ", "))
}

// Step is one action of a procedure. Seconds count from the end of warm-up.
type Step struct {
	StartSeconds float64 `json:"start_s"`
	EndSeconds   float64 `json:"end_s"`
	Action       string  `json:"action"`
}

// Result is a run's report, with the procedure and its effect.
type Result struct {
	Scenario string `json:"scenario"`
	Steps    []Step `json:"steps"`
	// DuringChange counts the requests offered from the first step until
	// settleTime after the last.
	DuringChange report.Counts `json:"during_change"`
	*bench.Report
}

// Run executes the scenario on a new cluster.
func (scenario Scenario) Run(ctx context.Context, options bench.Options, local bench.Local) (*Result, error) {
	options.Workload = options.Workload.Clone()
	if scenario.prepare != nil {
		if err := scenario.prepare(options.Workload, &local); err != nil {
			return nil, err
		}
	}
	operator := &operator{workload: options.Workload, policy: local.Policy, fleet: local.Fleet, layout: local.Layout, lastStreamStart: local.LastStreamStart}
	local.MaxOvertime = maxOvertime
	local.ListStageChanges = func() []bench.StageChange { return operator.stageChanges }
	var operateErr error
	local.Operate = func(ctx context.Context, cluster *localcluster.Cluster, measurementStart time.Time) {
		operator.cluster, operator.measurementStart = cluster, measurementStart
		operateErr = scenario.operate(ctx, operator)
	}
	runReport, err := bench.RunLocal(ctx, options, local)
	if err != nil {
		return nil, err
	}
	if errors.Is(operateErr, context.Canceled) {
		return nil, fmt.Errorf("the procedure was unfinished %v after the end of the workload: %w", maxOvertime, operateErr)
	} else if operateErr != nil {
		return nil, operateErr
	} else if len(operator.steps) == 0 {
		return nil, errors.New("the procedure changed nothing")
	}
	result := &Result{Scenario: scenario.Name, Steps: operator.steps, Report: runReport}
	for _, entry := range runReport.Timeline {
		if result.isDuringChange(entry) {
			result.DuringChange.Add(entry.Counts)
		}
	}
	return result, nil
}

func (result *Result) isDuringChange(entry report.TimelineEntry) bool {
	return overlaps(entry, result.Steps[0].StartSeconds, result.Steps[len(result.Steps)-1].EndSeconds+settleTime.Seconds())
}

func overlaps(entry report.TimelineEntry, startSeconds, endSeconds float64) bool {
	return entry.Seconds+report.TimelineStep.Seconds() > startSeconds && entry.Seconds < endSeconds
}

// Check returns nil if the change was harmless, and otherwise what it cost.
func (result *Result) Check() error {
	switch share := result.DuringChange.OnTimeShare(); {
	case len(result.Violations) > 0:
		return fmt.Errorf("%d safety promises were violated", len(result.Violations))
	case len(result.UnexpectedExits) > 0:
		return fmt.Errorf("%d processes exited unexpectedly", len(result.UnexpectedExits))
	case share < report.RequiredOnTime:
		return fmt.Errorf("%s of the requests offered during the change were on time", report.FormatShare(share))
	case !result.Holds:
		return errors.New("the fleet did not hold the workload in every stream")
	}
	return nil
}

// WriteText writes the run's report and then the procedure.
func (result *Result) WriteText(output io.Writer) error {
	if err := result.Report.WriteText(output); err != nil {
		return err
	}
	var text strings.Builder
	for _, step := range result.Steps {
		fmt.Fprintf(&text, "%7.1f s  %6.0f ms  %s\n", step.StartSeconds, 1000*(step.EndSeconds-step.StartSeconds), step.Action)
	}
	counts := result.DuringChange
	_, err := fmt.Fprintf(output, "\n%s\nDuring %s: %s of %d offered requests on time (%d refused, %d late, %d failed, %d unknown).\n", text.String(),
		result.Scenario, report.FormatShare(counts.OnTimeShare()), counts.Offered, counts.Refused, counts.Late, counts.Failed, counts.Unknown)
	return err
}

// operator performs a procedure and records its steps.
type operator struct {
	workload         *workload.Workload
	policy           string
	fleet            workload.Fleet
	layout           workload.Layout
	lastStreamStart  *bench.Latch
	cluster          *localcluster.Cluster
	measurementStart time.Time
	steps            []Step
	stageChanges     []bench.StageChange
}

// perform runs action once offset has passed since the end of warm-up.
func (operator *operator) perform(ctx context.Context, offset time.Duration, description string, action func() error) error {
	if err := operator.waitUntil(ctx, offset); err != nil {
		return err
	}
	step := Step{StartSeconds: time.Since(operator.measurementStart).Seconds(), Action: description}
	if err := action(); err != nil {
		return fmt.Errorf("%s: %w", description, errors.Join(err, ctx.Err()))
	}
	step.EndSeconds = time.Since(operator.measurementStart).Seconds()
	operator.steps = append(operator.steps, step)
	return nil
}

func (operator *operator) waitUntil(ctx context.Context, offset time.Duration) error {
	select {
	case <-ctx.Done():
		return ctx.Err()
	case <-time.After(time.Until(operator.measurementStart.Add(offset))):
		return nil
	}
}

// scheduleStep spreads stepCount steps over the middle 80% of the measured interval.
func scheduleStep(simulated *workload.Workload, index, stepCount int) time.Duration {
	return time.Duration(float64(simulated.Duration()) * (0.1 + 0.8*float64(index)/float64(stepCount)))
}

func (operator *operator) listWorkers(isSelected func(*localcluster.Node) bool) []*localcluster.Node {
	return slices.DeleteFunc(operator.cluster.ListNodes(localcluster.RoleWorker), func(node *localcluster.Node) bool { return !isSelected(node) })
}
