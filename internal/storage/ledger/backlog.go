package ledger

import (
	"maps"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	// reservedBytesPerOutputByte covers the log, a record or the effect feed, and an outcome feed.
	reservedBytesPerOutputByte = 3
	// maxOutputSampleCount bounds the number of outcomes that a changed size takes to dominate the mean.
	maxOutputSampleCount = 256
	// keptSampleCount is that number for kept failures, which a bad deploy brings suddenly.
	keptSampleCount = 8
	// outcomeErrorField is the number of wire.PackedOutcome.Error.
	outcomeErrorField = 2
)

// streamBacklog predicts what the unfinished requests of a stream will write. Outputs may be far larger than payloads.
type streamBacklog struct {
	unfinishedCount int64
	// sampleBytes is the sum of the outputs of sampleCount recent requests.
	sampleBytes, sampleCount int64
	// meanKeptBytes is what recent requests have left among the kept failures. It starts at 0 in each process.
	meanKeptBytes int64
}

// streamBacklogs is indexed by the stream's name.
type streamBacklogs map[string]*streamBacklog

func loadBacklogs(saved []*wire.OutputSizes) streamBacklogs {
	backlogs := streamBacklogs{}
	for _, sizes := range saved {
		*backlogs.getBacklog(sizes.Stream) = streamBacklog{sampleBytes: sizes.SampleBytes, sampleCount: sizes.SampleCount}
	}
	return backlogs
}

func (b streamBacklogs) saveSizes() (saved []*wire.OutputSizes) {
	for _, stream := range slices.Sorted(maps.Keys(b)) {
		if backlog := b[stream]; backlog.sampleCount > 0 {
			saved = append(saved, &wire.OutputSizes{Stream: stream, SampleBytes: backlog.sampleBytes, SampleCount: backlog.sampleCount})
		}
	}
	return saved
}

func (b streamBacklogs) getBacklog(stream string) *streamBacklog {
	backlog := b[stream]
	if backlog == nil {
		backlog = &streamBacklog{}
		b[strings.Clone(stream)] = backlog // stream may alias a whole entry
	}
	return backlog
}

// isFailure relies on a failure having no result, so that its error is the first field.
func isFailure(completion *wire.RawCompletion) bool {
	firstField, _, _ := protowire.ConsumeTag(completion.Outcome)
	return firstField == outcomeErrorField
}

// recordCompletion lets no failure lower the mean, since it says nothing about the size of a result.
func (b *streamBacklog) recordCompletion(r *request, completion *wire.RawCompletion) {
	b.unfinishedCount--
	outputBytes := max(int64(len(r.checkpoint)), r.effectBytes) + int64(completion.SizeVT())
	keptBytes := int64(0)
	if kept := completion.FailureRetention; kept != nil && !kept.OmitsContent {
		keptBytes = outputBytes + int64(len(r.accept))
	}
	b.meanKeptBytes += (keptBytes - b.meanKeptBytes) / keptSampleCount
	if isFailure(completion) && outputBytes*b.sampleCount <= b.sampleBytes {
		return
	}
	if b.sampleCount >= maxOutputSampleCount {
		b.sampleBytes, b.sampleCount = b.sampleBytes/2, b.sampleCount/2
	}
	b.sampleBytes += outputBytes
	b.sampleCount++
}

// estimateOutputBytes returns the disk space that the outputs of all unfinished requests will take.
// guessedBytes takes the streams without a sample to have the largest results, up to maxReservedBytes.
func (b streamBacklogs) estimateOutputBytes() (measuredBytes, guessedBytes int64) {
	for _, backlog := range b {
		if backlog.sampleCount > 0 {
			measuredBytes += backlog.unfinishedCount * (backlog.sampleBytes / backlog.sampleCount)
		} else {
			guessedBytes += backlog.unfinishedCount * pb.MaxPayloadBytes
		}
	}
	return reservedBytesPerOutputByte * measuredBytes, min(reservedBytesPerOutputByte*guessedBytes, maxReservedBytes)
}

// estimateQueueOutputBytes returns nil if there is no queue.
func (s *state) estimateQueueOutputBytes() map[string]int64 {
	if len(s.queues) == 0 {
		return nil
	}
	outputBytes := make(map[string]int64, len(s.queues))
	for stream := range s.queues {
		backlog := s.backlogs[stream]
		if backlog == nil {
			continue
		}
		meanBytes := backlog.sampleBytes / max(backlog.sampleCount, 1)
		if s.streams[stream].GetOutcomeFeed() {
			meanBytes *= 2
		}
		outputBytes[stream] = max(meanBytes, backlog.meanKeptBytes)
	}
	return outputBytes
}

// QueueGrowth predicts what running the waiting requests of a stream does to the disk.
type QueueGrowth struct {
	// TotalBytes is the size of their outcomes minus that of their accepts. It is not positive before the stream's first outcome.
	TotalBytes int64
	// StartBytes is the space that a started request needs to finish.
	StartBytes int64
}

// EstimateQueueGrowth returns the zero value if stream has no queue at StoredIndex.
func (l *Ledger) EstimateQueueGrowth(stream string) QueueGrowth {
	stored := l.progress.stored.Load()
	queue, outputBytes := findQueue(stored.queues, stream), stored.queueOutputBytes[stream]
	return QueueGrowth{TotalBytes: queue.GetCount()*outputBytes - queue.GetAcceptBytes(), StartBytes: reservedBytesPerOutputByte * outputBytes}
}
