// Package bench measures a real cluster from its clients' point of view.
//
// A run sends a workload's arrivals on an open loop, injects its faults, and
// writes everything that it observes to a history file. The report is computed
// from history files alone (Analyze), so a run on several load machines is
// reported by the same code as a run on one, and a request counts as on time
// only after the checker has verified its result.
package bench

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/planning/workload"
)

const (
	// DefaultDrainTimeout covers a hanging poison document, which uses up one
	// stage timeout for each attempt and for each halving of its batch.
	DefaultDrainTimeout = 2 * time.Minute
	// startDelay lets the run's goroutines start before the first arrival.
	startDelay = 100 * time.Millisecond
)

// Options applies to every run.
type Options struct {
	Workload *workload.Workload
	// HistoryPath is where the history is kept; empty selects a temporary file.
	HistoryPath string
	// DrainTimeout limits the wait for outcomes after the last arrival, and then
	// the probes; 0 selects DefaultDrainTimeout.
	DrainTimeout time.Duration
	// Warnings about the input start those of the report.
	Warnings []string
	// Progress receives a line about once a second.
	Progress io.Writer
}

// Target describes a running cluster, and the part of the load to send to it.
type Target struct {
	Client client.Config
	// AdminToken gives access to the cells' status and the effect feed. If it is
	// empty, Client.Token is tried, and the run goes without them if that fails.
	AdminToken string
	// Index is optional. The index service starts the workload's cost
	// events and supplies the service time ratio.
	Index simstage.Endpoint
	// Shard's zero value selects all arrivals.
	Shard Shard
	// GetStartTime is called once the load generator has connected. It returns the
	// start of warm-up, which all shards must share. If it is nil, the run starts at once.
	GetStartTime func() time.Time
}

// loadRun is one load generator's part of a run.
type loadRun struct {
	*generator
	Options
	target Target
	admin  *client.Client
	// feedOffsets holds each cell's end offset from before the run. It is nil
	// if the feed cannot be read.
	feedOffsets []uint64
	// initialStatuses holds the cells' status from before the run, if it can be read.
	initialStatuses []*pb.CellStatus
	file            *os.File
	sources         []history.Source
	measurements    measurements
	stageLists      []*history.StageList
	// restoreRuntime may be called more than once.
	restoreRuntime func()
}

// RunTarget sends the workload to a running cluster and reports on this shard.
// It injects no faults.
func RunTarget(ctx context.Context, options Options, target Target) (*Report, error) {
	run, err := startLoadRun(ctx, options, target, false)
	if err != nil {
		return nil, err
	}
	defer run.release()
	if err := run.execute(ctx); err != nil {
		return nil, err
	}
	return run.finish()
}

// startLoadRun connects to the cluster and fixes the start time. The caller must
// call release.
func startLoadRun(ctx context.Context, options Options, target Target, isPoisonKnown bool) (*loadRun, error) {
	target.Shard.Count = max(target.Shard.Count, 1)
	options.DrainTimeout = cmp.Or(options.DrainTimeout, DefaultDrainTimeout)
	w := options.Workload
	r := &loadRun{Options: options, target: target, generator: &generator{
		workload: w, extended: w, shard: target.Shard, disturbances: newDisturbances(w.End()), idRanges: idRanges{},
		routes: route.ListStreamRoutes(w.Chain("")),
	}}
	if r.measurements.Warnings = options.Warnings; w.IsRecorded() {
		r.measurements.TraceLowerBound = new(w.ComputeLowerBound())
	}
	var err error
	if r.clients, err = dialClients(ctx, target.Client, w, target.Shard); err != nil {
		return nil, err
	}
	r.restoreRuntime = sync.OnceFunc(tuneRuntime(w, target.Shard))
	if err = r.connectAdmin(ctx); err == nil {
		err = r.createHistory(isPoisonKnown)
	}
	if err != nil {
		r.release()
		return nil, err
	}
	return r, nil
}

func (r *loadRun) connectAdmin(ctx context.Context) error {
	config := r.target.Client
	config.Token = cmp.Or(r.target.AdminToken, config.Token)
	admin, err := dialClient(ctx, config)
	if err != nil {
		return fmt.Errorf("admin token: %w", err)
	}
	r.admin = admin
	ctx, cancel := context.WithTimeout(ctx, dialTimeout)
	defer cancel()
	for cell := range admin.CountCells() {
		bounds, err := admin.Feed(cell).GetStatus(ctx)
		if status.Code(err) == codes.PermissionDenied && r.target.AdminToken != "" {
			return fmt.Errorf("admin token: %w", err)
		} else if err != nil {
			r.feedOffsets = nil
			r.measurements.addWarning("The effect feed cannot be read: %v.", err)
			break
		}
		r.feedOffsets = append(r.feedOffsets, bounds.EndOffset)
		if cellStatus, err := admin.Admin().GetStatus(ctx, &pb.GetStatusRequest{Cell: uint32(cell)}); err == nil {
			r.initialStatuses = append(r.initialStatuses, cellStatus)
		}
	}
	return nil
}

func (r *loadRun) createHistory(isPoisonKnown bool) error {
	now, w := time.Now(), r.workload
	startAt := now.Add(startDelay)
	if r.target.GetStartTime != nil {
		startAt = r.target.GetStartTime()
	}
	if startAt.Before(now) {
		return fmt.Errorf("the start time passed %v before the load generator was ready", now.Sub(startAt).Round(time.Millisecond))
	}
	r.start = now.Add(startAt.Sub(now)) // keeps the monotonic reading
	encodedWorkload, err := json.Marshal(w)
	if err != nil {
		return err
	}
	if r.HistoryPath == "" {
		r.file, err = createUnlinkedFile()
	} else {
		r.file, err = os.Create(r.HistoryPath)
	}
	if err != nil {
		return fmt.Errorf("create the history: %w", err)
	}
	header := &history.Header{
		RunId:        strconv.FormatInt(startAt.UnixNano(), 36),
		Shard:        uint32(r.shard.Index),
		ShardCount:   uint32(r.shard.Count),
		Stages:       w.Chain("").Stages,
		PayloadBytes: uint32(w.PayloadBytes),
		OutputBytes:  listOutputBytes(w),
		Workload:     encodedWorkload,
		PoisonKnown:  isPoisonKnown,
	}
	for _, stages := range route.ListStreamRoutes(w.Chain("")) {
		header.Routes = append(header.Routes, uint32(stages))
	}
	r.keyPrefix = fmt.Sprintf("%s-%d-", header.RunId, header.Shard)
	r.history = history.NewWriter(r.file, header)
	for _, cellStatus := range r.initialStatuses {
		r.recordStatus(0, cellStatus)
	}
	return nil
}

func listOutputBytes(w *workload.Workload) []uint32 {
	sizes := make([]uint32, len(w.Stages))
	for stage := range sizes {
		sizes[stage] = uint32(w.GetOutputBytes(stage))
	}
	return sizes
}

// createUnlinkedFile returns a temporary file that not even SIGKILL leaves behind.
func createUnlinkedFile() (*os.File, error) {
	file, err := os.CreateTemp("", "vireo-history-")
	if err != nil {
		return nil, err
	}
	return file, os.Remove(file.Name())
}

// execute sends the load and gathers the evidence. Each of tasks runs beside
// it, with a context that ends when every request has its final answer.
func (r *loadRun) execute(ctx context.Context, tasks ...func(context.Context)) error {
	if index := r.target.Index; index.Address != "" && r.shard.Index == 0 {
		if err := simstage.SetConditions(ctx, index, simstage.Conditions{MeasurementStart: r.getMeasurementStart()}); err != nil {
			return fmt.Errorf("index service: %w", err)
		}
	}
	tasks = append(tasks, r.showProgress, r.measureOwnCPU, r.pollStatuses)
	taskContext, stopTasks := context.WithCancel(ctx)
	var running sync.WaitGroup
	for _, task := range tasks {
		running.Go(func() { task(taskContext) })
	}
	err := r.sendArrivals(ctx)
	if err == nil {
		r.waitForAnswers(ctx)
	}
	stopTasks()
	running.Wait()
	r.restoreRuntime()
	if err == nil && ctx.Err() == nil {
		r.gatherEvidence(ctx)
	}
	return cmp.Or(context.Cause(ctx), err)
}

func (r *loadRun) waitForAnswers(ctx context.Context) {
	sleepUntil(ctx, r.start.Add(r.workload.End()+startDelay)) // for the tasks' last samples
	ctx, cancel := context.WithTimeout(ctx, r.DrainTimeout)
	defer cancel()
	if !waitUntil(ctx, func() bool { return r.openRequests.Load() == 0 }) {
		r.measurements.addWarning("%d requests had no final answer %v after the last arrival.", r.openRequests.Load(), r.DrainTimeout)
	}
}

func (r *loadRun) getMeasurementStart() time.Time { return r.start.Add(r.workload.Warmup()) }

// gatherEvidence turns each failure into a warning, because the history of a
// cluster that has stopped answering is the one most worth checking.
func (r *loadRun) gatherEvidence(ctx context.Context) {
	r.sampleFinalStatuses(ctx)
	r.printProgress("Reading keys again, and the side effects.")
	probeContext, cancel := context.WithTimeout(ctx, r.DrainTimeout)
	defer cancel()
	if r.probeKeys(probeContext) != nil {
		r.measurements.addWarning("The probes after the run did not finish in %v.", r.DrainTimeout)
	}
	r.close()
	if r.feedOffsets != nil {
		// Reading the feed is many times faster than the run that wrote it.
		feedContext, cancel := context.WithTimeout(ctx, r.DrainTimeout+r.workload.End())
		defer cancel()
		// The feed of a cell that was added during the run is read from its start.
		r.feedOffsets = append(r.feedOffsets, make([]uint64, max(r.admin.CountCells()-len(r.feedOffsets), 0))...)
		var readers errgroup.Group
		for cell, offset := range r.feedOffsets {
			readers.Go(func() error { return r.importFeed(feedContext, r.admin.Feed(cell), offset) })
		}
		if err := readers.Wait(); err != nil {
			r.measurements.addWarning("The effect feed could not be read: %v.", err)
		} else {
			r.sources = append(r.sources, history.Source_SOURCE_FEED)
		}
	}
	if index := r.target.Index; index.Address != "" {
		if times, err := simstage.FetchServiceTimes(ctx, index); err != nil {
			r.measurements.addWarning("The service times could not be read: %v.", err)
		} else {
			r.measurements.ServiceTimeRatio = new(computeServiceTimeRatio(times))
		}
	}
}

// computeServiceTimeRatio returns 1 for stages without cost, which cannot run too fast.
func computeServiceTimeRatio(times simstage.ServiceTimes) float64 {
	if times.Modelled == 0 {
		return 1
	}
	return times.Busy.Seconds() / times.Modelled.Seconds()
}

// finish completes the history and analyzes it.
func (r *loadRun) finish() (*Report, error) {
	r.printProgress("Checking the history.")
	if err := r.closeHistory(); err != nil {
		return nil, fmt.Errorf("write the history: %w", err)
	}
	reader, err := history.NewReader(r.file.Name(), r.file)
	if err != nil {
		return nil, err
	}
	return analyzeHistories([]*history.Reader{reader})
}

func (r *loadRun) closeHistory() error {
	writer := r.history
	r.history, r.measurements.IDRanges = nil, r.idRanges
	encoded, err := json.Marshal(&r.measurements)
	return errors.Join(err, writer.Close(&history.Trailer{CompleteSources: r.sources, Measurements: encoded, StageLists: r.stageLists}))
}

// release frees the run's resources. It leaves no history of an unfinished run,
// whose open requests would read as violations.
func (r *loadRun) release() {
	r.restoreRuntime()
	r.close()
	if r.admin != nil {
		r.admin.Close()
	}
	if r.history != nil {
		_ = r.closeHistory()
		_ = r.file.Truncate(0)
	}
	if r.file != nil {
		_ = r.file.Close()
	}
}
