package timeline

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	pb "example.com/vireo/api/vireov1"
)

const (
	// BaselineSeconds is how far before its window an explanation looks, for
	// normal behaviour and for events.
	BaselineSeconds = 60
	// A second is affected if its share of misses is at least affectedShare of
	// the worst second's, so that a steady trickle of misses does not dilute an incident.
	affectedShare = 0.25
	// A quantity must change by significantRatio to be a finding.
	significantRatio = 1.2
	maxCompetitors   = 5
)

// Explanation says why a stream missed deadlines in a window. It compares the
// affected seconds with the normal ones in and before the window.
type Explanation struct {
	Stream         StreamSummary `json:"stream"`
	FromUnixSecond int64         `json:"from_unix_s"`
	ToUnixSecond   int64         `json:"to_unix_s"`
	// RecordedSeconds is less than the window if the cluster was down or had no leader.
	RecordedSeconds int               `json:"recorded_s"`
	AffectedSeconds []int64           `json:"affected_unix_s"`
	Findings        []string          `json:"findings"`
	Refusals        map[string]uint64 `json:"refusals"`
	Stages          []StageComparison `json:"stages"`
	// OutsideStages is latency that no stage accounts for: commits, the network,
	// lost attempts and failover.
	OutsideStages Comparison   `json:"outside_stages_ms"`
	Competitors   []Competitor `json:"competing_streams"`
	Events        []Event      `json:"events"`
}

// Comparison holds a mean over the late requests or the affected seconds, and
// the same over on-time requests or normal seconds.
type Comparison struct {
	Affected float64 `json:"affected"`
	Normal   float64 `json:"normal"`
}

func (c Comparison) getIncrease() float64 { return c.Affected - c.Normal }

func (c Comparison) hasRisen() bool { return c.Normal > 0 && c.Affected >= c.Normal*significantRatio }

// StageComparison holds the stream's times at a stage, and the stage's state.
type StageComparison struct {
	QueueMs  Comparison   `json:"queue_ms"`
	RunMs    Comparison   `json:"run_ms"`
	Affected StageSummary `json:"affected"`
	Normal   StageSummary `json:"normal"`
}

// Competitor is another stream that took more of the workers than normally.
type Competitor struct {
	Name string `json:"name"`
	// Workers is the stream's run time per second.
	Workers      Comparison `json:"workers"`
	OfferedRate  Comparison `json:"offered_rate"`
	ReservedRate float64    `json:"reserved_rate"`
}

// Explain analyses stream, an index in chain, in [fromSecond, toSecond).
// intervals should start BaselineSeconds earlier.
func Explain(chain *pb.Chain, stream int, intervals []*pb.Interval, fromSecond, toSecond int64) Explanation {
	intervals = selectRange(intervals, fromSecond-BaselineSeconds, toSecond)
	window := sumIntervals(chain, selectRange(intervals, fromSecond, toSecond))
	e := Explanation{
		Stream: window.summarizeStream(stream, chain.Streams[stream]), FromUnixSecond: fromSecond, ToUnixSecond: toSecond,
		RecordedSeconds: window.sampleCount, Refusals: window.streams[stream].Refused, Events: listEvents(intervals),
	}
	if e.Stream.countMisses() == 0 {
		return e
	}
	affectedIntervals, normalIntervals := splitSeconds(intervals, stream, fromSecond)
	for _, second := range groupBySecond(affectedIntervals) {
		e.AffectedSeconds = append(e.AffectedSeconds, second[0].UnixS)
	}
	affected, normal := sumIntervals(chain, affectedIntervals), sumIntervals(chain, normalIntervals)
	late, onTime := window.streams[stream].Late, normal.streams[stream].OnTime
	if onTime.GetCount() == 0 {
		onTime = window.streams[stream].OnTime
	}
	e.compareStages(late, onTime, affected.summarizeStages(chain), normal.summarizeStages(chain))
	e.Competitors = findCompetitors(chain, stream, affected, normal)
	if e.Stream.Late > 0 {
		e.explainLateness(late, onTime)
	}
	e.explainRefusals()
	if e.Stream.Failed > 0 {
		e.addFinding("%d requests failed; `vireo get` shows the error of each.", e.Stream.Failed)
	}
	e.explainLoad(Comparison{affected.getOfferedRate(stream), normal.getOfferedRate(stream)})
	e.explainStages()
	e.explainEvents()
	return e
}

// splitSeconds returns the stream's affected seconds from fromSecond on, and all
// of its normal seconds in which the cluster answered any request.
func splitSeconds(intervals []*pb.Interval, stream int, fromSecond int64) (affected, normal []*pb.Interval) {
	seconds := groupBySecond(intervals)
	missShares, worstShare := make([]float64, len(seconds)), 0.0
	for index, second := range seconds {
		counts := countAnswers(second, func(other int) bool { return other == stream })
		missShares[index] = divide(counts.countMisses(), counts.countMisses()+counts.OnTime)
		if second[0].UnixS >= fromSecond {
			worstShare = max(worstShare, missShares[index])
		}
	}
	for index, second := range seconds {
		// Idle seconds would lower every stream's normal rate, and make each a competitor.
		if counts := countAnswers(second, func(int) bool { return true }); counts.countMisses()+counts.OnTime == 0 {
			continue
		}
		if missShares[index] < worstShare*affectedShare {
			normal = append(normal, second...)
		} else if second[0].UnixS >= fromSecond {
			affected = append(affected, second...)
		}
	}
	return affected, normal
}

func (e *Explanation) compareStages(late, onTime *pb.RequestSums, affected, normal []StageSummary) {
	compare := func(lateUs, onTimeUs uint64) Comparison {
		return Comparison{divide(lateUs, late.GetCount()) / 1000, divide(onTimeUs, onTime.GetCount()) / 1000}
	}
	compareStage := func(lateUs, onTimeUs []uint64, stage int) Comparison {
		return compare(grow(lateUs, stage+1)[stage], grow(onTimeUs, stage+1)[stage])
	}
	e.OutsideStages = compare(late.GetLatencyUs(), onTime.GetLatencyUs())
	for index := range affected {
		stage := StageComparison{
			QueueMs: compareStage(late.GetQueueUs(), onTime.GetQueueUs(), index), RunMs: compareStage(late.GetRunUs(), onTime.GetRunUs(), index),
			Affected: affected[index], Normal: normal[index],
		}
		e.Stages = append(e.Stages, stage)
		e.OutsideStages.Affected = max(e.OutsideStages.Affected-stage.QueueMs.Affected-stage.RunMs.Affected, 0)
		e.OutsideStages.Normal = max(e.OutsideStages.Normal-stage.QueueMs.Normal-stage.RunMs.Normal, 0)
	}
}

func findCompetitors(chain *pb.Chain, stream int, affected, normal total) (competitors []Competitor) {
	getWorkers := func(t total, index int) float64 { return divide(t.streams[index].WorkUs, uint64(t.secondCount)) / 1e6 }
	var totalWorkers float64
	for index := range chain.Streams {
		totalWorkers += getWorkers(affected, index)
	}
	for index, other := range chain.Streams {
		competitor := Competitor{
			Name: other.Name, ReservedRate: other.ReservedRate, Workers: Comparison{getWorkers(affected, index), getWorkers(normal, index)},
			OfferedRate: Comparison{affected.getOfferedRate(index), normal.getOfferedRate(index)},
		}
		// A slow stage raises every stream's work, so only a rise of its own traffic or documents counts.
		isHeavier := competitor.OfferedRate.Affected >= significantRatio*cmp.Or(competitor.OfferedRate.Normal, other.ReservedRate) ||
			Comparison{getMeanSize(affected.streams[index]), getMeanSize(normal.streams[index])}.hasRisen()
		if index != stream && isHeavier && competitor.Workers.getIncrease() > totalWorkers/50 {
			competitors = append(competitors, competitor)
		}
	}
	slices.SortFunc(competitors, func(a, b Competitor) int { return cmp.Compare(b.Workers.getIncrease(), a.Workers.getIncrease()) })
	return competitors[:min(len(competitors), maxCompetitors)]
}

func getMeanSize(stream *pb.StreamInterval) float64 {
	return divide(stream.OnTime.GetSizeBytes()+stream.Late.GetSizeBytes(), stream.OnTime.GetCount()+stream.Late.GetCount())
}

func (e *Explanation) addFinding(format string, values ...any) {
	e.Findings = append(e.Findings, fmt.Sprintf(format, values...))
}

func (e *Explanation) explainLateness(late, onTime *pb.RequestSums) {
	largest, location := e.OutsideStages, "outside the stages (commits, the network, lost attempts or a failover)"
	for _, stage := range e.Stages {
		if stage.QueueMs.getIncrease() > largest.getIncrease() {
			largest, location = stage.QueueMs, "in the queue of stage "+stage.Affected.Name
		}
		if stage.RunMs.getIncrease() > largest.getIncrease() {
			largest, location = stage.RunMs, "running at stage "+stage.Affected.Name
		}
	}
	e.addFinding("Late requests took %.0f ms on average. They lost the most time %s: %.1f ms, against %.1f ms for on-time requests.",
		divide(late.LatencyUs, late.Count)/1000, location, largest.Affected, largest.Normal)
	if size := (Comparison{divide(late.SizeBytes, late.Count), divide(onTime.GetSizeBytes(), onTime.GetCount())}); size.hasRisen() {
		e.addFinding("Their documents were %.1f times as large as those of on-time requests.", size.Affected/size.Normal)
	}
	if retries := divide(late.Retries, late.Count); retries >= 0.1 {
		e.addFinding("They needed %.1f retries or hedged attempts each.", retries)
	}
}

func (e *Explanation) explainRefusals() {
	causes := map[string]string{
		pb.CodeOverloaded:         "there was no room inside the deadline",
		pb.CodeDeadlineInfeasible: "the document's predicted time exceeded the time left",
		pb.CodeUnavailable:        "a gateway had no live leader or was stopping, or a stage had no worker",
		pb.CodeRateLimited:        "the stream was above its max_rate",
		pb.CodeStreamPaused:       "the stream was paused",
		pb.CodeStorageFull:        "the log nodes' disks or memory were nearly full",
	}
	for _, reason := range slices.Sorted(maps.Keys(e.Refusals)) {
		e.addFinding("%d requests were refused as %s: %s.", e.Refusals[reason], reason, causes[reason])
	}
}

func (e *Explanation) explainLoad(offeredRate Comparison) {
	if offeredRate.Affected >= e.Stream.ReservedRate*significantRatio {
		e.addFinding("The stream offered %.0f requests/s, above its reserved rate of %.0f/s.", offeredRate.Affected, e.Stream.ReservedRate)
	}
	for _, other := range e.Competitors {
		e.addFinding("Stream %s competed: it offered %.0f requests/s (normally %.0f, reserved %.0f) and occupied %.1f workers (normally %.1f).",
			other.Name, other.OfferedRate.Affected, other.OfferedRate.Normal, other.ReservedRate, other.Workers.Affected, other.Workers.Normal)
	}
}

func (e *Explanation) explainStages() {
	for _, stage := range e.Stages {
		affected, normal := stage.Affected, stage.Normal
		if normal.Workers-affected.Workers >= max(0.5, normal.Workers/50) {
			e.addFinding("Stage %s had %.1f usable workers, down from %.1f.", affected.Name, affected.Workers, normal.Workers)
		}
		// Smaller batches raise the work per request by at most their own ratio.
		batchRatio := max(normal.BatchSize/max(affected.BatchSize, 1), 1)
		if (Comparison{affected.WorkMs / batchRatio, normal.WorkMs}).hasRisen() {
			e.addFinding("Stage %s was slower: %.2f ms of work per request, up from %.2f ms.", affected.Name, affected.WorkMs, normal.WorkMs)
		}
		hasBacklog := affected.Queued > 2*normal.Queued+affected.Workers*affected.BatchSize
		if hasBacklog && affected.DesiredReplicas >= affected.Workers*significantRatio {
			e.addFinding("Stage %s needed about %.0f replicas and had %.0f.", affected.Name, affected.DesiredReplicas, affected.Workers)
		}
	}
}

// explainEvents names the first event of each kind that an affected second follows.
func (e *Explanation) explainEvents() {
	const followingSeconds = 3
	seenKinds := map[string]bool{}
	for _, event := range e.Events {
		// An election is recorded by the new leader, after the misses have begun.
		index, _ := slices.BinarySearch(e.AffectedSeconds, event.UnixSecond-1)
		if index < len(e.AffectedSeconds) && e.AffectedSeconds[index] <= event.UnixSecond+followingSeconds && !seenKinds[event.Kind] {
			seenKinds[event.Kind] = true
			e.addFinding("The misses coincide with this event: %s.", event.describe())
		}
	}
}

func (event Event) describe() string {
	if event.Count > 1 {
		return fmt.Sprintf("%s (%d times)", event.Message, event.Count)
	}
	return event.Message
}
