package stage

import (
	"errors"
	"fmt"
	"strings"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/node/worker"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// Error messages are retained with outcomes, which must stay small.
	maxErrorBytes = 1024
	// maxSkipTargetBytes exceeds the length of any stage's name.
	maxSkipTargetBytes = 129
	// maxResultBytes limits a result's outputs, resume inputs, effects and error messages. The rest of a
	// frame holds the field headers of the largest batch, and oversizeMessage for each item.
	maxResultBytes  = transport.MaxFrameBytes / 4 * 3
	oversizeMessage = "the batch's results are too large; lower max_batch"
	// resultSlackBytes is for the skip targets and output markers of a full at_most_once batch.
	resultSlackBytes = 64 << 10
)

// memberValues is what the last member that an item has entered was given and has returned. These are handlers'
// bytes, which reach a wire.BatchResult only through encodeOutputs.
type memberValues struct {
	// input is nil at the first member, whose input the dispatcher has.
	input []byte
	// At most one of output and parts is set, and neither after an error.
	output []byte
	parts  *wire.PartList
}

// recordResult stores what the member with index member returned for item, in e.values and the other columns of encoded.
func (e *executor) recordResult(encoded *wire.BatchResult, item, member int, result *Result) {
	values := &e.values[item]
	*values = memberValues{input: values.output}
	if encoded.EnteredStages != nil {
		encoded.EnteredStages[item]++
	}
	err := result.Err
	if err == nil && (len(result.Output) > pb.MaxObjectBytes || len(result.Effect) > pb.MaxPayloadBytes) {
		err = fmt.Errorf("output has %d bytes and effect has %d, limits are %d and %d",
			len(result.Output), len(result.Effect), pb.MaxObjectBytes, pb.MaxPayloadBytes)
	}
	if err == nil && len(result.Parts) > 0 {
		values.parts, err = e.buildPartList(result)
	}
	if err == nil {
		getEffects(encoded, item)[member] = result.Effect
		if values.parts != nil {
			encoded.Statuses[item] = wire.ItemStatus_ITEM_STATUS_SPLIT
			return
		}
		values.output = result.Output
		if result.Final {
			encoded.Statuses[item] = wire.ItemStatus_ITEM_STATUS_FINAL
		} else if result.SkipTo != "" {
			encoded.SetSkipTarget(item, result.SkipTo[:min(len(result.SkipTo), maxSkipTargetBytes)])
		}
		return
	}
	encoded.IsServiceLost = encoded.IsServiceLost || errors.Is(err, worker.ErrServiceLost)
	if _, hasDelay := errors.AsType[retryAfterError](err); hasDelay && member == 0 {
		encoded.DelayingItems = append(encoded.DelayingItems, uint32(item))
	}
	encodeError(encoded, item, classifyError(err), err.Error())
}

func getEffects(encoded *wire.BatchResult, item int) [][]byte {
	memberCount := encoded.GetMemberCount()
	return encoded.Effects[item*memberCount:][:memberCount]
}

func classifyError(err error) wire.ItemStatus {
	if _, isInDoubt := errors.AsType[inDoubtError](err); isInDoubt || errors.Is(err, ErrItemTimeout) {
		return wire.ItemStatus_ITEM_STATUS_IN_DOUBT
	}
	if errors.Is(err, errPostponed) {
		return wire.ItemStatus_ITEM_STATUS_POSTPONED
	}
	if errors.Is(err, ErrNotStarted) {
		return wire.ItemStatus_ITEM_STATUS_UNSTARTED
	}
	if _, hasDelay := errors.AsType[retryAfterError](err); hasDelay {
		return wire.ItemStatus_ITEM_STATUS_DEFERRED
	}
	if _, isRetryable := errors.AsType[retryableError](err); isRetryable {
		return wire.ItemStatus_ITEM_STATUS_RETRYABLE
	}
	return wire.ItemStatus_ITEM_STATUS_FAILED
}

// encodeError drops the effect of the last member that item has entered, and keeps those of the earlier ones.
func encodeError(encoded *wire.BatchResult, item int, status wire.ItemStatus, message string) {
	encoded.Statuses[item] = status
	encoded.Outputs[item] = []byte(strings.ToValidUTF8(message[:min(len(message), maxErrorBytes)], ""))
	getEffects(encoded, item)[encoded.GetEnteredCount(item)-1] = nil
}

// limitResultSize makes encoded fit a frame, and returns the number of items whose results it dropped. One item
// always fits, and so does a batch of an at_most_once stage, which route.MaxAtMostOnceBatch limits.
func limitResultSize(encoded *wire.BatchResult) (droppedCount int) {
	totalBytes := 0
	for item, output := range encoded.Outputs {
		sizeBytes := len(output) + len(encoded.GetSkipTarget(item)) + len(encoded.GetResumeInput(item))
		for _, effect := range getEffects(encoded, item) {
			sizeBytes += len(effect)
		}
		if totalBytes+sizeBytes <= maxResultBytes+resultSlackBytes {
			totalBytes += sizeBytes
			continue
		}
		dropResult(encoded, item)
		droppedCount++
	}
	return droppedCount
}

// dropResult returns item to the first member, without anything that a member has produced. At a single stage it is in doubt,
// so it runs again in a smaller batch. Several members have no external effect, and each one's results might have fitted, so it uses no attempt.
func dropResult(encoded *wire.BatchResult, item int) {
	status := wire.ItemStatus_ITEM_STATUS_IN_DOUBT
	if encoded.EnteredStages != nil {
		status, encoded.EnteredStages[item] = wire.ItemStatus_ITEM_STATUS_UNSTARTED, 1
	}
	encodeError(encoded, item, status, oversizeMessage)
	clear(getEffects(encoded, item))
	if encoded.ResumeInputs != nil {
		encoded.ResumeInputs[item] = nil
	}
	if encoded.SkipTargets != nil {
		encoded.SkipTargets[item] = ""
	}
}
