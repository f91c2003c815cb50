package stage

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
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
	// maxResultBytes limits a result's outputs, effects and error messages. The rest of a
	// frame holds the field headers of the largest batch, and oversizeMessage for each item.
	maxResultBytes  = transport.MaxFrameBytes / 4 * 3
	oversizeMessage = "the batch's results are too large; lower max_batch"
	// resultSlackBytes is for the skip targets and output markers of a full at_most_once batch.
	resultSlackBytes = 64 << 10
)

// encodeResult stores what the member with index member returned for item.
func (e *executor) encodeResult(encoded *wire.BatchResult, item, member int, result *Result) {
	if encoded.EnteredStages != nil {
		encoded.EnteredStages[item]++
	}
	err := result.Err
	if err == nil && (len(result.Output) > pb.MaxObjectBytes || len(result.Effect) > pb.MaxPayloadBytes) {
		err = fmt.Errorf("output has %d bytes and effect has %d, limits are %d and %d",
			len(result.Output), len(result.Effect), pb.MaxObjectBytes, pb.MaxPayloadBytes)
	}
	output := result.Output
	if err == nil && len(result.Parts) > 0 {
		output, err = e.encodeParts(result)
	}
	if member > 0 && (err != nil || mayNeedStore(output, e.inlineLimits[item], result)) {
		encoded.MemberInputs = append(encoded.MemberInputs, &wire.MemberInput{Item: uint32(item), Member: uint32(member), Input: encoded.Outputs[item]})
	}
	if err == nil {
		encoded.Outputs[item], getEffects(encoded, item)[member] = output, result.Effect
		if len(result.Parts) > 0 {
			encoded.Statuses[item] = wire.ItemStatus_ITEM_STATUS_SPLIT
		} else if result.Final {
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

// mayNeedStore reports whether the object store can still turn result, whose encoded output is output, into an error.
func mayNeedStore(output []byte, inlineLimit int, result *Result) bool {
	return len(result.Parts) > 0 || len(output) > cmp.Or(inlineLimit, pb.MaxPayloadBytes)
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

// limitResultSize makes encoded fit a frame, and returns the number of items whose results
// it dropped. They are in doubt, so they run again in smaller batches. One item always fits,
// and so does a batch of an at_most_once stage, which route.MaxAtMostOnceBatch limits.
func limitResultSize(encoded *wire.BatchResult) (droppedCount int) {
	totalBytes := 0
	for item, output := range encoded.Outputs {
		memberInput := encoded.FindMemberInput(item)
		sizeBytes := len(output) + len(encoded.GetSkipTarget(item)) + len(memberInput.GetInput())
		for _, effect := range getEffects(encoded, item) {
			sizeBytes += len(effect)
		}
		if totalBytes+sizeBytes <= maxResultBytes+resultSlackBytes {
			totalBytes += sizeBytes
			continue
		}
		encodeError(encoded, item, wire.ItemStatus_ITEM_STATUS_IN_DOUBT, oversizeMessage)
		clear(getEffects(encoded, item))
		encoded.MemberInputs = slices.DeleteFunc(encoded.MemberInputs, func(other *wire.MemberInput) bool { return other == memberInput })
		if droppedCount++; encoded.SkipTargets != nil {
			encoded.SkipTargets[item] = ""
		}
	}
	return droppedCount
}
