package bench

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"slices"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/checker"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/planning/report"
	"example.com/vireo/internal/planning/workload"
)

// Analyze checks one run and reports on it. paths names the history of every
// shard and, optionally, record files of the index service.
func Analyze(paths []string) (*Report, error) {
	var readers []*history.Reader
	var recordPaths []string
	for _, path := range paths {
		file, err := os.Open(path)
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		reader, err := history.NewReader(path, file)
		switch {
		case errors.Is(err, history.ErrNotHistory):
			recordPaths = append(recordPaths, path)
		case err != nil:
			return nil, err
		default:
			readers = append(readers, reader)
		}
	}
	if len(readers) == 0 {
		return nil, fmt.Errorf("%v: %w", paths, history.ErrNotHistory)
	}
	for shard := range readers[0].Header.ShardCount {
		if !slices.ContainsFunc(readers, func(r *history.Reader) bool { return r.Header.Shard == shard }) {
			return nil, fmt.Errorf("the history of shard %d/%d is missing", shard, readers[0].Header.ShardCount)
		}
	}
	if len(recordPaths) > 0 {
		file, err := createUnlinkedFile()
		if err != nil {
			return nil, err
		}
		defer func() { _ = file.Close() }()
		records, err := convertServiceRecords(recordPaths, readers, file)
		if err != nil {
			return nil, err
		}
		readers = append(readers, records)
	}
	return analyzeHistories(readers)
}

// convertServiceRecords writes the run's part of the record files to output, as a history.
func convertServiceRecords(paths []string, run []*history.Reader, output *os.File) (*history.Reader, error) {
	measured, err := mergeMeasurements(run)
	if err != nil {
		return nil, err
	}
	writer := history.NewWriter(output, &history.Header{})
	for _, path := range paths {
		if importErr := importServiceRecords(path, measured.IDRanges.contains, writer); importErr != nil {
			err = errors.Join(err, fmt.Errorf("%s is neither a history nor a record file of the index service: %w", path, importErr))
		}
	}
	if err := errors.Join(err, writer.Close(&history.Trailer{CompleteSources: serviceSources, Measurements: []byte("{}")})); err != nil {
		return nil, err
	}
	return history.NewReader("service records", output)
}

func mergeMeasurements(readers []*history.Reader) (*measurements, error) {
	total := &measurements{IDRanges: idRanges{}}
	for _, reader := range readers {
		var part measurements
		if err := json.Unmarshal(reader.Trailer.Measurements, &part); err != nil {
			return nil, fmt.Errorf("%s: measurements: %w", reader.Name, err)
		}
		if part.Fleet != nil {
			total.Layout, total.ReplicaHours = part.Layout, part.ReplicaHours
			total.Fleet, total.Usage, total.Traffic, total.Overtime = part.Fleet, part.Usage, part.Traffic, part.Overtime
		}
		total.GeneratorCPU += part.GeneratorCPU
		total.ServiceTimeRatio = cmp.Or(total.ServiceTimeRatio, part.ServiceTimeRatio)
		total.TraceLowerBound = cmp.Or(total.TraceLowerBound, part.TraceLowerBound)
		total.Exits = append(total.Exits, part.Exits...)
		total.KillSeconds = append(total.KillSeconds, part.KillSeconds...)
		total.Faults = append(total.Faults, part.Faults...)
		total.Warnings = append(total.Warnings, part.Warnings...)
		for cell, limits := range part.IDRanges {
			total.IDRanges.add(cell, limits[0])
			total.IDRanges.add(cell, limits[1])
		}
	}
	return total, nil
}

// analysis accumulates a run's requests and status samples.
type analysis struct {
	workload  *workload.Workload
	measured  *measurements
	collector *report.Collector
	result    *Report

	policy                        string
	lastSamples                   map[uint32]*history.StatusSample // by cell
	lags, acceptDelays, overheads report.Latencies
	laggedSteps                   map[time.Duration]time.Duration
}

// analyzeHistories expects readers[0] to be a shard's history.
func analyzeHistories(readers []*history.Reader) (*Report, error) {
	w, err := workload.Parse(readers[0].Header.Workload)
	if err != nil {
		return nil, fmt.Errorf("%s: workload: %w", readers[0].Name, err)
	}
	for _, reader := range readers {
		if reader.Header.ShardCount > 0 && !slices.Equal(reader.Header.Workload, readers[0].Header.Workload) {
			return nil, fmt.Errorf("%s and %s differ in workload, seed or duration", readers[0].Name, reader.Name)
		}
	}
	measured, err := mergeMeasurements(readers)
	if err != nil {
		return nil, err
	}
	extended := w.Clone()
	extended.DurationSeconds += measured.Overtime.Seconds()
	a := &analysis{
		workload: w, measured: measured, collector: report.NewCollector(extended), lastSamples: map[uint32]*history.StatusSample{},
		laggedSteps: map[time.Duration]time.Duration{},
		result:      &Report{RunID: readers[0].Header.RunId, FailureCodes: map[string]int{}, RefusalCodes: map[string]int{}},
	}
	a.collector.SetFaults(measured.Faults)
	// Every shard samples the same cells.
	if err := readers[0].VisitStatuses(a.recordStatus); err != nil {
		return nil, err
	}
	verdict, err := checker.Check(readers, a.listLosses(), a.recordRequest)
	if err != nil {
		return nil, err
	}
	return a.buildReport(verdict), nil
}

// listLosses returns the faults and kills that can have lost a batch, and the exits, which poison documents cause.
func (a *analysis) listLosses() (losses []checker.Loss) {
	toTime := func(seconds float64) time.Duration {
		return a.workload.Warmup() + time.Duration(seconds*float64(time.Second))
	}
	for _, fault := range a.measured.Faults {
		loss := checker.Loss{Start: toTime(fault.Seconds), End: toTime(fault.Seconds + fault.ForSeconds)}
		if fault.ForSeconds == 0 {
			loss.End = workload.Never
		}
		if fault.Target != workload.TargetGateway {
			losses = append(losses, slices.Repeat([]checker.Loss{loss}, max(len(fault.Nodes), 1))...)
		}
	}
	for _, exit := range a.measured.Exits {
		losses = append(losses, checker.Loss{Start: toTime(exit.Seconds), End: toTime(exit.Seconds)})
	}
	for _, seconds := range a.measured.KillSeconds {
		losses = append(losses, checker.Loss{Start: toTime(seconds), End: toTime(seconds)})
	}
	return losses
}

func (a *analysis) recordStatus(sample *history.StatusSample) {
	at, status := time.Duration(sample.ReceivedUs)*time.Microsecond, sample.GetStatus()
	cell := status.GetCell()
	if last := a.lastSamples[cell]; last != nil && status.GetTerm() > last.Status.GetTerm() {
		began := at - time.Duration(status.GetUptimeUs())*time.Microsecond
		a.result.Elections = append(a.result.Elections, Election{
			Seconds: a.toSeconds(began), Cell: cell, Term: status.GetTerm(), Leader: status.GetLeader(),
			earliestAt: time.Duration(last.ReceivedUs)*time.Microsecond - statusTimeout,
		})
	} else if last != nil && status.GetTerm() < last.Status.GetTerm() {
		return // A deposed leader answered.
	}
	a.lastSamples[cell], a.policy = sample, cmp.Or(status.GetPolicy(), pb.DefaultPolicy)
	if cell == 0 {
		var cells []*pb.CellStatus
		for _, index := range slices.Sorted(maps.Keys(a.lastSamples)) {
			cells = append(cells, a.lastSamples[index].Status)
		}
		partitions := make([][]*pb.StageStatus, max(len(cells), int(status.CellCount)+1))
		for _, coordinator := range timeline.ListCoordinators(cells) {
			if int(coordinator.Partition) < len(partitions) {
				partitions[coordinator.Partition] = a.matchStages(coordinator.Stages)
			}
		}
		a.collector.RecordStatus(at, partitions...)
	}
}

// toSeconds converts an instant to the report's time, which counts from the end of warm-up.
func (a *analysis) toSeconds(at time.Duration) float64 { return (at - a.workload.Warmup()).Seconds() }

var reportVerdicts = [...]report.Verdict{
	checker.Unknown: report.Unknown,
	checker.Refused: report.Refused,
	checker.OnTime:  report.OnTime,
	checker.Late:    report.Late,
	checker.Failed:  report.Failed,
}

func (a *analysis) recordRequest(request checker.Request) {
	at := time.Duration(request.ScheduledUs) * time.Microsecond
	if !a.collector.IsMeasured(at) || int(request.Stream) >= len(a.workload.Streams) {
		return
	}
	a.collector.Record(report.Result{
		At: at, Stream: int(request.Stream), SizeBytes: request.SizeBytes, Verdict: reportVerdicts[request.Verdict], Latency: request.Latency,
	})
	lag := time.Duration(request.LagUs) * time.Microsecond
	if a.lags.Add(lag); lag > MaxLagMs*time.Millisecond {
		step := (at - a.workload.Warmup()).Truncate(report.TimelineStep)
		a.laggedSteps[step] = max(a.laggedSteps[step], lag)
	}
	switch request.Verdict {
	case checker.OnTime, checker.Late:
		a.overheads.Add(request.Latency - request.StageTime)
		a.recordBatchSizes(at, request.BatchSizes)
	case checker.Refused:
		a.result.RefusalCodes[request.Code]++
	case checker.Failed:
		a.result.FailureCodes[cmp.Or(request.Code, "violation")]++
		attributeFailure(a.result.Elections, request.ID, at+request.Latency)
	}
	if request.ID == nil {
		return
	}
	a.acceptDelays.Add(request.AcceptLatency)
	for index := range a.measured.Faults {
		a.measured.Faults[index].RecordAccept(request.ID.Cell, a.toSeconds(at), a.toSeconds(at+request.AcceptLatency))
	}
}

// recordBatchSizes takes a request's batch size at each stage.
func (a *analysis) recordBatchSizes(at time.Duration, batchSizes []uint32) {
	for index, stage := range a.workload.Stages {
		if index < len(batchSizes) && batchSizes[index] > 0 {
			a.collector.RecordBatchSize(at, index, min(int(batchSizes[index]), stage.MaxBatch), 1)
		}
	}
}

func (a *analysis) buildReport(verdict *checker.Result) *Report {
	r, measured := a.result, a.measured
	a.collector.SetLayout(measured.Layout)
	r.Report = a.collector.BuildReport(a.policy, measured.Fleet)
	r.Cells, r.ReplicaHours = max(r.Cells, len(a.lastSamples)), measured.ReplicaHours
	for _, violation := range verdict.Violations {
		converted := report.Violation{Promise: violation.Promise, Description: violation.Name + ": " + violation.Description, Count: violation.Count}
		for _, example := range violation.Examples {
			converted.Requests = append(converted.Requests, fmt.Sprintf("document %d: %s", example.DocumentID, example.Detail))
		}
		r.Violations = append(r.Violations, converted)
	}
	r.Checked, r.Usage, r.UnexpectedExits, r.Warnings = verdict.Evidence, measured.Usage, measured.Exits, measured.Warnings
	r.ServiceTimeRatio = measured.ServiceTimeRatio
	r.AcceptMs, r.OverheadMs = a.acceptDelays.Summarize(), a.overheads.Summarize()
	r.Generator = Generator{LagMs: a.lags.Summarize(), Cores: measured.GeneratorCPU.Seconds() / a.workload.DurationSeconds}
	r.Generator.LaggedSteps = a.laggedSteps
	if measured.Usage != nil {
		perRequest := func(role string) float64 {
			return measured.Usage[role].Cores * r.DurationSeconds * 1e6 / float64(max(r.Offered, 1))
		}
		r.CPUMicrosPerRequest = &report.CPUUsage{Log: perRequest("log") + perRequest("dispatcher"), Gateway: perRequest("gateway"), Worker: perRequest("worker")}
	}
	r.TrafficPerRequest = divideTraffic(measured.Traffic, float64(max(r.Offered, 1)))
	if measured.TraceLowerBound != nil {
		r.LowerBound = *measured.TraceLowerBound
	}
	r.WorstSecond = report.FindWorstSecond(r.Timeline)
	r.Holds = r.Holds && r.IsValid() && len(r.Violations) == 0
	r.addValidityWarnings()
	return r
}
