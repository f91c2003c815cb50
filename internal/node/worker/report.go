package worker

import (
	"time"

	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// BatchReport counts how the attempts of one batch ended at one stage. Items that were not started or were postponed are not counted.
type BatchReport struct {
	Stage                                           string
	Succeeded, Failed, Retryable, Deferred, InDoubt int
	// RunTime is 0 if the batch was cut short, or may include a backoff.
	RunTime time.Duration
}

// reportBatch calls OnBatch for each member that an item has entered.
func (s *session) reportBatch(batch *wire.Batch, result *wire.BatchResult, runTime time.Duration) {
	for member := range batch.CountMembers() {
		if batch.CountMembers() > 1 {
			runTime = wire.FromMicroseconds(result.StageRunUs[member])
		}
		report := BatchReport{Stage: s.Hello.Stages[batch.GetMemberStage(member)].Name, RunTime: runTime}
		hasEntered := false
		for item, status := range result.Statuses {
			switch lastMember := result.GetEnteredCount(item) - 1; {
			case member < lastMember:
				report.Succeeded++
			case member == lastMember:
				report.countAttempt(status)
			default:
				continue
			}
			hasEntered = true
		}
		if hasEntered {
			s.OnBatch(report)
		}
	}
}

func (report *BatchReport) countAttempt(status wire.ItemStatus) {
	switch status {
	case wire.ItemStatus_ITEM_STATUS_FAILED:
		report.Failed++
	case wire.ItemStatus_ITEM_STATUS_RETRYABLE:
		report.Retryable++
	case wire.ItemStatus_ITEM_STATUS_IN_DOUBT:
		report.InDoubt++
	case wire.ItemStatus_ITEM_STATUS_DEFERRED:
		report.Deferred++
		report.RunTime = 0
	case wire.ItemStatus_ITEM_STATUS_UNSTARTED, wire.ItemStatus_ITEM_STATUS_POSTPONED:
		report.RunTime = 0
	default:
		report.Succeeded++
	}
}

// appendVersions names, in each error message of result, the version of the stage that it is from, as far as a frame has room.
func (s *session) appendVersions(batch *wire.Batch, result *wire.BatchResult) {
	const envelopeBytes = 1 << 20 // for the fields that are set later, and the longer lengths of the messages
	sizeBytes := 0
	for item := range result.Statuses {
		if result.GetItemError(item) == nil {
			continue
		}
		if sizeBytes == 0 {
			sizeBytes = result.SizeVT() + envelopeBytes
		}
		stage := s.Hello.Stages[batch.GetMemberStage(result.GetEnteredCount(item)-1)]
		message := wire.AppendWorkerVersion(string(result.Outputs[item]), stage.Version)
		sizeBytes += len(message) - len(result.Outputs[item])
		if sizeBytes > transport.MaxFrameBytes {
			return
		}
		result.Outputs[item] = []byte(message)
	}
}
