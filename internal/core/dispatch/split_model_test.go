package dispatch

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/core/scheduler"
	"example.com/vireo/internal/protocol/wire"
)

// This file models the log, the disk and the stages around a Leader whose requests split. Every stage ends with a checkpoint.

const splitTickInterval = 50 * time.Millisecond

// loggedRequest is a request or a part as the log has it.
type loggedRequest struct {
	request *Request
	state   LoggedState
	parent  *loggedRequest
	// completedStages, partCounts and failedJoins cover the records of its parts. failedJoins has the joins that a failed part precedes.
	completedStages map[uint32]bool
	partCounts      PartCounts
	failedJoins     map[uint32]bool
	// outcome is set with outcomeCounts.
	outcome       *wire.Item
	outcomeCounts PartCounts
}

type splitModel struct {
	*Leader
	t      *testing.T
	random *rand.Rand
	now    time.Duration
	// budgetBytes and diskBytes are those of a log node.
	budgetBytes, diskBytes int64
	// runStage completes report, which has the step after the stage of work. It returns false if work stays queued.
	runStage func(r *Request, work, report *wire.Item) bool

	logged    map[RequestID]*loggedRequest
	submitted []*loggedRequest
	queued    []*wire.Item
	// peakStateBytes is the highest result of countStateBytes.
	peakStateBytes int64
}

func newSplitModel(t *testing.T, seed uint64, chain *pb.Chain) *splitModel {
	m := &splitModel{t: t, random: rand.New(rand.NewPCG(seed, 0)), budgetBytes: 1 << 30, diskBytes: 1 << 40, logged: map[RequestID]*loggedRequest{}}
	m.Leader = NewLeader(0, LeaderConfig{
		CellCount: 1, Term: 1, Chain: chain, ParsePolicy: scheduler.ParsePolicy,
		NewPart: func(*Request, RequestID, int) *Request { return &Request{} },
	})
	return m
}

// submit accepts a request as a cell does. edit may be nil.
func (m *splitModel) submit(edit func(*wire.Accept, *Request)) *loggedRequest {
	id, stream := RequestID{m.config.Term, 1<<60 + uint64(len(m.submitted))}, m.table.Chain.Streams[0].Name
	accept := &wire.Accept{
		Id: &pb.RequestID{Term: id.Term, Sequence: id.Sequence}, Request: &pb.Request{Stream: stream, Key: "key", Payload: []byte("scan")},
		Route: m.table.GetRoute(stream), Splits: m.table.GetSplits(stream),
	}
	r := &Request{ID: id, Route: accept.Route, Deadline: m.now + time.Hour}
	if edit != nil {
		edit(accept, r)
	}
	r.Accept, r.PayloadBytes = wire.EncodeAccept(accept), len(accept.Request.Payload)+pb.CountOptionBytes(accept.Request.Options)
	if r.IsRetry {
		m.AcceptRetry(m.now, r)
	} else {
		m.Accept(m.now, r)
	}
	m.logged[id] = &loggedRequest{request: r, completedStages: map[uint32]bool{}, failedJoins: map[uint32]bool{}}
	m.submitted = append(m.submitted, m.logged[id])
	return m.logged[id]
}

// commit applies the pending records by the ledger's rules.
func (m *splitModel) commit() {
	for len(m.pending.Records) > 0 {
		records := m.pending.Records
		m.pending.Records = nil
		for _, record := range records {
			m.applyRecord(record)
		}
		m.CommitRecords(m.now, records)
	}
}

func (m *splitModel) applyRecord(record Record) {
	r, item := record.Request, record.Item
	if record.Kind == RecordAccept && r.IsPart() {
		parent := m.logged[r.split.parent.ID]
		m.logged[r.ID] = &loggedRequest{request: r, parent: parent}
	}
	logged := m.logged[r.ID]
	if item == nil {
		return
	}
	maps.DeleteFunc(m.logged, func(_ RequestID, other *loggedRequest) bool { return !r.IsPart() && other.parent == logged })
	if record.Kind == RecordCompletion {
		logged.outcome, logged.outcomeCounts = item, record.PartCounts
		delete(m.logged, r.ID)
		return
	}
	logged.state = LoggedState{Step: item.Step, Input: item.Input, Timings: item.Timings, PartCounts: record.PartCounts}
	if list := wire.DecodePartList(item.Input); !r.IsPart() && list != nil && !list.IsOpenAt(item.Step) && list.Parts[0].Name == unprocessedPartName {
		logged.partCounts.Total += uint32(len(list.Parts))
	}
	if r.IsPart() && int(item.Step) == len(r.Route) {
		logged.parent.recordPart(r, item)
	}
}

// unprocessedPartName marks the parts of a split that its join follows directly.
const unprocessedPartName = "unprocessed"

func (r *loggedRequest) recordPart(part *Request, last *wire.Item) {
	r.partCounts.Total++
	if described := wire.DecodePartList(last.Input).GetParts(); len(described) > 0 && described[0].Error != nil {
		r.partCounts.Failed++
		r.partCounts.IsInDoubt = r.partCounts.IsInDoubt || described[0].Error.Code == pb.CodeEffectUnknown
		r.failedJoins[r.request.Route[int(r.state.Step)+len(part.Route)]] = true
	}
	for id, timing := range (&wire.PackedOutcome{Timings: last.Timings}).Unpack().Stages {
		r.completedStages[uint32(id)] = r.completedStages[uint32(id)] || timing.BatchSize > 0
	}
}

// countStateBytes returns the size of the encoded accepts and checkpoints.
func (m *splitModel) countStateBytes() (sizeBytes int64) {
	for _, logged := range m.logged {
		checkpoint := &wire.Checkpoint{Step: logged.state.Step, Input: logged.state.Input, Timings: logged.state.Timings}
		sizeBytes += int64(len(logged.request.Accept) + checkpoint.SizeVT())
	}
	return sizeBytes
}

// tick runs the queued items, and compares the Leader's counters with the log.
func (m *splitModel) tick() {
	m.now += splitTickInterval
	m.GrantCredit(m.now, 0, &wire.Demand{}, admission.State{MemoryBytes: uint64(6 * m.budgetBytes)})
	m.SetDiskSpace(m.diskBytes-2*m.countStateBytes(), m.diskBytes/12) // the state file and its successor
	m.commit()
	m.queued = slices.DeleteFunc(m.queued, m.runItem)
	m.commit()
	for _, box := range m.router.outboxes {
		box.deleteQueued(func(work *wire.Item) bool {
			m.queued = append(m.queued, work)
			return true
		})
	}
	m.inventory.round++
	for _, work := range m.queued {
		m.markHeld(getRequestID(work), work.Base, work.Step)
	}
	m.finishInventory(m.now)
	m.commit()

	const requestOverheadBytes = 2048 // admission adds it
	stateBytes := m.countStateBytes()
	m.peakStateBytes = max(m.peakStateBytes, stateBytes)
	require.GreaterOrEqual(m.t, m.CountUnfinishedBytes()+int64(requestOverheadBytes*m.CountUnfinishedRequests()), stateBytes, "the byte budget omits logged bytes")
	require.LessOrEqual(m.t, 2*stateBytes, m.diskBytes, "the disk is full")
}

func (m *splitModel) runItem(work *wire.Item) (isRemoved bool) {
	r := m.findRequest(getRequestID(work))
	if r == nil || r.isCancelled {
		return true
	}
	report := &wire.Item{
		Kind: wire.ItemKind_ITEM_KIND_CHECKPOINT, Term: work.Term, Sequence: work.Sequence, Base: work.Base, Step: work.Step + 1,
		Timings: wire.SetTiming(slices.Clip(work.Timings), work.Route[0], &pb.StageTiming{RunUs: 1 + m.random.Uint32N(100), BatchSize: 1, Attempts: 1}),
	}
	if !m.runStage(r, work, report) {
		return false
	}
	if report.Failure != nil || int(report.Step) == len(r.Route) {
		report.Kind = wire.ItemKind_ITEM_KIND_COMPLETION
	}
	m.handleReport(m.now, nil, report)
	return true
}

// replaceLeader checks that the counters of a recovered Leader equal those that its predecessor has updated.
func (m *splitModel) replaceLeader() {
	m.commit()
	config, countedBytes := m.config, m.CountUnfinishedBytes()
	config.Term, config.Chain = config.Term+1, m.table.Chain
	m.Leader, m.queued = NewLeader(m.now, config), nil
	parts := map[RequestID]LoggedState{}
	for id, logged := range m.logged {
		if id.isPart() {
			parts[id] = logged.state
		}
	}
	for _, index := range m.random.Perm(len(m.submitted)) {
		if logged := m.submitted[index]; logged.outcome == nil {
			r := logged.request
			logged.request = &Request{
				ID: r.ID, Accept: r.Accept, Route: r.Route, PayloadBytes: r.PayloadBytes, Deadline: r.Deadline, IsRetry: r.IsRetry, LoggedState: logged.state,
			}
			m.Recover(m.now, logged.request)
		}
	}
	m.RecoverParts(m.now, parts)
	require.Equal(m.t, countedBytes, m.CountUnfinishedBytes())
}

// runTicks stops early once every request has its outcome.
func (m *splitModel) runTicks(tickCount int) {
	for ; tickCount > 0 && len(m.logged) > 0; tickCount-- {
		m.tick()
	}
}

func (m *splitModel) requireDrained() {
	m.runTicks(5000)
	require.Zero(m.t, len(m.logged), "%d requests have no outcome", m.CountUnfinishedRequests())
	require.Zero(m.t, m.CountUnfinishedBytes())
	require.Zero(m.t, m.memory.checkpointBytes)
	require.Zero(m.t, m.memory.partDiskBytes)
}

func encodeTestParts(partCount int, name string) []byte {
	list := &wire.PartList{}
	for range partCount {
		list.Parts = append(list.Parts, &wire.Part{Name: name, Content: []byte("page")})
	}
	return wire.EncodePartList(list)
}

// newSplitChain returns a chain of stageCount stages, whose first splits and whose last joins.
func newSplitChain(stageCount int) *pb.Chain {
	chain := newTestChain(slices.Repeat([]pb.EffectMode{pb.EffectMode_EFFECT_MODE_NONE}, stageCount)...)
	chain.Stages[0].Split, chain.Stages[stageCount-1].Join = &pb.Split{MaxParts: pb.MaxPartCount}, &pb.Join{From: chain.Stages[0].Name}
	return chain
}
