package simulation

import (
	"slices"
	"testing"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/route"
	"example.com/vireo/internal/protocol/wire"
)

// This file has the runs and the rules for workers with several stages. In every run, the stages of a group share their workers.

// listGroups returns the stages of each group, and each stage without one. A group's stages are adjacent.
func listGroups(chain *pb.Chain) (groups [][]int) {
	for index, stage := range chain.Stages {
		if index == 0 || stage.Group == "" || stage.Group != chain.Stages[index-1].Group {
			groups = append(groups, nil)
		}
		groups[len(groups)-1] = append(groups[len(groups)-1], index)
	}
	return groups
}

// mixStages makes some workers host every stage, and some a few more, in any order. It may remove all others.
func (w *world) mixStages() {
	stageCount, allShare := len(w.table.Chain.Stages), drawElement(w, []float64{0.2, 0.6, 1})
	for _, k := range w.workers {
		addedShare := drawElement(w, []float64{0, 0.4})
		if w.drawChance(allShare) {
			addedShare = 1
		}
		for _, stage := range w.random.Perm(stageCount) {
			if !slices.Contains(k.stages, stage) && w.drawChance(addedShare) {
				k.stages = slices.Insert(k.stages, w.random.IntN(len(k.stages)+1), stage)
			}
		}
	}
	if allShare == 1 {
		w.workers = w.workers[:1+w.random.IntN(len(w.workers))]
	}
	// Most batches can then continue.
	for _, stage := range w.table.Chain.Stages {
		if w.drawChance(0.6) {
			stage.Effect = drawElement(w, []pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_TRANSACTIONAL})
		}
	}
	w.table = route.NewTable(w.table.Chain)
}

func TestMachinesUnderFaults(t *testing.T) {
	runSeeds(t, *seedCount/2+1, func(w *world) error {
		w.addSlots(4)
		w.mixStages()
		if w.drawChance(0.3) {
			w.addSplit()
		}
		return w.run()
	}, map[string]uint64{
		"executions in a later member": 10, "items that were handed back": 30, "retries at a later member": 30, "slots that changed their stage": 10,
	})
}

// drawSpanChain gives the chain three stages without a checkpoint between them, and puts them all on each route.
func (w *world) drawSpanChain() *pb.Chain {
	chain := w.table.Chain
	chain.Stages = []*pb.Stage{w.drawStage(0), w.drawStage(1), w.drawStage(2)}
	for _, stage := range chain.Stages {
		stage.Effect, stage.MaxBatch = drawElement(w, []pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE, pb.EffectMode_EFFECT_MODE_TRANSACTIONAL}), 16
	}
	for _, stream := range chain.Streams {
		stream.Route = nil
	}
	return chain
}

// Every worker hosts three stages, and one stream omits the second, so a batch of the first has items that must leave it there.
func TestDivergingRoutesOnMachines(t *testing.T) {
	runSeeds(t, *seedCount/10+1, func(w *world) error {
		chain := w.drawSpanChain()
		drawElement(w, chain.Streams).Route = []string{chain.Stages[0].Name, chain.Stages[2].Name}
		w.table, w.workers = route.NewTable(chain), w.drawWorkers([]int{0, 1, 2})
		return w.run()
	}, map[string]uint64{"executions in a later member": 10, "requests on a partial route": 10})
}

func TestPoisonDocumentsOnMachines(t *testing.T) {
	runSeeds(t, *seedCount/5+1, func(w *world) error {
		w.mixStages()
		return w.runWithPoisonDocuments()
	}, map[string]uint64{"exclusive batches": 30, "hung handlers": 30, "executions in a later member": 10})
}

// Every worker hosts every stage, so poison documents start in a span far more often than in TestPoisonDocumentsOnMachines.
func TestPoisonDocumentsInSpans(t *testing.T) {
	runSeeds(t, *seedCount/10+1, func(w *world) error {
		w.table, w.workers = route.NewTable(w.drawSpanChain()), w.drawWorkers([]int{0, 1, 2})
		return w.runWithPoisonDocuments()
	}, map[string]uint64{"poison documents in a span": 10})
}

// maxSpanLosses is how many batches with later members one request may crash or hang from one step.
const maxSpanLosses = 2

// checkSpanLoss follows the handler of step, which is member of batch. A crash in a batch with later members uses no attempt,
// so a poison document must then run one stage at a time. Other faults can lose its counts, so the rule excludes runs with them.
func (w *world) checkSpanLoss(batch *wire.Batch, r *request, step, member int) {
	if w.poison == behaviorSuccess || r.behavior != w.poison || step != r.oddStep || batch.CountMembers() == 1 {
		return
	}
	w.counters["poison documents in a span"]++
	if r.spanLossCounts == nil {
		r.spanLossCounts = map[int]int{}
	}
	firstStep := step - member
	if r.spanLossCounts[firstStep]++; r.spanLossCounts[firstStep] > maxSpanLosses {
		w.reportViolation("repeated_span_loss", "%s crashes or hangs more than %d batches that continue from step %d", r.name, maxSpanLosses, firstStep)
	}
}

// entersLaterMember reports whether r, which has passed the previous member of batch, enters stage.
func (s *session) entersLaterMember(batch *wire.Batch, index int, r *request, stage int) bool {
	w := s.world
	isDeclined := (r.behavior == behaviorDeclined || r.behavior == behaviorDelayed) && r.getStageIndex(r.oddStep) == stage
	if isDeclined || batch.HasExpired(index, s.getTime()) || w.drawChance(0.03) {
		w.counters["items that were handed back"]++
		return false
	}
	w.counters["executions in a later member"]++
	return true
}

func (w *world) countStageChange(previous, next *wire.SlotStatus) {
	if !slices.Equal(previous.GetStages(), next.Stages) {
		w.counters["slots that changed their stage"]++
	}
}
