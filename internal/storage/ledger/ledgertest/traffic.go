// Package ledgertest generates log entries like those of a cell under load, for
// benchmarks and for filling a store. It is not part of the product.
package ledgertest

import (
	"math/rand/v2"
	"strconv"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
)

const (
	payloadBytes = 256
	effectBytes  = 44
	stageCount   = 6
	// RequestsPerEntry is what a leader collects in 0.5 ms at 150,000 requests/s.
	RequestsPerEntry = 75
	// unfinishedEntryCount is how many entries lie between an accept and its outcome.
	unfinishedEntryCount = 400
)

// Traffic is a deterministic source of entries. Each request has an
// incompressible payload and result of 256 bytes, six stage timings and two
// effects of 44 bytes.
type Traffic struct {
	streams  []*pb.Stream
	interval time.Duration
	clock    time.Duration
	source   *rand.ChaCha8
	random   *rand.Rand
	sequence uint64
	// unfinished holds the accepts of recent entries, oldest first.
	unfinished [][]*wire.Accept
}

// NewTraffic returns traffic to streams that starts at clock and advances it at
// the pace of requestsPerSecond. Its request IDs have term 0, which no leader has.
func NewTraffic(streams []*pb.Stream, clock time.Duration, requestsPerSecond float64) *Traffic {
	source := rand.NewChaCha8([32]byte{})
	return &Traffic{
		streams: streams, clock: clock, source: source, random: rand.New(source),
		interval: time.Duration(RequestsPerEntry / requestsPerSecond * float64(time.Second)),
	}
}

// GetKey returns the stream and key of the request with the given sequence number.
func (t *Traffic) GetKey(sequence uint64) *pb.Request {
	return &pb.Request{Stream: t.streams[sequence%uint64(len(t.streams))].Name, Key: "prefill-" + strconv.FormatUint(sequence, 10)}
}

// NextEntry accepts RequestsPerEntry requests and finishes those of an earlier entry.
func (t *Traffic) NextEntry() *wire.LogEntry {
	t.clock += t.interval
	entry := &wire.LogEntry{ClockUs: t.clock.Microseconds()}
	for range RequestsPerEntry {
		request := t.GetKey(t.sequence)
		request.Payload, request.SizeBytes, request.Type = t.drawBytes(payloadBytes), t.random.Int64N(1<<20), "pdf"
		entry.Accepts = append(entry.Accepts, &wire.Accept{
			Id: &pb.RequestID{Sequence: t.sequence}, Request: request, DeadlineUs: 500_000, DueClockUs: entry.ClockUs + 500_000,
		})
		t.sequence++
	}
	t.unfinished = append(t.unfinished, entry.Accepts)
	if len(t.unfinished) > unfinishedEntryCount {
		t.finishOldest(entry)
	}
	return entry
}

// LastEntry finishes every unfinished request.
func (t *Traffic) LastEntry() *wire.LogEntry {
	entry := &wire.LogEntry{ClockUs: t.clock.Microseconds()}
	for len(t.unfinished) > 0 {
		t.finishOldest(entry)
	}
	return entry
}

func (t *Traffic) finishOldest(entry *wire.LogEntry) {
	for _, accept := range t.unfinished[0] {
		outcome := &pb.Outcome{Result: t.drawBytes(payloadBytes)}
		for range stageCount {
			outcome.Stages = append(outcome.Stages, &pb.StageTiming{
				BudgetUs: t.random.Uint32N(200_000), QueueUs: t.random.Uint32N(50_000), RunUs: t.random.Uint32N(80_000),
				BatchSize: 1 + t.random.Uint32N(64), Attempts: 1,
			})
		}
		entry.Completions = append(entry.Completions, &wire.Completion{Id: accept.Id, Outcome: wire.PackOutcome(outcome), Effects: []*wire.StageEffect{
			{Stage: 1, Data: t.drawBytes(effectBytes)}, {Stage: 4, Data: t.drawBytes(effectBytes)},
		}})
	}
	t.unfinished = t.unfinished[1:]
}

func (t *Traffic) drawBytes(byteCount int) []byte {
	data := make([]byte, byteCount)
	_, _ = t.source.Read(data) // documented never to fail
	return data
}
