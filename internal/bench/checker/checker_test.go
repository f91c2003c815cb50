package checker

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/history"
)

const (
	payloadBytes = 256
	deadlineUs   = 1000
	stageTimeout = 10 * time.Second
	// lossTime is when the only fault of a test history occurs.
	lossTime = time.Minute

	submit    = history.CallKind_CALL_KIND_SUBMIT
	resend    = history.CallKind_CALL_KIND_RESEND
	duplicate = history.CallKind_CALL_KIND_DUPLICATE
	get       = history.CallKind_CALL_KIND_GET
)

// The stages of the test chain.
const (
	stageNone = iota
	stageTransactional
	stageAtMostOnce
	stageIdempotent
	stageCount
)

var allSources = []history.Source{history.Source_SOURCE_FEED, history.Source_SOURCE_INDEX, history.Source_SOURCE_SINK}

func newHeader() *history.Header {
	header := &history.Header{RunId: "run", ShardCount: 1, PayloadBytes: payloadBytes, PoisonKnown: true, Stages: []*pb.Stage{
		{Name: "decode", Effect: pb.EffectMode_EFFECT_MODE_NONE},
		{Name: "scan", Effect: pb.EffectMode_EFFECT_MODE_TRANSACTIONAL},
		{Name: "redact", Effect: pb.EffectMode_EFFECT_MODE_AT_MOST_ONCE},
		{Name: "index", Effect: pb.EffectMode_EFFECT_MODE_IDEMPOTENT},
	}}
	for _, stage := range header.Stages {
		stage.TimeoutUs, stage.MaxAttempts = stageTimeout.Microseconds(), 3
	}
	return header
}

// script is the records of one document, which a test then edits.
type script struct {
	document
	requestID *pb.RequestID
	nonces    []byte
}

// newScript returns a request that is accepted at 100 µs and succeeds at 500 µs.
// Its replies are the accept and the outcome; effects[s-1] belongs to stage s.
func newScript(id uint64) *script {
	s := &script{document: document{id: id}, requestID: &pb.RequestID{Term: 1, Sequence: id}}
	for range stageCount {
		s.nonces = binary.LittleEndian.AppendUint64(s.nonces, rand.Uint64())
	}
	s.submissions = []*history.Submission{{DocumentId: id, DeadlineUs: deadlineUs}}
	s.addReply(submit, pb.Status_STATUS_ACCEPTED, 0, 100)
	s.addReply(submit, pb.Status_STATUS_FINISHED, 0, 500)
	for stage := stageTransactional; stage < stageCount; stage++ {
		s.addEffect(stage)
	}
	return s
}

func (s *script) computeOutput(stage int) (header, output []byte) {
	chain := newHashChain(newHeader())
	chain.execute(s.id, s.nonces[:wordBytes*(stage+1)])
	return chain.output[:wordBytes*(stage+2)], chain.output
}

// recompute gives a stage another execution for the records that are added later.
func (s *script) recompute(stage int) { s.nonces[wordBytes*stage]++ }

func (s *script) addReply(kind history.CallKind, status pb.Status, startedUs, receivedUs int64) *history.Reply {
	reply := &history.Reply{DocumentId: s.id, Kind: kind, Status: status, StartedUs: startedUs, ReceivedUs: receivedUs}
	switch status {
	case pb.Status_STATUS_FINISHED:
		header, output := s.computeOutput(stageCount - 1)
		reply.ResultHeader, reply.ResultDigest, reply.StagesReached = header, xxhash.Sum64(output), stageCount
		reply.RequestId, reply.Late = s.requestID, receivedUs > deadlineUs
	case pb.Status_STATUS_ACCEPTED:
		reply.RequestId = s.requestID
	case pb.Status_STATUS_ERROR:
		reply.Code = pb.CodeNotFound
	default:
		reply.Code = pb.CodeUnavailable
	}
	s.replies = append(s.replies, reply)
	return reply
}

func (s *script) addEffect(stage int) *history.Effect {
	header, _ := s.computeOutput(stage)
	effect := &history.Effect{DocumentId: s.id, Source: getSource(newHeader().Stages[stage].Effect), Stage: uint32(stage), RequestId: s.requestID, Header: header}
	s.effects = append(s.effects, effect)
	return effect
}

// failAt makes the outcome a failure at a stage, with the effects before it.
func (s *script) failAt(stage int, code string) {
	outcome := s.replies[1]
	outcome.Code, outcome.ResultHeader, outcome.ResultDigest, outcome.StagesReached = code, nil, 0, uint32(stage+1)
	s.effects = s.effects[:max(stage-1, 0)]
}

// failAtLoss is failAt for a request that is sent at lossTime.
func (s *script) failAtLoss(stage int, code string) {
	s.failAt(stage, code)
	s.submissions[0].ScheduledUs = lossTime.Microseconds()
	for _, reply := range s.replies {
		reply.StartedUs, reply.ReceivedUs = reply.StartedUs+lossTime.Microseconds(), reply.ReceivedUs+lossTime.Microseconds()
	}
}

// restart removes every answer and effect, and answers the first attempt with status.
func (s *script) restart(status pb.Status) {
	s.replies, s.effects = nil, nil
	s.addReply(submit, status, 0, 50)
}

func writeFile(t testing.TB, header *history.Header, sources []history.Source, scripts ...*script) *history.Reader {
	t.Helper()
	var file bytes.Buffer
	writer := history.NewWriter(&file, header)
	for _, s := range scripts {
		for _, submission := range s.submissions {
			writer.RecordSubmission(submission)
		}
		for _, reply := range s.replies {
			writer.RecordReply(reply)
		}
		for _, effect := range s.effects {
			writer.RecordEffect(effect)
		}
	}
	require.NoError(t, writer.Close(&history.Trailer{CompleteSources: sources}))
	reader, err := history.NewReader(fmt.Sprint("shard-", header.Shard), bytes.NewReader(file.Bytes()))
	require.NoError(t, err)
	return reader
}

func checkFiles(t testing.TB, files ...*history.Reader) (*Result, map[uint64]Verdict) {
	t.Helper()
	verdicts := map[uint64]Verdict{}
	result, err := Check(files, []Loss{{lossTime, lossTime}}, func(request Request) { verdicts[request.DocumentId] = request.Verdict })
	require.NoError(t, err)
	return result, verdicts
}

func TestLegalHistoriesPass(t *testing.T) {
	for name, test := range map[string]struct {
		edit     func(*script)
		expected Verdict
	}{
		"success": {func(*script) {}, OnTime},
		"flagged late result": {func(s *script) {
			s.replies[1].ReceivedUs, s.replies[1].Late = deadlineUs+1, true
		}, Late},
		"deadline passes after the SDK has decided the flag": {func(s *script) {
			s.replies[1].ReceivedUs, s.replies[1].HandoverUs = deadlineUs+5, 5
		}, Late},
		"refusal, then absent": {func(s *script) {
			s.restart(pb.Status_STATUS_REFUSED)
			s.addReply(get, pb.Status_STATUS_ERROR, 60, 70)
		}, Refused},
		"unresolved unknown that partly ran": {func(s *script) {
			s.restart(pb.Status_STATUS_UNKNOWN)
			s.addEffect(stageAtMostOnce)
		}, Unknown},
		"read that overlaps the accept finds nothing": {func(s *script) { s.addReply(get, pb.Status_STATUS_ERROR, 90, 600) }, OnTime},
		"read that overlaps the outcome is pending":   {func(s *script) { s.addReply(get, pb.Status_STATUS_ACCEPTED, 400, 600) }, OnTime},
		"unmarked duplicate is refused":               {func(s *script) { s.addReply(duplicate, pb.Status_STATUS_REFUSED, 600, 700) }, OnTime},
		"resend gets the same outcome, flagged late":  {func(s *script) { s.addReply(resend, pb.Status_STATUS_FINISHED, 2000, 2100) }, OnTime},
		"idempotent stage is retried with the same input": {func(s *script) {
			s.recompute(stageIdempotent)
			s.addEffect(stageIdempotent).Discarded = true
		}, OnTime},
		"effect in doubt did not happen": {func(s *script) { s.failAtLoss(stageAtMostOnce, pb.CodeEffectUnknown) }, Failed},
		"effect in doubt happened": {func(s *script) {
			s.failAtLoss(stageAtMostOnce, pb.CodeEffectUnknown)
			s.addEffect(stageAtMostOnce)
		}, Failed},
		"attempts time out": {func(s *script) {
			s.failAt(stageNone, pb.CodeAttemptsExhausted)
			s.replies[1].ReceivedUs, s.replies[1].Late = stageTimeout.Microseconds(), true
		}, Failed},
		"poison fails": {func(s *script) {
			s.submissions[0].PoisonStage = new(uint32(stageAtMostOnce))
			s.failAt(stageAtMostOnce, pb.CodeStageError)
		}, Failed},
	} {
		t.Run(name, func(t *testing.T) {
			s := newScript(1)
			test.edit(s)
			result, verdicts := checkFiles(t, writeFile(t, newHeader(), allSources, s))
			if len(result.Violations) > 0 || verdicts[1] != test.expected {
				t.Errorf("verdict %d, violations %+v; expected verdict %d and none", verdicts[1], result.Violations, test.expected)
			}
		})
	}
}

var corruptions = map[string]struct {
	expected Rule
	edit     func(*script)
}{
	"outcome never arrives": {ruleNoOutcome, func(s *script) { s.replies = s.replies[:1] }},
	"read returns another execution's result": {ruleTwoOutcomes, func(s *script) {
		s.recompute(stageIdempotent)
		s.addReply(get, pb.Status_STATUS_FINISHED, 600, 700)
	}},
	"completed_late changes": {ruleTwoOutcomes, func(s *script) { s.addReply(get, pb.Status_STATUS_FINISHED, 2000, 2100).CompletedLate = true }},
	"resend becomes a new request": {ruleTwoRequestIDs, func(s *script) {
		s.addReply(resend, pb.Status_STATUS_ACCEPTED, 600, 700).RequestId = &pb.RequestID{Term: 2}
	}},
	"request ID recurs":         {ruleRequestIDReused, func(s *script) { s.requestID.Sequence = 2 }},
	"accepted key is absent":    {ruleReadAsAbsent, func(s *script) { s.addReply(get, pb.Status_STATUS_ERROR, 101, 600) }},
	"outcome is forgotten":      {ruleReadAsUnfinished, func(s *script) { s.addReply(get, pb.Status_STATUS_ACCEPTED, 501, 600) }},
	"result's padding is wrong": {ruleWrongResult, func(s *script) { s.replies[1].ResultDigest++ }},
	"result skips a stage":      {ruleWrongResult, func(s *script) { s.replies[1].ResultHeader, _ = s.computeOutput(stageCount - 2) }},
	"result of another document": {ruleWrongResult, func(s *script) {
		s.replies[1] = newScript(9).replies[1]
		s.replies[1].DocumentId, s.replies[1].RequestId = s.id, s.requestID
	}},
	"poison succeeds": {ruleWrongResult, func(s *script) {
		s.submissions[0].PoisonStage, s.effects = new(uint32(stageIdempotent)), s.effects[:2]
	}},
	"another item's error spreads":      {ruleWrongFailure, func(s *script) { s.failAt(stageNone, pb.CodeStageError) }},
	"attempts end without a fault":      {ruleWrongFailure, func(s *script) { s.failAt(stageNone, pb.CodeAttemptsExhausted) }},
	"one fault ends the attempts":       {ruleWrongFailure, func(s *script) { s.failAtLoss(stageIdempotent, pb.CodeEffectUnknown) }},
	"effect is unknown without a fault": {ruleWrongFailure, func(s *script) { s.failAt(stageAtMostOnce, pb.CodeEffectUnknown) }},
	"code of another effect mode":       {ruleWrongFailure, func(s *script) { s.failAtLoss(stageAtMostOnce, pb.CodeAttemptsExhausted) }},
	"SDK dates its verdict before the accept": {ruleLateNotFlagged, func(s *script) {
		s.replies[0].ReceivedUs, s.replies[1].ReceivedUs, s.replies[1].HandoverUs = deadlineUs+1, 2*deadlineUs, deadlineUs
	}},
	"undocumented failure":   {ruleWrongFailure, func(s *script) { s.failAt(stageNone, "oops") }},
	"same content conflicts": {ruleUnexpectedError, func(s *script) { s.addReply(resend, pb.Status_STATUS_ERROR, 600, 700).Code = pb.CodeConflict }},
	"effect of no request":   {ruleNotSubmittedOnce, func(s *script) { s.submissions, s.replies = nil, nil }},
	"refused request has an effect": {ruleRefusedButRan, func(s *script) {
		s.restart(pb.Status_STATUS_REFUSED)
		s.addEffect(stageTransactional)
	}},
	"refused request is found": {ruleRefusedButRan, func(s *script) {
		s.submissions[0].PoisonStage = new(uint32(stageNone))
		s.failAt(stageNone, pb.CodeAttemptsExhausted)
		s.replies[0], s.replies[1].Kind = &history.Reply{DocumentId: s.id, Status: pb.Status_STATUS_REFUSED}, get
	}},
	"refusal follows an unknown": {ruleRefusedInDoubt, func(s *script) {
		s.restart(pb.Status_STATUS_UNKNOWN)
		s.addReply(submit, pb.Status_STATUS_REFUSED, 0, 90)
	}},
	"marked resend is refused":   {ruleRefusedInDoubt, func(s *script) { s.addReply(resend, pb.Status_STATUS_REFUSED, 600, 700) }},
	"late result has no flag":    {ruleLateNotFlagged, func(s *script) { s.replies[1].ReceivedUs = deadlineUs + 1 }},
	"late duplicate has no flag": {ruleLateNotFlagged, func(s *script) { s.addReply(duplicate, pb.Status_STATUS_FINISHED, 2000, 2100).Late = false }},
	"completed_late without late": {ruleLateNotFlagged, func(s *script) {
		s.replies[1].CompletedLate = true
		s.addReply(get, pb.Status_STATUS_FINISHED, 700, 800).CompletedLate = true
	}},
	"completed_late after the deadline without late": {ruleLateNotFlagged, func(s *script) {
		s.replies[1].CompletedLate, s.replies[1].ReceivedUs = true, deadlineUs+1
	}},
	"completed_late without late in a resend": {ruleLateNotFlagged, func(s *script) {
		s.replies[1].CompletedLate = true
		s.addReply(resend, pb.Status_STATUS_FINISHED, 700, 800).CompletedLate = true
	}},
	"feed has an effect twice":        {ruleEffectTwice, func(s *script) { s.addEffect(stageTransactional) }},
	"at_most_once runs again":         {ruleEffectTwice, func(s *script) { s.recompute(stageAtMostOnce); s.addEffect(stageAtMostOnce) }},
	"index applies a second write":    {ruleEffectTwice, func(s *script) { s.addEffect(stageIdempotent) }},
	"success lacks an effect":         {ruleEffectMissing, func(s *script) { s.effects = s.effects[1:] }},
	"failure drops earlier effect":    {ruleEffectMissing, func(s *script) { s.failAtLoss(stageAtMostOnce, pb.CodeEffectUnknown); s.effects = nil }},
	"damaged effect":                  {ruleWrongEffect, func(s *script) { s.addEffect(stageTransactional).Header[0]++ }},
	"effect under another request ID": {ruleWrongEffect, func(s *script) { s.addEffect(stageIdempotent).RequestId = &pb.RequestID{Term: 7} }},
	"effect in the wrong source":      {ruleWrongEffect, func(s *script) { s.addEffect(stageIdempotent).Source = history.Source_SOURCE_FEED }},
	"losing attempt's effect is kept": {ruleMixedExecutions, func(s *script) {
		s.recompute(stageTransactional)
		s.effects = s.effects[1:]
		s.addEffect(stageTransactional)
	}},
	"idempotent retry has another input": {ruleMixedExecutions, func(s *script) {
		s.recompute(stageNone)
		s.addEffect(stageIdempotent).Discarded = true
	}},
	"failed request's effects disagree": {ruleMixedExecutions, func(s *script) {
		s.failAtLoss(stageAtMostOnce, pb.CodeEffectUnknown)
		s.recompute(stageNone)
		s.addEffect(stageAtMostOnce)
	}},
}

func TestEachCorruptionBreaksExactlyItsRule(t *testing.T) {
	for name, test := range corruptions {
		t.Run(name, func(t *testing.T) {
			s := newScript(1)
			test.edit(s)
			result, _ := checkFiles(t, writeFile(t, newHeader(), allSources, s, newScript(2), newScript(3)))
			if len(result.Violations) != 1 || result.Violations[0].Rule != test.expected || result.Violations[0].Count != 1 {
				t.Errorf("violations = %+v, expected one of %s", result.Violations, test.expected.Name)
			}
		})
	}
}

func TestWrongResultIsNotOnTime(t *testing.T) {
	s := newScript(1)
	s.replies[1].ResultDigest++
	if _, verdicts := checkFiles(t, writeFile(t, newHeader(), allSources, s)); verdicts[1] != Failed {
		t.Errorf("verdict = %d, expected Failed", verdicts[1])
	}
}

func TestShardsMergeWithSeparateServiceRecords(t *testing.T) {
	var files []*history.Reader
	var records []*script
	for shard := range uint32(2) {
		header, s := newHeader(), newScript(uint64(shard))
		header.Shard, header.ShardCount = shard, 2
		records = append(records, &script{document: document{effects: s.effects[1:]}})
		s.effects = s.effects[:1]
		files = append(files, writeFile(t, header, allSources[:1], s))
	}
	result, _ := checkFiles(t, files...)
	if len(result.Violations) > 0 || !slices.Equal(result.Evidence.UncheckedStages, []string{"redact", "index"}) {
		t.Errorf("without service records: %+v", result)
	}
	result, _ = checkFiles(t, append(files, writeFile(t, &history.Header{}, allSources[1:], records...))...)
	if len(result.Violations) > 0 || len(result.Evidence.UncheckedStages) > 0 || result.Evidence.Effects != 6 {
		t.Errorf("with service records: %+v", result)
	}
	result, _ = checkFiles(t, append(files, writeFile(t, &history.Header{}, allSources[1:], records[0]))...)
	if len(result.Violations) != 1 || result.Violations[0].Rule != ruleEffectMissing {
		t.Errorf("with one shard's service records missing: %+v", result)
	}
}

func TestFilesOfDifferentRunsAreRefused(t *testing.T) {
	other := newHeader()
	other.RunId = "other"
	for expected, header := range map[string]*history.Header{`from run "other"`: other, "both hold shard 0": newHeader()} {
		_, err := Check([]*history.Reader{writeFile(t, newHeader(), nil), writeFile(t, header, nil)}, nil, func(Request) {})
		if err == nil || !strings.Contains(err.Error(), expected) {
			t.Errorf("error = %v, expected %q", err, expected)
		}
	}
}

// FuzzCheck checks arbitrary records, which must never make the checker panic
// or count a request twice.
func FuzzCheck(f *testing.F) {
	for _, test := range corruptions {
		s := newScript(1)
		test.edit(s)
		seed, err := (&history.Block{Submissions: s.submissions, Replies: s.replies, Effects: s.effects}).MarshalVT()
		if err != nil {
			f.Fatal(err)
		}
		f.Add(seed)
	}
	f.Fuzz(func(t *testing.T, input []byte) {
		var block history.Block
		if block.UnmarshalVTUnsafe(input) != nil {
			return
		}
		s := &script{document: document{submissions: block.Submissions, replies: block.Replies, effects: block.Effects}}
		if result, verdicts := checkFiles(t, writeFile(t, newHeader(), allSources, s)); result.Evidence.Requests != len(verdicts) {
			t.Errorf("%d requests were counted and %d visited", result.Evidence.Requests, len(verdicts))
		}
	})
}

func BenchmarkCheck(b *testing.B) {
	scripts := make([]*script, 200_000)
	for index := range scripts {
		scripts[index] = newScript(uint64(index))
	}
	files := []*history.Reader{writeFile(b, newHeader(), allSources, scripts...)}
	count := len(scripts)
	for b.Loop() {
		if _, err := Check(files, nil, func(Request) {}); err != nil {
			b.Fatal(err)
		}
	}
	b.ReportMetric(float64(b.N*count)/b.Elapsed().Seconds(), "requests/s")
}
