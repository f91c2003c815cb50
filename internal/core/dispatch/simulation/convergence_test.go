package simulation

import (
	"fmt"
	"reflect"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/dispatch"
	"example.com/vireo/internal/core/replica"
)

// This file holds the liveness rules, which are checked once the faults have healed.

const (
	// maxRecoveryTime covers a batch's timeout or a lost intent, and the retries after it.
	maxRecoveryTime = 5 * time.Second
	// A placement has settled once no stage has moved for settleTime.
	settleTime = 500 * time.Millisecond
)

func (w *world) checkConvergence() {
	for w.now < w.healedAt && w.violation == nil {
		w.runUntil(w.healedAt)
	}
	if w.finishRequests() {
		w.recoveryTime = w.now - w.healedAt
	}
	// The cluster must also serve new requests, of every cell.
	for range 4 * len(w.cells) {
		w.submit(behaviorSuccess)
	}
	w.runUntil(w.now + 50*time.Millisecond)
	if w.finishRequests(); w.violation != nil {
		return
	}
	if !w.waitUntil(w.now+maxRecoveryTime, func() bool { return w.findUnsettledPlacement() == "" }) {
		w.reportViolation("unsettled_placement", "%s", w.findUnsettledPlacement())
	}
	for end := w.now + maxRecoveryTime; w.violation == nil; w.runUntil(w.now + 100*time.Millisecond) {
		leak := w.findLeak()
		if leak == "" {
			break
		}
		if w.now >= end {
			w.reportViolation("leak", "%s", leak)
		}
	}
	for _, c := range w.cells {
		if c.leader != nil {
			w.counters["resent requests"] += int(c.leader.core.CountResentRequests())
		}
	}
}

func isUnfinished(r *request) bool { return r.cell.unfinished[r.id] == r }

func (w *world) finishRequests() bool {
	isFinished := w.waitUntil(w.now+maxRecoveryTime+w.backlogTime, func() bool { return !slices.ContainsFunc(w.requests, isUnfinished) })
	if index := slices.IndexFunc(w.requests, isUnfinished); index >= 0 {
		w.reportViolation("no_outcome", "%s is at step %d, and the faults ended at %v", w.requests[index].name, w.requests[index].logged.Step, w.healedAt)
	}
	return isFinished
}

func (w *world) listRunningNodes() []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return n == w.lostNode })
}

// findUnsettledPlacement returns "" if every stage has two shards, and all workers serve an active one.
func (w *world) findUnsettledPlacement() string {
	if w.now < w.movedAt+settleTime {
		return fmt.Sprintf("a stage moved at %v", w.movedAt)
	}
	workerCounts := make([]uint32, len(w.table.Chain.Stages))
	for _, k := range w.workers {
		for _, index := range k.stages {
			workerCounts[index] += uint32(k.slotCount)
		}
		if k.session == nil || k.session.core.GetState() != replica.StateServing {
			return k.name + " does not serve"
		}
	}
	for _, c := range w.cells {
		for stageIndex, status := range c.leader.core.ListStageStatus() {
			if len(status.Shards) < 2 || !slices.ContainsFunc(status.Shards, (*pb.ShardStatus).GetIsActive) {
				return fmt.Sprintf("cell %d sees the shards %v of %s", c.index, status.Shards, status.Name)
			}
			if slices.ContainsFunc(status.Shards, func(shard *pb.ShardStatus) bool { return !shard.IsActive && shard.Workers > 0 }) {
				return fmt.Sprintf("workers of %s wait at a standby: %v", status.Name, status.Shards)
			}
			// A canary's workers count only as far as its selection uses them.
			if workerCounts[stageIndex]-status.Workers > countCanaryWorkers(status) || status.Queued+status.Running > 0 {
				return fmt.Sprintf("cell %d sees %d workers of %d, %d queued and %d running requests at %s",
					c.index, status.Workers, workerCounts[stageIndex], status.Queued, status.Running, status.Name)
			}
		}
	}
	return ""
}

// findLeak returns "" if no state machine holds a request or counts its bytes.
func (w *world) findLeak() string {
	roots := map[string]any{}
	for _, c := range w.cells {
		if sizeBytes := c.leader.core.CountUnfinishedBytes(); sizeBytes != 0 {
			return fmt.Sprintf("cell %d counts %d unfinished bytes", c.index, sizeBytes)
		}
		roots[fmt.Sprint("cell ", c.index)] = c.leader.core
	}
	for _, n := range w.listRunningNodes() {
		roots[n.name] = n.host.core
	}
	for name, root := range roots {
		if path := findRetainedState(reflect.ValueOf(root), map[uintptr]bool{}); path != "" {
			return name + path
		}
	}
	return ""
}

// findRetainedState returns the path from value to an item, a request, a batch, a retired stage or
// a byte count that is not 0. It does not enter the structs of other packages than dispatch.
func findRetainedState(value reflect.Value, visited map[uintptr]bool) (path string) {
	switch value.Kind() {
	case reflect.Pointer:
		if value.IsNil() || visited[value.Pointer()] {
			return ""
		}
		visited[value.Pointer()] = true
		return findRetainedState(value.Elem(), visited)
	case reflect.Slice, reflect.Map:
		if kind := value.Type().Elem().Kind(); kind != reflect.Pointer && kind != reflect.Struct {
			return ""
		}
		for _, element := range value.Seq2() {
			if path = findRetainedState(element, visited); path != "" {
				break
			}
		}
	case reflect.Struct:
		if name := value.Type().Name(); slices.Contains([]string{"Item", "Transfer", "Request", "item", "batch"}, name) {
			return " holds a " + name
		}
		for index := 0; index < value.NumField() && value.Type().PkgPath() == reflect.TypeFor[dispatch.Leader]().PkgPath(); index++ {
			field, name := value.Field(index), value.Type().Field(index).Name
			if (strings.HasSuffix(name, "Bytes") || name == "isRetired") && !field.IsZero() {
				return fmt.Sprintf(".%s is %v", name, field)
			}
			if path = findRetainedState(field, visited); path != "" {
				return "." + name + path
			}
		}
	}
	return path
}
