package timeline

import (
	"cmp"
	"fmt"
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
	// RecordedSeconds is less than the window if some cell was down or had no leader.
	RecordedSeconds int `json:"recorded_s"`
	// Outages has a sentence for each. The requests that they held may be missing from Stream.
	Outages         []string          `json:"outages"`
	AffectedSeconds []int64           `json:"affected_unix_s"`
	Causes          []Cause           `json:"causes"`
	Findings        []string          `json:"findings"`
	Refusals        map[string]uint64 `json:"refusals"`
	Stages          []StageComparison `json:"stages"`
	// Backlog is the time that background requests waited on disk.
	Backlog Comparison `json:"backlog_ms,omitzero"`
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

// Explain analyses stream, an index in the chain, in [fromSecond, toSecond).
// The intervals should start BaselineSeconds earlier.
func (h History) Explain(stream int, fromSecond, toSecond int64) Explanation {
	chain, intervals := h.Chain, selectRange(h.Intervals, fromSecond-BaselineSeconds, toSecond)
	d := h.newDiagnosis(fromSecond, toSecond)
	e := Explanation{
		Stream: d.window.summarizeStream(chain, stream), FromUnixSecond: fromSecond, ToUnixSecond: toSecond,
		Refusals: d.window.streams[stream].Refused, Events: h.listEvents(intervals), Causes: d.listCauses(stream),
	}
	for _, second := range groupBySecond(selectRange(intervals, fromSecond, toSecond)) {
		if isComplete(second, h.CellCount) {
			e.RecordedSeconds++
		}
	}
	e.Outages = h.listOutages(d, stream, e.Stream.countMisses() > 0)
	if e.Stream.countMisses() == 0 {
		return e
	}
	affectedIntervals, normalIntervals := splitSeconds(intervals, stream, fromSecond)
	for _, second := range groupBySecond(affectedIntervals) {
		e.AffectedSeconds = append(e.AffectedSeconds, second[0].UnixS)
	}
	affected, normal := sumIntervals(chain, affectedIntervals), sumIntervals(chain, normalIntervals)
	late, onTime := d.selectRequests(stream)
	e.Stages, e.OutsideStages = compareStages(late, onTime, affected.summarizeStages(chain), normal.summarizeStages(chain))
	e.Stages = selectStages(e.Stages, listShownStages(chain, func(id int) bool { return affected.stages[id].Items+affected.stages[id].Queued > 0 }))
	e.Backlog = compareBacklogTimes(late, onTime)
	e.Competitors = h.findCompetitors(stream, affected, normal)
	for _, cause := range e.Causes {
		e.addFinding("%s.", cause.describe())
	}
	e.explainLateRequests(late, onTime)
	if slices.ContainsFunc(e.Causes, Cause.dependsOnLoad) {
		e.explainLoad(h.listOverruns(affected))
	}
	h.explainHeldWorkers(&e, stream)
	for _, stage := range e.Stages {
		for _, change := range listStageChanges(stage.Affected, stage.Normal) {
			e.addFinding("Stage %s %s.", stage.Affected.Name, change)
		}
	}
	e.explainEvents()
	return e
}

// splitSeconds returns the stream's affected seconds from fromSecond on, and all
// of its normal seconds in which the cluster answered any request.
func splitSeconds(intervals []*pb.Interval, stream int, fromSecond int64) (affected, normal []*pb.Interval) {
	seconds := groupBySecond(intervals)
	missShares, worstShare := make([]float64, len(seconds)), 0.0
	for index, second := range seconds {
		missShares[index] = countAnswers(second, func(other int) bool { return other == stream }).getMissShare()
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

func (h History) findCompetitors(stream int, affected, normal total) (competitors []Competitor) {
	chain := h.Chain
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
		if index != stream && h.IsVisible(index) && isHeavier && competitor.Workers.getIncrease() > totalWorkers/50 {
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

func (e *Explanation) explainLateRequests(late, onTime *pb.RequestSums) {
	if size := (Comparison{divide(late.GetSizeBytes(), late.GetCount()), divide(onTime.GetSizeBytes(), onTime.GetCount())}); size.hasRisen() {
		e.addFinding("The late requests' documents were %.1f times as large as those of on-time requests.", size.Affected/size.Normal)
	}
	if retries := divide(late.GetRetries(), late.GetCount()); retries >= 0.1 {
		e.addFinding("The late requests needed %.1f retries or hedged attempts each.", retries)
	}
}

func (e *Explanation) explainLoad(overruns []Overrun) {
	for _, other := range e.Competitors {
		e.addFinding("Stream %s competed: it offered %s requests/s (normally %s, reserved %s) and occupied %.1f workers (normally %.1f).",
			other.Name, formatRate(other.OfferedRate.Affected), formatRate(other.OfferedRate.Normal), formatRate(other.ReservedRate), other.Workers.Affected, other.Workers.Normal)
	}
	for _, overrun := range overruns {
		if !slices.ContainsFunc(e.Competitors, func(other Competitor) bool { return other.Name == overrun.Name }) {
			e.addFinding("%s.", overrun.describe())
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
