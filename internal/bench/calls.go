package bench

import (
	"time"

	"github.com/cespare/xxhash/v2"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/history"
	"example.com/vireo/internal/ops/pathtrace"
	"example.com/vireo/internal/planning/workload"
)

// call is one SDK call about one arrival.
type call struct {
	generator *generator
	client    *client.Client
	arrival   workload.Arrival
	kind      history.CallKind
	startedAt time.Duration
}

func (c *call) newReply(status pb.Status) *history.Reply {
	return &history.Reply{
		DocumentId: c.arrival.ID,
		Kind:       c.kind,
		StartedUs:  c.startedAt.Microseconds(),
		ReceivedUs: c.generator.getElapsed().Microseconds(),
		Status:     status,
	}
}

// recordAnswer returns the time at which the answer was received.
func (c *call) recordAnswer(answer client.Answer) time.Duration {
	reply := c.newReply(convertStatus(answer.Status))
	reply.RequestId = answer.RequestID
	if answer.Error != nil {
		reply.Code = answer.Error.Code
	}
	if reply.Status == pb.Status_STATUS_FINISHED {
		c.generator.recordTimings(reply, answer.Stages)
		headerBytes := wordBytes * (1 + int(reply.StagesReached))
		reply.ResultHeader = answer.Result[:min(len(answer.Result), headerBytes)]
		reply.ResultDigest = xxhash.Sum64(answer.Result)
		reply.CompletedLate, reply.Late = answer.CompletedLate, answer.Late
		if c.kind != history.CallKind_CALL_KIND_DUPLICATE {
			reply.HandoverUs = reply.ReceivedUs - c.arrival.At.Microseconds() - answer.Elapsed.Microseconds()
		}
	}
	c.generator.history.RecordReply(reply)
	return time.Duration(reply.ReceivedUs) * time.Microsecond
}

func convertStatus(status client.Status) pb.Status {
	switch status {
	case client.StatusSucceeded, client.StatusFailed:
		return pb.Status_STATUS_FINISHED
	case client.StatusAccepted:
		return pb.Status_STATUS_ACCEPTED
	case client.StatusRefused:
		return pb.Status_STATUS_REFUSED
	case client.StatusUnknown:
		return pb.Status_STATUS_UNKNOWN
	default:
		return pb.Status_STATUS_ERROR
	}
}

// submission follows an arrival from its first attempt to its final answer,
// however often the SDK gives up in between.
type submission struct{ call }

// HandleAccepted records the accept, and probes a sampled key while its request
// is running.
func (s *submission) HandleAccepted(id *pb.RequestID) {
	if s.kind == history.CallKind_CALL_KIND_GET {
		return // The accept was recorded before the read began.
	}
	reply := s.newReply(pb.Status_STATUS_ACCEPTED)
	reply.RequestId = id
	s.generator.history.RecordReply(reply)
	s.generator.recordAccept(s.arrival, id)
	if isSampled(s.arrival.ID, liveSamplePeriod) {
		s.startProbe(history.CallKind_CALL_KIND_GET, nil)
		s.startProbe(history.CallKind_CALL_KIND_RESEND, nil)
	}
}

// HandleAnswer resends after an unknown, and reads after an accept without an outcome.
func (s *submission) HandleAnswer(answer client.Answer) {
	g := s.generator
	receivedAt := s.recordAnswer(answer)
	if answer.Attempts > 1 {
		g.disturbances.add(s.arrival.At)
	}
	switch answer.Status {
	case client.StatusUnknown, client.StatusAccepted:
		// With a revoked token the SDK gives up at once, and would do so for ever.
		if !g.isClosing.Load() && (answer.Error == nil || answer.Error.Code != pb.CodeUnauthenticated) {
			s.repeat(answer.Status == client.StatusAccepted)
		}
		return
	case client.StatusSucceeded:
		s.tracePath(answer.RequestID.GetSequence(), receivedAt)
		if receivedAt-s.arrival.At <= g.workload.Streams[s.arrival.Stream].Deadline() {
			g.counters.onTime.Add(1)
		} else {
			g.counters.late.Add(1)
		}
	case client.StatusRefused:
		g.counters.refused.Add(1)
	default:
		g.counters.failed.Add(1)
	}
	if answer.RequestID != nil && isSampled(s.arrival.ID, liveSamplePeriod) {
		s.startProbe(history.CallKind_CALL_KIND_GET, nil)
		s.startProbe(history.CallKind_CALL_KIND_DUPLICATE, nil)
	}
	g.openRequests.Add(-1)
}

func (s *submission) tracePath(sequence uint64, receivedAt time.Duration) {
	if pathtrace.IsSampled(sequence) {
		now, deadline := s.generator.getElapsed(), s.generator.workload.Streams[s.arrival.Stream].Deadline()
		pathtrace.RecordEarlier(now-s.arrival.At, pathtrace.Event{Sequence: sequence, Kind: pathtrace.ClientSend})
		pathtrace.RecordEarlier(now-receivedAt, pathtrace.Event{Sequence: sequence, Kind: pathtrace.ClientReceive, Key: uint64(deadline)})
	}
}

func (s *submission) repeat(isAccepted bool) {
	if isAccepted || s.kind == history.CallKind_CALL_KIND_GET {
		s.kind, s.startedAt = history.CallKind_CALL_KIND_GET, s.generator.getElapsed()
		s.client.GetAsync(s.buildRequest(), s)
		return
	}
	request := s.buildRequest()
	request.Resend = true
	s.client.SubmitAsync(request, s)
}
