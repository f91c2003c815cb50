package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/ops/config"
)

// workerStartTime is enough for the workers of a new stage to join, unless there is a fault.
const workerStartTime = 150 * time.Millisecond

// TestStageChanges runs a fifth of the seeds.
func TestStageChanges(t *testing.T) {
	run := func(w *world) error {
		w.reordersStages = true
		return w.runScenario(func() {
			w.scheduleStageChange()
			w.injectRandomFaults()
		})
	}
	runSeeds(t, (*seedCount+4)/5, run, map[string]uint64{
		"added stages": 60, "added groups": 60, "stages that became active again": 60, "executions at a removed stage": 60,
		"requests on a reordered route": 60, "rejections by a host with an old chain": 60, "skips": 60,
	})
}

// Random faults rarely keep a new chain from a host that workers still forward to.
func TestHostsWithAnOldChain(t *testing.T) {
	runOnDedicatedHosts(t, func(w *world) error {
		for _, stage := range w.table.Chain.Stages {
			stage.Effect = pb.EffectMode_EFFECT_MODE_TRANSACTIONAL // without checkpoints, items bypass the leaders
		}
		w.table = route.NewTable(w.table.Chain)
		return w.runScenario(w.addStageBeforeHostsHear)
	})
}

// addStageBeforeHostsHear appends an external stage to every route, while the leaders' messages to the last stage's shards are delayed.
func (w *world) addStageBeforeHostsHear() {
	w.faultCount++
	lastStage := w.cells[0].leader.core.ListStageStatus()[len(w.table.Chain.Stages)-1]
	for _, n := range w.nodes[len(w.logNodes):] {
		if !slices.ContainsFunc(lastStage.Shards, func(shard *pb.ShardStatus) bool { return shard.Name == n.name }) {
			continue
		}
		n.recordOutage(workerStartTime)
		for _, source := range w.logNodes {
			source.blockedUntil[n.machine] = w.now + workerStartTime
		}
	}
	file, added := proto.CloneOf(w.table.Chain), w.drawStage(len(w.table.Chain.Stages))
	added.Effect = drawElement(w, []pb.EffectMode{pb.EffectMode_EFFECT_MODE_IDEMPOTENT, pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE})
	file.Stages = append(file.Stages, added)
	for _, stream := range file.Streams {
		stream.Route = nil
	}
	file.Stages = w.mergeStages(file)
	w.applyChain(file, 0)
	w.startNewWorkers()
	w.runUntil(w.now + time.Millisecond)
	for range 40 {
		w.submit(behaviorSuccess)
	}
}

// scheduleStageChange makes one change after another while requests arrive.
func (w *world) scheduleStageChange() {
	if delay := w.drawDuration(0, 400*time.Millisecond); w.now+delay < startTime+loadTime {
		w.schedule(delay, w.changeStages)
	}
}

// changeStages follows `vireo config apply`. With all faults it may not wait for the workers, so
// that the first requests of a stage reach hosts that have not heard of it.
func (w *world) changeStages() {
	file, registered := w.drawFile(), proto.CloneOf(w.table.Chain)
	registered.Stages = append(registered.Stages, config.ListNewStages(registered, w.mergeStages(file))...)
	maxDelay := drawElement(w, []time.Duration{5 * time.Millisecond, 50 * time.Millisecond, 200 * time.Millisecond})
	w.applyChain(registered, maxDelay)
	w.startNewWorkers()
	waitTime := maxDelay + workerStartTime
	if w.level == levelAll && w.drawChance(0.5) {
		waitTime = 0
	}
	w.stagesChangedAt = w.now + waitTime + maxDelay
	w.healedAt = max(w.healedAt, w.stagesChangedAt)
	w.schedule(waitTime, func() {
		chain := proto.CloneOf(w.table.Chain)
		w.drawRoutes(file)
		chain.Stages, chain.Streams = w.mergeStages(file), file.Streams
		w.trace("the stages change to %v", chain.Stages)
		w.applyChain(chain, maxDelay)
		w.scheduleStageChange()
	})
}

func (w *world) startNewWorkers() {
	for _, stages := range listGroups(w.table.Chain) {
		if stages[0] <= w.workers[len(w.workers)-1].stages[0] {
			continue
		}
		for _, k := range w.drawWorkers(stages) {
			w.workers = append(w.workers, k)
			k.start()
		}
	}
}

func (w *world) mergeStages(file *pb.Chain) []*pb.Stage {
	return config.MergeStages(w.table.Chain, file)
}

// drawFile returns the chain of a cluster file in which some groups are added, removed or moved.
func (w *world) drawFile() *pb.Chain {
	var groups [][]*pb.Stage
	order := w.table.Order.ListAll()
	for _, group := range slices.SortedFunc(slices.Values(listGroups(w.table.Chain)), func(a, b []int) int { return slices.Index(order, a[0]) - slices.Index(order, b[0]) }) {
		members := w.table.Chain.Stages[group[0]:][:len(group)]
		if isToggled := w.drawChance(0.2); isToggled != members[0].Inactive {
			continue
		}
		if members[0].Inactive {
			w.counters["stages that became active again"]++
		}
		groups = append(groups, members)
	}
	if len(groups) == 0 || len(w.table.Chain.Stages) < pb.MaxStageCount && w.drawChance(0.6) {
		groups = slices.Insert(groups, w.random.IntN(len(groups)+1), w.drawNewGroup())
	}
	if w.drawChance(0.5) {
		w.random.Shuffle(len(groups), func(i, j int) { groups[i], groups[j] = groups[j], groups[i] })
	}
	file := proto.CloneOf(&pb.Chain{Stages: slices.Concat(groups...), Streams: w.table.Chain.Streams})
	for _, stage := range file.Stages {
		stage.Position, stage.Inactive, stage.Added = 0, false, false
	}
	return file
}

func (w *world) drawNewGroup() []*pb.Stage {
	id := len(w.table.Chain.Stages)
	first, second := w.drawStage(id), w.drawStage(id+1)
	if route.NeedsCheckpoint(first, second) {
		w.counters["added stages"]++
		return []*pb.Stage{first}
	}
	w.counters["added groups"]++
	first.Group, second.Group = fmt.Sprint("group", id), fmt.Sprint("group", id)
	return []*pb.Stage{first, second}
}
