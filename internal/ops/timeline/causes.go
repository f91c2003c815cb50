package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
)

// This file finds the stage and the cause of each stream's misses, for both the dashboard
// and `vireo explain`. It adds up the records once for all streams.

// minOverrunShare of all offered requests keeps the noise of small streams from being an overrun.
const minOverrunShare = 0.02

// Cause is one reason for which some of a stream's requests were not on time.
type Cause struct {
	// Answer is "late", "failed" or "refused". The last two have a Code.
	Answer string `json:"answer"`
	Code   string `json:"code,omitempty"`
	Count  uint64 `json:"count"`
	// Stage is empty if no stage accounts for the misses.
	Stage  string `json:"stage,omitempty"`
	Reason string `json:"reason"`
}

func (c Cause) describe() string {
	verb := c.Answer
	if c.Answer != "failed" {
		verb = "were " + verb
	}
	if c.Code != "" {
		verb += " as " + c.Code
	}
	return fmt.Sprintf("%d requests %s: %s", c.Count, verb, c.Reason)
}

// Overrun is a stream that offered more than its reserved rate. The zero value stands
// for all such streams that the token may not see.
type Overrun struct {
	Name         string  `json:"name"`
	OfferedRate  float64 `json:"offered_rate"`
	ReservedRate float64 `json:"reserved_rate"`
}

func (o Overrun) describe() string {
	if o.Name == "" {
		return "A stream of another team was above its reservation"
	}
	return fmt.Sprintf("Stream %s was above its reservation: it offered %s requests/s and has reserved %s", o.Name, formatRate(o.OfferedRate), formatRate(o.ReservedRate))
}

// formatRate keeps at least two significant digits.
func formatRate(rate float64) string {
	if rate >= 10 {
		return fmt.Sprintf("%.0f", rate)
	}
	return fmt.Sprintf("%.2g", rate)
}

// dependsOnLoad reports whether traffic above a reservation can contribute to c.
func (c Cause) dependsOnLoad() bool {
	return c.Answer == "late" || slices.Contains([]string{pb.CodeOverloaded, pb.CodeRateLimited, pb.CodeDeadlineInfeasible, pb.CodeDeadlineExceeded, pb.CodeStorageFull}, c.Code)
}

// listOverruns returns the largest overruns first.
func (h History) listOverruns(sum total) []Overrun {
	var totalRate float64
	for index := range h.Chain.Streams {
		totalRate += sum.getOfferedRate(index)
	}
	overruns, hasHidden := []Overrun{}, false
	for index, stream := range h.Chain.Streams {
		switch rate := sum.getOfferedRate(index); {
		case stream.IsBackground(): // it uses only capacity that no other stream needs
		case rate <= stream.ReservedRate*significantRatio || rate-stream.ReservedRate < totalRate*minOverrunShare:
		case h.IsVisible(index):
			overruns = append(overruns, Overrun{stream.Name, rate, stream.ReservedRate})
		default:
			hasHidden = true
		}
	}
	slices.SortFunc(overruns, func(a, b Overrun) int { return cmp.Compare(b.OfferedRate-b.ReservedRate, a.OfferedRate-a.ReservedRate) })
	if overruns = overruns[:min(len(overruns), maxCompetitors)]; hasHidden {
		overruns = append(overruns, Overrun{})
	}
	return overruns
}

// diagnosis compares a window with the BaselineSeconds before it.
type diagnosis struct {
	chain                        *pb.Chain
	window, baseline             total
	windowStages, baselineStages []StageSummary
	stalls                       []stall
	cellOutages                  []cellOutage
	windowIntervals              []*pb.Interval
}

func (h History) newDiagnosis(fromSecond, toSecond int64) diagnosis {
	d := diagnosis{
		chain: h.Chain, window: sumIntervals(h.Chain, selectRange(h.Intervals, fromSecond, toSecond)),
		baseline: sumIntervals(h.Chain, selectRange(h.Intervals, fromSecond-BaselineSeconds, fromSecond)),
	}
	d.windowStages, d.baselineStages = d.window.summarizeStages(h.Chain), d.baseline.summarizeStages(h.Chain)
	d.stalls = d.findStalls(selectRange(h.Intervals, fromSecond-BaselineSeconds, toSecond), fromSecond)
	d.cellOutages, d.windowIntervals = h.findCellOutages(fromSecond, toSecond), selectRange(h.Intervals, fromSecond, toSecond)
	return d
}

// selectRequests returns the stream's late requests, and the on-time ones to compare them with. Either may be nil.
func (d diagnosis) selectRequests(stream int) (late, onTime *pb.RequestSums) {
	if onTime = d.baseline.streams[stream].OnTime; onTime.GetCount() == 0 {
		onTime = d.window.streams[stream].OnTime
	}
	return d.window.streams[stream].Late, onTime
}

// listCauses returns the most frequent cause first.
func (d diagnosis) listCauses(stream int) []Cause {
	causes, sum := []Cause{}, d.window.streams[stream]
	if sum.Late.GetCount() > 0 {
		causes = append(causes, d.findLatenessCause(stream))
	}
	for _, code := range slices.Sorted(maps.Keys(sum.Refused)) {
		stage, reason := d.findRefusalCause(stream, code)
		causes = append(causes, Cause{Answer: "refused", Code: code, Count: sum.Refused[code], Stage: stage, Reason: reason})
	}
	causes = append(causes, d.listFailureCauses(sum)...)
	slices.SortStableFunc(causes, func(a, b Cause) int { return cmp.Compare(b.Count, a.Count) })
	return causes
}

func (d diagnosis) findLatenessCause(stream int) Cause {
	late, onTime := d.selectRequests(stream)
	stages, largest := compareStages(late, onTime, d.windowStages, d.baselineStages)
	cause := Cause{Answer: "late", Count: late.Count}
	location := "outside the stages (commits, the network, lost attempts or a failover)"
	if backlog := compareBacklogTimes(late, onTime); backlog.getIncrease() > largest.getIncrease() {
		largest, location = backlog, "in the stream's backlog"
	}
	for _, stage := range stages {
		name := stage.Affected.Name
		if stage.QueueMs.getIncrease() > largest.getIncrease() {
			largest, cause.Stage, location = stage.QueueMs, name, "in the queue of stage "+name
		}
		if stage.RunMs.getIncrease() > largest.getIncrease() {
			largest, cause.Stage, location = stage.RunMs, name, "running at stage "+name
		}
	}
	cause.Reason = fmt.Sprintf("they spent %.1f ms %s", largest.Affected, location)
	if onTime.GetCount() > 0 {
		cause.Reason += fmt.Sprintf(", against %.1f ms when on time", largest.Normal)
	}
	if cause.Stage == "" && len(d.cellOutages) > 0 {
		cause.Reason += "; cell " + d.findLongestOutage().describe()
	}
	return cause
}

func compareBacklogTimes(late, onTime *pb.RequestSums) Comparison {
	return Comparison{divide(late.GetBacklogUs(), late.GetCount()) / 1000, divide(onTime.GetBacklogUs(), onTime.GetCount()) / 1000}
}

// compareStages returns the requests' mean times at each stage, and outside the stages and the backlog. A normal time
// is that of on-time requests which enter the stage as often as the late ones.
func compareStages(late, onTime *pb.RequestSums, affected, normal []StageSummary) (stages []StageComparison, outside Comparison) {
	compare := func(lateUs, onTimeUs uint64) Comparison {
		return Comparison{divide(lateUs, late.GetCount()) / 1000, divide(onTimeUs, onTime.GetCount()) / 1000}
	}
	compareStage := func(lateValues, onTimeValues []uint64, stage int) Comparison {
		return compare(grow(lateValues, stage+1)[stage], grow(onTimeValues, stage+1)[stage])
	}
	outside = compare(late.GetLatencyUs()-late.GetBacklogUs(), onTime.GetLatencyUs()-onTime.GetBacklogUs())
	for index := range affected {
		stage := StageComparison{
			QueueMs: compareStage(late.GetQueueUs(), onTime.GetQueueUs(), index), RunMs: compareStage(late.GetRunUs(), onTime.GetRunUs(), index),
			Affected: affected[index], Normal: normal[index],
		}
		outside.Affected = max(outside.Affected-stage.QueueMs.Affected-stage.RunMs.Affected, 0)
		outside.Normal = max(outside.Normal-stage.QueueMs.Normal-stage.RunMs.Normal, 0)
		if entered := compareStage(late.GetEnteredCounts(), onTime.GetEnteredCounts(), index); entered.Affected > 0 && entered.Normal > 0 {
			stage.QueueMs.Normal *= entered.Affected / entered.Normal
			stage.RunMs.Normal *= entered.Affected / entered.Normal
		}
		stages = append(stages, stage)
	}
	return stages, outside
}

// listRoute returns the indexes of the stages that a new request of a stream passes.
func listRoute(chain *pb.Chain, stream int) []int {
	return route.ListRouteStages(chain, chain.Streams[stream].Route)
}

// findRefusalCause infers the stage from the stages' records, since a gateway refuses from a
// credit that names none.
func (d diagnosis) findRefusalCause(stream int, code string) (stage, reason string) {
	// A restarted cell's first record can lack workers, which does not explain the refusals before it.
	if code == pb.CodeUnavailable && 2*countUnrecordedRefusals(d.windowIntervals, stream) > d.window.streams[stream].Refused[code] {
		if len(d.cellOutages) == 0 {
			return "", "a cell was down or had no leader"
		}
		return "", "cell " + d.findLongestOutage().describe()
	}
	if code == pb.CodeOverloaded && d.chain.Streams[stream].IsBackground() {
		return "", "its requests arrived faster than the log nodes store them, or exceeded its max_backlog"
	}
	dependsOnStages := code == pb.CodeOverloaded || code == pb.CodeUnavailable || code == pb.CodeDeadlineInfeasible
	for _, index := range listRoute(d.chain, stream) {
		name, stalledSeconds, heldSeconds := d.windowStages[index].Name, d.stalls[index].longestSeconds, d.window.heldSeconds[index]
		if dependsOnStages && heldSeconds > stalledSeconds && 2*d.countRefusalsOfHold(index, stream, code) > d.window.streams[stream].Refused[code] {
			return name, fmt.Sprintf("stage %s was held for %d of these seconds", name, heldSeconds)
		} else if dependsOnStages && stalledSeconds > 0 {
			return name, fmt.Sprintf("stage %s completed no batch for %d s, so its handler hangs or fails", name, stalledSeconds)
		}
	}
	switch code {
	case pb.CodeOverloaded:
		return d.findOverloadCause(stream)
	case pb.CodeUnavailable:
		for _, index := range listRoute(d.chain, stream) {
			if name := d.windowStages[index].Name; d.window.hadNoWorker[index] {
				return name, fmt.Sprintf("stage %s had no worker", name)
			}
		}
		return "", "a gateway had no live leader or was stopping, or a stage briefly had no worker"
	case pb.CodeDeadlineInfeasible:
		reason = "the document's predicted time exceeded the time left"
		for _, index := range listRoute(d.chain, stream) {
			if summary := d.windowStages[index]; isSlower(summary, d.baselineStages[index]) {
				return summary.Name, fmt.Sprintf("%s, and stage %s was slower", reason, summary.Name)
			}
		}
	case pb.CodeRateLimited:
		reason = "the stream was above its max_rate"
	case pb.CodeStreamPaused:
		reason = "the stream was paused"
	case pb.CodeStorageFull:
		reason = "the log nodes' disks or memory were nearly full"
	}
	return "", reason
}

// countRefusalsOfHold covers the seconds in which stage was held, and as many after them, in which its queue drains.
func (d diagnosis) countRefusalsOfHold(stage, stream int, code string) (count uint64) {
	drainSeconds := 0
	for _, second := range groupBySecond(d.windowIntervals) {
		if stages := readStages(second, len(d.chain.Stages)); stage < len(stages) && stages[stage].Held {
			drainSeconds++
		} else if drainSeconds > 0 {
			drainSeconds--
		} else {
			continue
		}
		for _, interval := range second {
			for _, counts := range interval.Streams {
				if int(counts.Stream) == stream {
					count += counts.Refused[code]
				}
			}
		}
	}
	return count
}

// findOverloadCause names one stage, although refused requests raise the desired replicas of all.
func (d diagnosis) findOverloadCause(stream int) (stage, reason string) {
	reason = fmt.Sprintf("the stream offered %s requests/s with %s reserved", formatRate(d.window.getOfferedRate(stream)), formatRate(d.chain.Streams[stream].ReservedRate))
	ids, maxUtilization := listRoute(d.chain, stream), 0.0
	for _, id := range ids {
		maxUtilization = max(maxUtilization, d.windowStages[id].Utilization)
	}
	getShortage := func(id int) float64 {
		if d.windowStages[id].Utilization < maxUtilization/2 {
			return 0 // desired replicas keep their peak after an overload has ended
		}
		return d.windowStages[id].DesiredReplicas / max(d.windowStages[id].WorkerShare, 0.5)
	}
	index := slices.MaxFunc(ids, func(a, b int) int { return cmp.Compare(getShortage(a), getShortage(b)) })
	if getShortage(index) <= 1 {
		return "", reason + ", and no stage was short of replicas"
	}
	fullest := d.windowStages[index]
	return fullest.Name, fmt.Sprintf("%s, and stage %s was furthest from its desired replicas (%.0f of %.0f)", reason, fullest.Name, fullest.WorkerShare, fullest.DesiredReplicas)
}

func (d diagnosis) listFailureCauses(sum *pb.StreamInterval) (causes []Cause) {
	formats := map[string]string{
		pb.CodeStageError:        "the handler of stage %s returned an error",
		pb.CodeAttemptsExhausted: "every attempt at stage %s crashed, timed out or failed",
		pb.CodeEffectUnknown:     "an attempt at stage %s was lost and may have had its effect",
		pb.CodeDeadlineExceeded:  "their deadline had passed at stage %s, and the stream has fail_late",
	}
	remainingCount := sum.Failed
	var cancelledCount uint64
	for _, failures := range sum.Failures {
		if stage := int(failures.Stage); failures.Code == pb.CodeCancelled {
			cancelledCount += failures.Count
		} else if stage < len(d.chain.Stages) {
			remainingCount -= failures.Count
			causes = append(causes, Cause{
				Answer: "failed", Code: failures.Code, Count: failures.Count, Stage: d.windowStages[stage].Name,
				Reason: fmt.Sprintf(cmp.Or(formats[failures.Code], "stage %s ended them"), d.chain.Stages[stage].Name),
			})
		}
	}
	if remainingCount -= cancelledCount; cancelledCount > 0 {
		causes = append(causes, Cause{Answer: "failed", Code: pb.CodeCancelled, Count: cancelledCount, Reason: "clients cancelled them"})
	}
	if remainingCount > 0 {
		causes = append(causes, Cause{Answer: "failed", Count: remainingCount, Reason: "`vireo get` shows the error of each"})
	}
	return causes
}

func isSlower(affected, normal StageSummary) bool {
	// Smaller batches raise the work per request by at most their own ratio.
	batchRatio := max(normal.BatchSize/max(affected.BatchSize, 1), 1)
	return Comparison{affected.WorkMs / batchRatio, normal.WorkMs}.hasRisen()
}

// listStageChanges returns predicates of sentences whose subject is the stage.
func listStageChanges(affected, normal StageSummary) (changes []string) {
	if normal.Workers-affected.Workers >= max(0.5, normal.Workers/50) {
		changes = append(changes, fmt.Sprintf("had %.1f usable workers, down from %.1f", affected.Workers, normal.Workers))
	}
	if isSlower(affected, normal) {
		changes = append(changes, fmt.Sprintf("was slower: %.2f ms of work per request, up from %.2f ms", affected.WorkMs, normal.WorkMs))
	}
	hasBacklog := affected.Queued > 2*normal.Queued+affected.WorkerShare*affected.BatchSize
	if hasBacklog && affected.DesiredReplicas >= affected.WorkerShare*significantRatio {
		changes = append(changes, fmt.Sprintf("needed about %.0f replicas and had %.0f", affected.DesiredReplicas, affected.WorkerShare))
	}
	return changes
}
