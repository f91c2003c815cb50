package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/protocol/wire"
)

func newTestChain() *pb.Chain {
	return &pb.Chain{
		Stages:  []*pb.Stage{{Name: "only", Effect: pb.EffectMode_EFFECT_MODE_NONE, MaxBatch: 8, TimeoutUs: 1e7, MaxAttempts: 3}},
		Streams: []*pb.Stream{{Name: "open", DeadlineUs: 1e6}, {Name: "paused", DeadlineUs: 1e6, Paused: true}},
	}
}

// encodeModel returns a warm model whose batches take 40 ms plus 10 ms an item.
func encodeModel(t *testing.T) []byte {
	t.Helper()
	model := predictor.NewModel()
	document := model.DescribeDocument(1000, "")
	for index := range 200 {
		documents := make([]predictor.Document, 1+index%8)
		for item := range documents {
			documents[item] = document
		}
		model.Primary().Observe(documents, &predictor.Replica{}, time.Duration(40+10*len(documents))*time.Millisecond)
	}
	data, err := predictor.NewSnapshot(model.TakeSnapshot()).MarshalBinary()
	require.NoError(t, err)
	return data
}

// installCredit answers a new Demand at now with credit for every stream.
func installCredit(gate *Gate, now time.Duration, credit *wire.StreamCredit, model []byte) {
	sequence := gate.NextDemand(now).Sequence
	gate.Install(now, &wire.Grant{Sequence: sequence, Bytes: 1 << 20, LargePayloadBytes: 1 << 20, Streams: []*wire.StreamCredit{credit, credit}, Model: model})
}

func newTestGate() *Gate {
	gate := NewGate()
	gate.Reset(newTestChain())
	return gate
}

func expectVerdict(t *testing.T, gate *Gate, now time.Duration, request Request, expected string) {
	t.Helper()
	if actual := gate.Admit(now, request); actual != expected {
		t.Fatalf("Admit(%v, %+v) = %q, expected %q", now, request, actual, expected)
	}
}

func TestGrantExpiresFromItsDemandNotItsArrival(t *testing.T) {
	gate, request := newTestGate(), Request{Remaining: time.Second}
	expectVerdict(t, gate, 0, request, pb.CodeUnavailable)
	demand := gate.NextDemand(0)
	// The gateway was paused while the grant waited in its socket.
	gate.Install(3*time.Second, &wire.Grant{Sequence: demand.Sequence, Bytes: 1 << 20, Streams: []*wire.StreamCredit{{BorrowLimit: 1}}})
	expectVerdict(t, gate, 3*time.Second, request, pb.CodeUnavailable)
	installCredit(gate, 3*time.Second, &wire.StreamCredit{BorrowLimit: 1}, nil)
	expectVerdict(t, gate, 3*time.Second+grantLifetime, request, "")
	expectVerdict(t, gate, 3*time.Second+grantLifetime+1, request, pb.CodeUnavailable)
}

func TestGrantOfAnEarlierTermIsIgnored(t *testing.T) {
	gate := newTestGate()
	demand := gate.NextDemand(0)
	gate.Reset(newTestChain())
	gate.Install(0, &wire.Grant{Sequence: demand.Sequence, Bytes: 1 << 20, Streams: []*wire.StreamCredit{{BorrowLimit: 1}}})
	expectVerdict(t, gate, 0, Request{Remaining: time.Second}, pb.CodeUnavailable)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	feasible := Request{SizeBytes: 1000, Remaining: time.Second}
	for name, test := range map[string]struct {
		credit   *wire.StreamCredit
		request  Request
		expected string
	}{
		"enough credit":      {&wire.StreamCredit{BorrowLimit: 1}, feasible, ""},
		"no credit":          {&wire.StreamCredit{}, feasible, pb.CodeOverloaded},
		"at max_rate":        {&wire.StreamCredit{Capped: true}, feasible, pb.CodeRateLimited},
		"paused stream":      {&wire.StreamCredit{BorrowLimit: 1}, Request{Stream: 1, Remaining: time.Second}, pb.CodeStreamPaused},
		"deadline too short": {&wire.StreamCredit{BorrowLimit: 1}, Request{SizeBytes: 1000, Remaining: 30 * time.Millisecond}, pb.CodeDeadlineInfeasible},
	} {
		t.Run(name, func(t *testing.T) {
			gate := newTestGate()
			installCredit(gate, 0, test.credit, encodeModel(t))
			expectVerdict(t, gate, 0, test.request, test.expected)
		})
	}
}

func TestCreditIsChargedInPredictedWork(t *testing.T) {
	gate, model := newTestGate(), encodeModel(t)
	admitted := 0
	for now := time.Duration(0); now < time.Second; now += time.Millisecond {
		if now%DemandInterval == 0 {
			installCredit(gate, now, &wire.StreamCredit{Rate: 2, Depth: 0.02}, model)
		}
		if gate.Admit(now, Request{SizeBytes: 1000, Remaining: time.Second}) == "" {
			admitted++
		}
	}
	if admitted < 180 || admitted > 220 {
		t.Fatalf("2 s of credit admitted %d requests of 10 ms, expected about 200", admitted)
	}
}

func TestByteBudgetCountsFromTheDemand(t *testing.T) {
	gate, request := newTestGate(), Request{PayloadBytes: 256 << 10, Remaining: time.Second}
	installCredit(gate, 0, &wire.StreamCredit{BorrowLimit: 1}, nil)
	demand := gate.NextDemand(0)
	for range 4 {
		expectVerdict(t, gate, 0, request, "")
	}
	// The leader did not know of those four requests when it computed this grant.
	gate.Install(0, &wire.Grant{Sequence: demand.Sequence, Bytes: 1 << 20, LargePayloadBytes: 1 << 30, Streams: []*wire.StreamCredit{{BorrowLimit: 1}}})
	expectVerdict(t, gate, 0, request, pb.CodeOverloaded)
}

func TestFullPayloadWindowRefusesOnlyLargePayloads(t *testing.T) {
	gate, large := newTestGate(), Request{PayloadBytes: 256 << 10, Remaining: time.Second}
	gate.Install(0, &wire.Grant{Sequence: gate.NextDemand(0).Sequence, Bytes: 1 << 30, LargePayloadBytes: 1, Streams: []*wire.StreamCredit{{BorrowLimit: 1}}})
	expectVerdict(t, gate, 0, large, "")
	expectVerdict(t, gate, 0, large, pb.CodeOverloaded)
	expectVerdict(t, gate, 0, Request{PayloadBytes: 4 << 10, Remaining: time.Second}, "")
}

func TestPessimisticModelIsProbed(t *testing.T) {
	gate, model := newTestGate(), encodeModel(t)
	admitted := 0
	for now := time.Duration(0); now < 5*time.Second; now += DemandInterval {
		installCredit(gate, now, &wire.StreamCredit{BorrowLimit: 1}, model)
		if gate.Admit(now, Request{SizeBytes: 1000, Remaining: time.Millisecond}) == "" {
			admitted++
		}
	}
	if admitted != 2 {
		t.Fatalf("%d probes in 5 s, expected 2", admitted)
	}
}

func TestOneStallDoesNotRaiseTheRoundTrip(t *testing.T) {
	gate := newTestGate()
	var demands []*wire.Demand
	for index := range demandHistory - 1 {
		demands = append(demands, gate.NextDemand(time.Duration(index)*DemandInterval))
	}
	for _, demand := range demands {
		gate.Install(demandHistory*DemandInterval, &wire.Grant{Sequence: demand.Sequence})
	}
	if roundTrip := gate.RoundTrip(); roundTrip != 0 {
		t.Errorf("after one stall the round trip is %v, expected it unchanged", roundTrip)
	}
}

func countAdmitted(gate *Gate, now time.Duration, request Request) (count int) {
	for gate.Admit(now, request) == "" {
		count++
	}
	return count
}

func TestBucketKeepsWhatAccruedDuringAStallOfTheGateway(t *testing.T) {
	// A request costs 10 ms, so the bucket holds 10 and gains 100 in 100 ms.
	credit, request := &wire.StreamCredit{Rate: 10, Depth: 0.1}, Request{SizeBytes: 1000, Remaining: time.Second}
	idle, stalled := newTestGate(), newTestGate()
	for _, gate := range []*Gate{idle, stalled} {
		installCredit(gate, time.Second, credit, encodeModel(t))
		countAdmitted(gate, time.Second, request)
	}
	for elapsed := DemandInterval; elapsed <= 100*time.Millisecond; elapsed += DemandInterval {
		idle.NextDemand(time.Second + elapsed)
	}
	require.InDelta(t, 10, countAdmitted(idle, 1100*time.Millisecond, request), 2)
	require.InDelta(t, 100, countAdmitted(stalled, 1100*time.Millisecond, request), 5)
}

func TestResendOverdrawsAFullPayloadWindow(t *testing.T) {
	gate, request := newTestGate(), Request{PayloadBytes: 256 << 10, Remaining: time.Second}
	gate.Install(0, &wire.Grant{Sequence: gate.NextDemand(0).Sequence, Bytes: 1 << 30, Streams: []*wire.StreamCredit{{BorrowLimit: 1}}})
	expectVerdict(t, gate, 0, request, pb.CodeOverloaded)
	request.IsResend = true
	require.Equal(t, resendOverdraftBytes/request.PayloadBytes, countAdmitted(gate, 0, request))
}
