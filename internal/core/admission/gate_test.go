package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/predictor"
	"example.com/vireo/internal/core/quota"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// newTestGrant allows a backlog of one second on one worker.
func newTestGrant(sequence uint64) *wire.Grant {
	grant := &wire.Grant{Sequence: sequence, Bytes: 1 << 20, LargePayloadBytes: 1 << 20, ClassDeadlinesUs: []int64{5e6}, SetupWork: []float32{0}}
	for range quota.TierCount {
		tables := &wire.AccountGrant{Backlogs: []float32{0}, BacklogLimits: []float32{1}, Workers: []float32{1}, Overloads: []float32{0}}
		grant.Accounts = append(grant.Accounts, tables)
	}
	return grant
}

// installGrant answers a new Demand at now with a test grant, after change if that is not nil.
func installGrant(gate *Gate, now time.Duration, change func(*wire.Grant)) {
	grant := newTestGrant(gate.NextDemand(now).Sequence)
	if change != nil {
		change(grant)
	}
	gate.Install(now, grant)
}

// newTestGate has a warm model, and a second stream that is paused.
func newTestGate() *Gate {
	gate, chain := newSingleGate(), newTestChain(0, 0)
	chain.Streams[1].Paused = true
	gate.Reset(chain)
	gate.set.joinPool(gate, 0)
	gate.pool.model = trainModel()
	return gate
}

func expectVerdict(t *testing.T, gate *Gate, now time.Duration, request Request, expected string) {
	t.Helper()
	_, actual := gate.Admit(now, request)
	if actual.Code != expected {
		t.Fatalf("Admit(%v, %+v) = %q, expected %q", now, request, actual.Code, expected)
	}
}

func TestGrantExpiresFromItsDemandNotItsArrival(t *testing.T) {
	gate, request := newTestGate(), Request{Remaining: time.Second}
	expectVerdict(t, gate, 0, request, pb.CodeUnavailable)
	demand := gate.NextDemand(0)
	// The gateway was paused while the grant waited in its socket.
	gate.Install(3*time.Second, newTestGrant(demand.Sequence))
	expectVerdict(t, gate, 3*time.Second, request, pb.CodeUnavailable)
	installGrant(gate, 3*time.Second, nil)
	expectVerdict(t, gate, 3*time.Second+grantLifetime, request, "")
	expectVerdict(t, gate, 3*time.Second+grantLifetime+1, request, pb.CodeUnavailable)
}

func TestGrantOfAnEarlierTermIsIgnored(t *testing.T) {
	gate := newTestGate()
	demand := gate.NextDemand(0)
	gate.Reset(newTestChain(0))
	gate.Install(0, newTestGrant(demand.Sequence))
	expectVerdict(t, gate, 0, Request{Remaining: time.Second}, pb.CodeUnavailable)
}

func TestRefusalsNameTheirCause(t *testing.T) {
	feasible := Request{SizeBytes: 1000, Remaining: time.Second}
	for name, test := range map[string]struct {
		change   func(*wire.Grant)
		request  Request
		expected string
	}{
		"short backlog":           {nil, feasible, ""},
		"long backlog":            {func(grant *wire.Grant) { grant.Accounts[2].Backlogs[0] = 2 }, feasible, pb.CodeOverloaded},
		"tables of another chain": {func(grant *wire.Grant) { grant.SetupWork = nil }, feasible, pb.CodeUnavailable},
		"blocked stream":          {func(grant *wire.Grant) { grant.BlockedStreams = []uint32{0} }, feasible, pb.CodeOverloaded},
		"paused stream":           {nil, Request{Stream: 1, Remaining: time.Second}, pb.CodeStreamPaused},
		"deadline too short":      {nil, Request{SizeBytes: 1000, Remaining: 30 * time.Millisecond}, pb.CodeDeadlineInfeasible},
	} {
		t.Run(name, func(t *testing.T) {
			gate := newTestGate()
			installGrant(gate, 0, test.change)
			expectVerdict(t, gate, 0, test.request, test.expected)
		})
	}
}

func TestOverloadRefusalsNameTheLimit(t *testing.T) {
	for expected, change := range map[string]func(*wire.Grant){
		string(CauseBacklog) + " at stage only": func(grant *wire.Grant) { grant.Accounts[2].Backlogs[0] = 2 },
		string(CauseFailures):                   func(grant *wire.Grant) { grant.BlockedStreams = []uint32{0} },
		string(CauseMemory):                     func(grant *wire.Grant) { grant.Bytes = 0 },
		string(CausePayloads):                   func(grant *wire.Grant) { grant.LargePayloadBytes = 0 },
	} {
		gate := newTestGate()
		installGrant(gate, 0, change)
		_, refusal := gate.Admit(0, Request{SizeBytes: 1000, PayloadBytes: largePayloadBytes, Remaining: time.Second})
		require.Equal(t, pb.CodeOverloaded, refusal.Code)
		require.Equal(t, expected, refusal.DescribeCause())
	}
}

func TestBacklogCountsPredictedWorkFromTheDemand(t *testing.T) {
	gate, request := newTestGate(), Request{SizeBytes: 1000, Remaining: time.Second}
	installGrant(gate, 0, nil)
	demand := gate.NextDemand(0)
	require.InDelta(t, 100, countAdmitted(gate, 0, request), 10, "requests of 10 ms in a backlog of 1 s")
	// The leader did not know of those requests when it computed this grant.
	gate.Install(0, newTestGrant(demand.Sequence))
	expectVerdict(t, gate, 0, request, pb.CodeOverloaded)
	require.InDelta(t, 10, countAdmitted(gate, 100*time.Millisecond, request), 2, "what the worker serves in 100 ms")
}

func TestByteBudgetCountsFromTheDemand(t *testing.T) {
	gate, request := newTestGate(), Request{PayloadBytes: 256 << 10, Remaining: time.Second}
	installGrant(gate, 0, nil)
	grant := newTestGrant(gate.NextDemand(0).Sequence)
	require.Equal(t, 4, countAdmitted(gate, 0, request))
	grant.LargePayloadBytes = 1 << 30
	gate.Install(0, grant)
	expectVerdict(t, gate, 0, request, pb.CodeOverloaded)
}

func TestFullPayloadWindowRefusesOnlyLargePayloads(t *testing.T) {
	gate, large := newTestGate(), Request{PayloadBytes: 256 << 10, Remaining: time.Second}
	installGrant(gate, 0, func(grant *wire.Grant) { grant.LargePayloadBytes = 1 })
	expectVerdict(t, gate, 0, large, "")
	expectVerdict(t, gate, 0, large, pb.CodeOverloaded)
	expectVerdict(t, gate, 0, Request{PayloadBytes: 4 << 10, Remaining: time.Second}, "")
}

func TestPessimisticModelIsProbedWhileOtherDocumentsAreAdmitted(t *testing.T) {
	gate, probeCount := newTestGate(), 0
	for now := time.Duration(0); now < 5*time.Second; now += DemandInterval {
		installGrant(gate, now, nil)
		expectVerdict(t, gate, now, Request{SizeBytes: 1000, Remaining: 300 * time.Millisecond}, "")
		kind, _ := gate.Admit(now, Request{SizeBytes: 10e6, Remaining: 300 * time.Millisecond})
		if kind == wire.AdmissionKind_ADMISSION_KIND_PROBE {
			probeCount++
		}
	}
	require.Equal(t, 4, probeCount)
}

func TestOneStallDoesNotRaiseTheRoundTrip(t *testing.T) {
	gate := newTestGate()
	var demands []*wire.Demand
	for index := range demandHistory - 1 {
		demands = append(demands, gate.NextDemand(time.Duration(index)*DemandInterval))
	}
	for _, demand := range demands {
		gate.Install(demandHistory*DemandInterval, newTestGrant(demand.Sequence))
	}
	if roundTrip := gate.RoundTrip(); roundTrip != 0 {
		t.Errorf("after one stall the round trip is %v, expected it unchanged", roundTrip)
	}
}

func countAdmitted(gate *Gate, now time.Duration, request Request) (count int) {
	for ; ; count++ {
		_, refusal := gate.Admit(now, request)
		if refusal.Code != "" {
			return count
		}
	}
}

func TestResendOverdrawsAFullPayloadWindow(t *testing.T) {
	gate, request := newTestGate(), Request{PayloadBytes: 256 << 10, Remaining: time.Second}
	installGrant(gate, 0, func(grant *wire.Grant) { grant.Bytes, grant.LargePayloadBytes = 1<<30, 0 })
	expectVerdict(t, gate, 0, request, pb.CodeOverloaded)
	request.IsResend = true
	require.Equal(t, resendOverdraftBytes/request.PayloadBytes, countAdmitted(gate, 0, request))
}

func TestResendJoinsALongerBacklogThanANewRequest(t *testing.T) {
	gate, request := newTestGate(), Request{SizeBytes: 1000, Remaining: time.Second}
	installGrant(gate, 0, func(grant *wire.Grant) { grant.Bytes = 1 << 40 })
	newCount := countAdmitted(gate, 0, request)
	request.IsResend = true
	require.InEpsilon(t, newCount, countAdmitted(gate, 0, request), 0.5)
}

func TestProbeIsAdmittedUnderAQuota(t *testing.T) {
	gate, probeCount := newTestGate(), 0
	for now := time.Duration(0); now < 3500*time.Millisecond; now += DemandInterval {
		installGrant(gate, now, func(grant *wire.Grant) {
			grant.PlatformQuota = &wire.QuotaGrant{Rates: []float32{1e6, 1e6, 1e6}, MaxWait: 0.02}
		})
		require.Less(t, countAdmitted(gate, now, Request{SizeBytes: 1000, Remaining: time.Second}), 20)
		if kind, _ := gate.Admit(now, Request{SizeBytes: 10e6, Remaining: 300 * time.Millisecond}); kind == wire.AdmissionKind_ADMISSION_KIND_PROBE {
			probeCount++
		}
	}
	require.Equal(t, 3, probeCount)
}

func TestColdModelReportsRefusedRequestsWithoutTheirWork(t *testing.T) {
	chain, gate := newTestChain(0), newSingleGate()
	gate.Reset(chain)
	state := State{Model: predictor.NewSnapshot(predictor.NewModel().TakeSnapshot()), Load: scheduler.Load{Stages: []scheduler.StageLoad{{Workers: 1}}}}
	gate.Install(0, NewController(chain, 1).Grant(0, 0, gate.NextDemand(0), state))
	require.Positive(t, countAdmitted(gate, 0, Request{SizeBytes: 1000, Remaining: time.Second}))
	demand := gate.NextDemand(DemandInterval)
	require.Len(t, demand.Classes, 1)
	require.Equal(t, []float32{1}, demand.Classes[0].RefusedVisits)
	require.Empty(t, demand.Classes[0].RefusedWork)
}
