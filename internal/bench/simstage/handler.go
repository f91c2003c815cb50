package simstage

import (
	"context"
	"errors"
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/stage"
)

var errPoison = errors.New("poison document")

// handler is a simulated stage in one slot.
type handler struct {
	*slotResources
	workload     *workload.Workload
	stageIndex   int
	effectMode   pb.EffectMode
	replica      *workload.Replica
	subscription *subscription
	index        *indexClient
	crash        func()
}

func (h *handler) CheckReadiness(ctx context.Context) error {
	if err := h.subscription.waitForConditions(ctx); err != nil || !h.effectMode.IsExternal() {
		return err
	}
	return h.index.connect(ctx)
}

// HandleBatch does all of its real work first, inside the modelled time.
func (h *handler) HandleBatch(ctx context.Context, items []stage.Item) ([]stage.Result, error) {
	startTime := time.Now()
	modelledTime := h.drawBatchTime(startTime, items)
	results, poison := h.executeItems(items)
	if h.effectMode.IsExternal() {
		if err := h.index.sendWrites(); err != nil {
			return nil, err
		}
	}
	h.subscription.reportTimes(reportInterval)
	if err := h.spendTime(startTime, modelledTime); err != nil {
		return nil, err
	}
	if h.effectMode.IsExternal() {
		if err := h.adoptFirstWrites(items, results); err != nil {
			return nil, err
		}
	}
	switch poison { // the other modes affect one item
	case workload.PoisonCrash:
		h.crash()
		return nil, errPoison
	case workload.PoisonHang:
		<-ctx.Done()
		return nil, ctx.Err()
	}
	h.subscription.addBatch(ServiceTimes{Busy: time.Since(startTime), Modelled: modelledTime})
	return results, nil
}

func (h *handler) drawBatchTime(now time.Time, items []stage.Item) time.Duration {
	conditions := h.subscription.getConditions()
	at := time.Duration(-1) // before every event
	if !conditions.MeasurementStart.IsZero() {
		at = h.workload.Warmup() + now.Sub(conditions.MeasurementStart)
	}
	h.documents = h.documents[:0]
	for index := range items {
		item := &items[index]
		document := h.workload.NewDocument(readDocumentID(item.Payload), item.SizeBytes, item.Type)
		if item.Part != nil {
			document = document.Divide(item.Part.Index, 1) // SizeBytes is that of the part
		}
		h.documents = append(h.documents, document)
	}
	h.replica.Slowdown = conditions.getSlowdown(h.subscription.workerName)
	return h.replica.DrawBatchCost(at, h.documents).Total()
}

// executeItems computes the results and queues the external writes. It returns
// the mode of the first document that makes the whole batch crash or hang.
func (h *handler) executeItems(items []stage.Item) ([]stage.Result, workload.PoisonMode) {
	stageCount, paddedBytes := len(h.workload.Stages), h.workload.GetOutputBytes(h.stageIndex)
	maxItemBytes := countEffectBytes(stageCount-1) + countOutputBytes(stageCount-1, paddedBytes)
	h.results = append(h.results[:0], make([]stage.Result, len(items))...)
	results, storage := h.results, make([]byte, len(items)*maxItemBytes)
	batchPoison := workload.PoisonNone
	h.index.beginWrites()
	for index := range items {
		item, result := &items[index], &results[index]
		if poisonStage, poison := h.workload.FindPoisonStage(readDocumentID(item.Payload)); poisonStage == h.stageIndex {
			result.Err = errPoison
			if poison != workload.PoisonError && batchPoison == workload.PoisonNone {
				batchPoison = poison
			}
			continue
		}
		if item.Part != nil || len(item.Parts) > 0 {
			unpacked, err := h.unpackParts(*item)
			if err != nil {
				result.Err = err
				continue
			}
			item = &unpacked
		}
		nonceCount := countNonces(item.Input, stageCount)
		lastStage := max(h.stageIndex, nonceCount-1)
		effectBytes, outputBytes := countEffectBytes(lastStage), countOutputBytes(lastStage, paddedBytes)
		effect := storage[:effectBytes]
		result.Output, storage = storage[effectBytes:][:outputBytes], storage[effectBytes+outputBytes:]
		fillEffect(effect, item.Payload, item.Input, nonceCount, h.stageIndex)
		fillOutput(result.Output, effect)
		if skip := h.workload.FindSkip(h.stageIndex, readDocumentID(item.Payload), item.Type); skip != nil {
			result.SkipTo, result.Final = skip.SkipTo, skip.IsFinal
		}
		if count := h.workload.CountParts(h.stageIndex, readDocumentID(item.Payload), item.Type); count > 0 {
			result.Parts = buildParts(item, result.Output, count)
		}
		switch h.effectMode { // the other modes have no effect
		case pb.EffectMode_EFFECT_MODE_TRANSACTIONAL:
			result.Effect = effect
		case pb.EffectMode_EFFECT_MODE_IDEMPOTENT:
			h.index.addWrite(RecordApplied, item.IdempotencyKey, effect)
		case pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE:
			h.index.addWrite(RecordAppended, item.IdempotencyKey, effect)
		}
	}
	return results, batchPoison
}

func (h *handler) spendTime(startTime time.Time, modelledTime time.Duration) error {
	deadline := startTime.Add(modelledTime)
	if h.timer == nil {
		return burnCPU(time.Until(deadline))
	}
	return h.timer.SleepUntil(deadline)
}

// adoptFirstWrites gives each duplicate the output of its key's first write.
func (h *handler) adoptFirstWrites(items []stage.Item, results []stage.Result) error {
	firstEffects, err := h.index.receiveDuplicates()
	if len(firstEffects) == 0 {
		return err
	}
	for index := range items {
		if effect, isDuplicate := firstEffects[items[index].IdempotencyKey]; isDuplicate {
			if expected := countEffectBytes(h.stageIndex); len(effect) != expected {
				return fmt.Errorf("the index service holds an effect of %d bytes, expected %d", len(effect), expected)
			}
			fillOutput(results[index].Output, effect)
			if count := len(results[index].Parts); count > 0 {
				results[index].Parts = buildParts(&items[index], results[index].Output, count)
			}
		}
	}
	return nil
}
