package cell

import (
	"context"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/node/dispatcher"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

// scrapeTimeout bounds a scrape's wait for the leader's event loop.
const scrapeTimeout = time.Second

// NewCollector returns the node's metrics. Only a cell's leader reports its streams,
// members and sinks, and only the coordinator the stages, so sums count each of them
// once. A leader's counters restart with each term.
func (n *Node) NewCollector() prometheus.Collector { return collector{n} }

// CheckReadiness reports ready while the node votes and knows its cell's leader.
func (n *Node) CheckReadiness() (state string, isReady bool) {
	raft := n.log.Status()
	if raft.State == raftlog.StateFollower && raft.Leader == "" {
		return "no_leader", false
	}
	if raft.State == raftlog.StateFollower && !raft.HasCaughtUp {
		return "catching_up", false
	}
	return string(raft.State), raft.State == raftlog.StateLeader || raft.State == raftlog.StateFollower
}

type collector struct{ node *Node }

// Describe sends nothing, which makes the collector unchecked: its set of
// metrics changes with the leadership.
func (collector) Describe(chan<- *prometheus.Desc) {}

func (c collector) Collect(metrics chan<- prometheus.Metric) {
	n := c.node
	dispatcher.NewTrafficCollector(n.mux).Collect(metrics)
	cell := metricWriter{metrics, prometheus.Labels{"cell": strconv.Itoa(n.identity.Cell)}}
	raft := n.log.Status()
	cell.writeGauge("vireo_raft_term", "The node's Raft term.", float64(raft.Term))
	cell.writeGauge("vireo_raft_commit_index", "The highest log index known to be committed.", float64(raft.CommitIndex))
	cell.writeGauge("vireo_raft_applied_index", "The highest log index that the node has applied.", float64(raft.AppliedIndex))
	cell.withLabel("state", string(raft.State)).writeGauge("vireo_raft_state", "1 for the node's current Raft state.", 1)
	cell.writeGauge("vireo_index_memory_ratio", "The memory of the retained outcomes' index over its limit.", n.ledger.GetIndexMemoryRatio())
	cell.writeCounter("vireo_spare_replacements_total", "Replacements of a member by a spare that this process has started.", float64(n.spares.replacementCount.Load()))

	ctx, cancel := context.WithTimeout(context.Background(), scrapeTimeout)
	defer cancel()
	sample, err := callLeader(ctx, n, func(l *leader, finish func(leaderSample, error)) { finish(l.takeSample(), nil) })
	cell.writeGauge("vireo_storage_full", "1 if the node's disk or memory is too full for new requests, or if it leads a cell that refuses them as storage_full.", toGaugeValue(n.ledger.IsStorageFull() || sample.isStorageFull))
	cell.writeGauge("vireo_leader", "1 if the node leads its cell.", toGaugeValue(err == nil))
	if err != nil {
		return
	}
	status := sample.status
	cell.writeGauge("vireo_raft_commit_delay_seconds", "The age of the oldest uncommitted entry.", sample.commitDelay.Seconds())
	cell.writeGauge("vireo_dispatchers", "Dispatcher processes that answer the leader, without log nodes.", float64(status.Dispatchers))
	cell.writeGauge("vireo_chain_version", "The version of the chain's configuration.", float64(status.ChainVersion))
	cell.writeGauge("vireo_unfinished_requests", "Accepted requests without an outcome.", float64(status.UnfinishedRequests))
	cell.writeGauge("vireo_unfinished_bytes", "The payloads, inputs and effects of unfinished requests.", float64(status.UnfinishedBytes))
	cell.writeCounter("vireo_lost_requests_total", "Requests that no dispatcher held, and that were sent again or failed.", float64(sample.resentCount))
	cell.writeCounter("vireo_stage_moves_total", "Active shards that this leader replaced as the coordinator.", float64(sample.moveCount))
	cell.writeGauge("vireo_spares", "Running spares that could replace a member of the cell.", float64(len(n.listSpares(raft.Members))))
	for _, member := range raft.Members {
		writer := cell.withLabel("member", member.Name)
		writer.writeGauge("vireo_raft_member_healthy", "1 if the member is a voter that the leader hears from.", toGaugeValue(member.Voter && member.Active))
		writer.writeGauge("vireo_raft_member_lag_entries", "Committed entries that the member has not applied.", float64(member.LagEntries))
	}
	for _, node := range status.Nodes {
		cell.withLabel("role", node.Role).withLabel("name", node.Name).writeNode(node)
	}
	for index, stream := range status.Streams {
		writer := cell.withLabel("stream", stream.Name)
		writer.writeStream(stream, &sample.totals[index], sample.chain.Stages)
		if settings := sample.chain.Streams[index]; settings.IsBackground() {
			writer.writeGauge("vireo_backlog_best_effort", "1 if the background stream has autoscale: never.", toGaugeValue(settings.IsBestEffort()))
		}
	}
	for index, stage := range status.Stages {
		if !stage.IsUnused() {
			cell.withLabel("stage", stage.Name).writeStage(stage, status.Partition, sample.fleets[index])
		}
	}
	for stream, feed := range n.ledger.ListFeeds() {
		if pb.IsParkedFeed(stream) {
			continue
		}
		writer := cell.withLabel("stream", stream)
		writer.writeGauge("vireo_feed_retained_effects", "Records that the feed holds.", float64(feed.CountFrom(feed.StartOffset)))
		for _, sink := range n.listSinks(stream, feed) {
			writer := writer.withLabel("sink", sink.Name)
			writer.writeGauge("vireo_sink_parked_outcomes", "Outcomes that the sink could not deliver.", float64(sink.ParkedCount))
			writer.writeGauge("vireo_sink_lag_effects", "Records that the sink has not acknowledged.", float64(feed.CountFrom(sink.Offset)))
			writer.writeGauge("vireo_sink_instance_lag_effects", "Records that only some of the sink's database servers have acknowledged.",
				float64(countHeldRecords(feed, sink, sink.Offset)))
		}
	}
}

// leaderSample is what a scrape copies from the leader's event loop.
type leaderSample struct {
	status *pb.CellStatus
	// totals is by stream, and its work by the index in chain.Stages.
	totals                 []timeline.StreamTotals
	chain                  *pb.Chain
	commitDelay            time.Duration
	resentCount, moveCount uint64
	isStorageFull          bool
	// fleets has an element for each of status.Stages.
	fleets []stageFleet
}

// stageFleet covers all partitions, so that an autoscaler can read it from any coordinator.
type stageFleet struct{ workerCount, desiredCount uint32 }

func (l *leader) takeSample() leaderSample {
	sample := leaderSample{
		status: l.buildStatus(), totals: l.timeline.CopyTotals(len(l.chain.Streams), len(l.chain.Stages)), chain: l.chain,
		commitDelay: l.proposals.getCommitDelay(l.now), resentCount: l.core.CountResentRequests(), moveCount: l.moveCount, isStorageFull: l.isStorageFull(),
	}
	if !l.core.IsCoordinator() {
		sample.status.Stages = nil
		sample.status.Nodes = slices.DeleteFunc(sample.status.Nodes, func(node *pb.NodeStatus) bool { return node.Role != nodelist.RoleLog })
	}
	for index, stage := range sample.status.Stages {
		slotCount, desiredCount := l.core.SumOtherPartitions(l.now, index)
		sample.fleets = append(sample.fleets, stageFleet{stage.Workers - min(stage.GuestWorkers, stage.Workers) + slotCount, stage.DesiredReplicas + desiredCount})
	}
	return sample
}

// metricWriter sends metrics that share labels.
type metricWriter struct {
	metrics chan<- prometheus.Metric
	labels  prometheus.Labels
}

func (w metricWriter) withLabel(name, value string) metricWriter {
	w.labels = maps.Clone(w.labels)
	w.labels[name] = value
	return w
}

func (w metricWriter) writeGauge(name, help string, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, w.labels), prometheus.GaugeValue, value)
}

func (w metricWriter) writeCounter(name, help string, value float64) {
	w.metrics <- prometheus.MustNewConstMetric(prometheus.NewDesc(name, help, nil, w.labels), prometheus.CounterValue, value)
}

func (w metricWriter) writeHistogram(name, help string, count uint64, sum float64, buckets map[float64]uint64) {
	w.metrics <- prometheus.MustNewConstHistogram(prometheus.NewDesc(name, help, nil, w.labels), count, sum, buckets)
}

// writeNode omits the stages of a node that is present, since each move would start a new series.
func (w metricWriter) writeNode(node *pb.NodeStatus) {
	isMissing, stages := node.State == pb.NodeStatus_STATE_MISSING, ""
	if isMissing {
		stages = strings.Join(node.Stages, ",")
	}
	w.withLabel("stages", stages).writeGauge("vireo_node_missing", "1 if an expected node has stopped answering without a drain, or is a worker whose handlers are unavailable.",
		toGaugeValue(isMissing || node.State == pb.NodeStatus_STATE_UNREADY))
}

func (w metricWriter) writeStream(stream *pb.StreamStatus, totals *timeline.StreamTotals, stages []*pb.Stage) {
	w.writeCounter("vireo_accepted_total", "Requests whose accept has committed.", float64(stream.Accepted))
	for outcome, count := range map[string]uint64{"on_time": stream.OnTime, "late": stream.Late, "failed": stream.Failed} {
		w.withLabel("outcome", outcome).writeCounter("vireo_outcomes_total", "Committed outcomes.", float64(count))
	}
	for index, stage := range stages {
		w.withLabel("stage", stage.Name).writeCounter("vireo_replica_seconds_total",
			"The finished requests' share of their batches' run time.", float64(totals.WorkUs[index])/1e6)
	}
	if backlog := stream.Backlog; backlog != nil {
		w.writeGauge("vireo_backlog_requests", "Unfinished background requests.", float64(backlog.Count))
		w.writeGauge("vireo_backlog_bytes", "The size of those that wait on disk.", float64(backlog.WaitingBytes))
		w.writeGauge("vireo_backlog_rate", "Their outcomes per second.", backlog.Rate)
		w.writeGauge("vireo_backlog_remaining_seconds", "The time until the last outcome at that rate, or 0 without an estimate.", float64(backlog.EstimatedRemainingUs)/1e6)
	}
	count, buckets := totals.CountLatencies()
	w.writeHistogram("vireo_request_duration_seconds", "From a request's first attempt to the commit of its success.", count, totals.LatencySeconds, buckets)
}

func (w metricWriter) writeCanary(canary *pb.CanaryStatus) {
	w.writeGauge("vireo_canary_workers", "Workers of the canary's version that accept batches.", float64(canary.Workers))
	w.writeCounter("vireo_canary_diverted_requests_total", "Selected requests that were given to another version.", float64(canary.DivertedRequests))
	succeededCount := canary.Attempts - canary.FailedAttempts - canary.LostAttempts
	for result, count := range map[string]uint64{"succeeded": succeededCount, "failed": canary.FailedAttempts, "lost": canary.LostAttempts} {
		w.withLabel("result", result).writeCounter("vireo_canary_attempts_total", "Attempts of the canary's workers.", float64(count))
	}
}

func (w metricWriter) writeStage(stage *pb.StageStatus, partitionIndex uint32, fleet stageFleet) {
	// A restarted node can be listed twice, until its old link has closed.
	shardWorkers, canaries := map[string]uint32{}, map[string]*pb.CanaryStatus{}
	for _, shard := range stage.Shards {
		if shard.IsResponsive {
			shardWorkers[shard.Name] += shard.Workers
			canaries[shard.Name] = shard.Canary
		}
	}
	for name, workerCount := range shardWorkers {
		w.withLabel("dispatcher", name).writeGauge("vireo_stage_shard_workers", "Workers that have joined the shard.", float64(workerCount))
		if canary := canaries[name]; canary != nil {
			w.withLabel("dispatcher", name).withLabel("version", canary.Version).writeCanary(canary)
		}
	}
	if stage.Dispatcher != "" {
		w.withLabel("dispatcher", stage.Dispatcher).writeGauge("vireo_stage_dispatcher", "1 for the shard with the most workers.", 1)
	}
	partition := w.withLabel("partition", strconv.Itoa(int(partitionIndex)))
	partition.writeGauge("vireo_partition_workers", "Workers that accept the partition's batches.", float64(stage.Workers))
	partition.writeGauge("vireo_stage_worker_share", "The partition's slots, each divided among its stages by their work.", timeline.GetHomeShare(stage))
	partition.writeGauge("vireo_stage_shards", "Shards that answer, standbys included.", float64(len(shardWorkers)))
	w.writeGauge("vireo_stage_workers", "Workers that accept batches, in all partitions.", float64(fleet.workerCount))
	w.writeGauge("vireo_stage_desired_replicas", "The replicas that the offered load needs; the signal for an autoscaler.", float64(fleet.desiredCount))
	w.writeGauge("vireo_stage_reservation_shortfall_ratio", "The share of each reserved rate that the workers cannot serve.", stage.ReservationShortfall)
	partition.writeGauge("vireo_stage_queued_requests", "Requests that wait for a worker.", float64(stage.Queued))
	partition.writeGauge("vireo_stage_running_requests", "Requests that have been sent to a worker.", float64(stage.Running))
	w.writeCounter("vireo_stage_batches_total", "Completed batches.", float64(stage.Batches))
	w.writeCounter("vireo_stage_items_total", "Requests in completed batches.", float64(stage.Items))
	w.writeCounter("vireo_stage_busy_seconds_total", "Run time, summed over batches.", wire.FromMicroseconds(stage.BusyUs).Seconds())
	w.writeCounter("vireo_stage_queue_seconds_total", "Queue time, summed over requests.", float64(stage.QueueUs)/1e6)
	w.writeCounter("vireo_stage_run_seconds_total", "Run time, summed over requests.", float64(stage.RunUs)/1e6)
	w.writeCounter("vireo_stage_budget_seconds_total", "Stage budgets, summed over requests.", float64(stage.BudgetUs)/1e6)

	buckets := map[float64]uint64{}
	var batchCount uint64
	for bucket, count := range stage.PredictionErrorCounts {
		batchCount += count
		if percent := bucket + 1; slices.Contains([]int{1, 2, 5, 10, 20, 50, 100}, percent) {
			buckets[float64(percent)/100] = batchCount
		}
	}
	w.writeHistogram("vireo_stage_prediction_error_ratio", "|actual - predicted| / predicted run time of a batch.",
		batchCount, float64(timeline.SumPredictionErrors(stage))/100, buckets)
}

func toGaugeValue(isTrue bool) float64 {
	if isTrue {
		return 1
	}
	return 0
}
