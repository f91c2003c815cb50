package simulation

import (
	"strings"
	"testing"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/protocol/wire"
)

// This file checks that fail_late keeps the effects of a request whose output was dropped or postponed.

func TestFailLateKeepsUncommittedEffects(t *testing.T) {
	runSeeds(t, max(*seedCount/3, 1), func(w *world) error {
		w.level, w.postponedShare = levelAll, 0.2
		for _, stream := range w.table.Chain.Streams {
			stream.FailLate = true
		}
		w.table.HasFailLate = true
		if w.drawChance(0.5) {
			w.memoryBytes, w.outputPadding = 256<<10, strings.Repeat(" ", 2<<10)
		}
		return w.runScenario(func() { w.scheduleFaults(loadTime) })
	}, map[string]uint64{"dropped outputs": 30, "postponed items": 30, "items returned for their expiry": 30, "expiries with reported progress": 30})
}

// postponeItem reports whether the stage lacks an object of r, and then sets the item of result at index.
func (w *world) postponeItem(r *request, stageIndex int, result *wire.BatchResult, index int) bool {
	if w.now >= r.unreadableUntil || r.getStageIndex(r.oddStep) != stageIndex {
		return false
	}
	w.counters["postponed items"]++
	returnItem(result, index, wire.ItemStatus_ITEM_STATUS_POSTPONED)
	return true
}

func (w *world) drawUnreadableTime(r *request) {
	if w.postponedShare > 0 && w.drawChance(w.postponedShare) {
		r.unreadableUntil = w.now + w.drawDuration(0, 2*time.Second)
	}
}

// reportedProgress is the furthest step that a copy with base has reported to a leader.
type reportedProgress struct{ base, step uint32 }

// observeProgress takes the reports of a host before the leader does.
func (l *leader) observeProgress(reports []*wire.Item) {
	for _, report := range reports {
		r := l.cell.world.findRequestOfItem(report)
		isProgress := report.Kind == wire.ItemKind_ITEM_KIND_CHECKPOINT || report.Kind == wire.ItemKind_ITEM_KIND_POSTPONEMENT
		if !isProgress || int(report.Step) == len(r.route) || !l.chain.Streams[r.stream].FailLate || l.dispatched[r] == nil || l.dispatched[r].Step != report.Base {
			continue
		}
		l.takeOutput() // an outcome that precedes the report need not include it
		if previous := l.progress[r]; previous.base != report.Base || previous.step < report.Step {
			l.progress[r] = reportedProgress{report.Base, report.Step}
		}
	}
}

// checkExpiry takes each record that the leader proposes.
func (l *leader) checkExpiry(record dispatch.Record) {
	if record.Kind != dispatch.RecordCompletion || record.Item.Failure.GetCode() != pb.CodeDeadlineExceeded {
		return
	}
	w, r := l.cell.world, record.Request.Owner.(*request)
	progress := l.progress[r]
	if progress.base != record.Request.Step || progress.step <= progress.base {
		return
	}
	w.counters["expiries with reported progress"]++
	if record.Item.Step < progress.step {
		w.reportViolation("lost_effects", "%s expires at step %d, although its leader was told of step %d", r.name, record.Item.Step, progress.step)
	}
}
