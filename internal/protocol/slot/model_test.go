package slot

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"
)

// This model runs Fence and Ownership between modelled cells and gateways. A cell's leaders are deposed at any
// time and keep answering, messages are delayed without limit, and each cell logs each fence at a time of its own.

var seedCount = flag.Int("seeds", 300, "number of seeds of the model")

const (
	modelKeyCount, modelCellCount, modelStepCount = 6, 4, 2000
	// modelRetention is in entries of the cell's log, which serve as its clock.
	modelRetention = 12
)

// modelFault breaks one rule of the modelled cells.
type modelFault string

const (
	answersBeforeCommit modelFault = "a leader obeys and announces a fence before it has committed"
	ignoresUncommitted  modelFault = "a key counts as moved while its accept is uncommitted"
	ignoresUnfinished   modelFault = "moved keys expire while one is unfinished"
	ignoresRetained     modelFault = "moved keys expire while an outcome is retained"
	skipsBarrier        modelFault = "moved keys expire while an accept is uncommitted"
	speaksForAllCells   modelFault = "a gateway takes one cell's fence for that of all"
)

type modelRequest struct {
	id int
	// expiresAt is 0 while the request is unfinished.
	expiresAt int
}

// modelState is the result of applying a log.
type modelState struct {
	CellState
	clock    int
	requests [modelKeyCount]modelRequest
}

func (s modelState) holdsKey(key int) bool {
	request := s.requests[key]
	return request.id != 0 && (request.expiresAt == 0 || s.clock < request.expiresAt)
}

type modelLeader struct {
	committed modelState
	// proposed holds the state after each uncommitted entry.
	proposed []modelState
}

func (l *modelLeader) getNewestState() modelState {
	if len(l.proposed) == 0 {
		return l.committed
	}
	return l.proposed[len(l.proposed)-1]
}

func (l *modelLeader) proposeEntry(change func(*modelState)) {
	next := l.getNewestState()
	next.clock++
	change(&next)
	l.proposed = append(l.proposed, next)
}

type modelCall struct{ gateway, key, cell int }

type model struct {
	random            *rand.Rand
	fault             modelFault
	originalCellCount int
	digests           [modelKeyCount]Digest
	// leaders holds each cell's last few leaders. Only the last one commits.
	leaders  [modelCellCount][]*modelLeader
	gateways [3]Ownership
	calls    []modelCall

	lastID int
	// counts holds how often each event of interest has happened.
	counts map[string]int
}

func newModel(seed int, fault modelFault, counts map[string]int) *model {
	m := &model{random: rand.New(rand.NewPCG(uint64(seed), 0)), fault: fault, originalCellCount: 1 + seed%2, counts: counts}
	for key := range m.digests {
		m.digests[key] = Hash(strconv.Itoa(seed), strconv.Itoa(key))
	}
	for cell := range m.leaders {
		m.leaders[cell] = []*modelLeader{{committed: modelState{CellState: CellState{CellCount: m.originalCellCount}}}}
	}
	for gateway := range m.gateways {
		m.gateways[gateway] = NewOwnership(m.originalCellCount)
	}
	return m
}

func (m *model) getCurrentLeader(cell int) *modelLeader {
	return m.leaders[cell][len(m.leaders[cell])-1]
}

func (m *model) getFence(cell int, leader *modelLeader) Fence {
	if m.fault == answersBeforeCommit {
		return Fence{cell, m.originalCellCount, leader.getNewestState().CellCount}
	}
	return Fence{cell, m.originalCellCount, leader.committed.CellCount}
}

func (m *model) announceState(cell int, leader *modelLeader, gateway int) {
	state := CellState{m.getFence(cell, leader).CellCount, leader.committed.ExpiredCellCount}
	for subject := range modelCellCount {
		if subject == cell || m.fault == speaksForAllCells {
			m.gateways[gateway], _ = m.gateways[gateway].MergeState(subject, state)
		}
	}
}

func (m *model) runStep() {
	cell, key, gateway := m.random.IntN(modelCellCount), m.random.IntN(modelKeyCount), m.random.IntN(len(m.gateways))
	leader := m.getCurrentLeader(cell)
	switch choice := m.random.IntN(100); {
	case choice < 15:
		m.calls = append(m.calls, modelCall{gateway, key, m.gateways[gateway].FindPath(m.digests[key]).First})
	case choice < 35:
		m.deliverCall()
	case choice < 45:
		leader.proposeEntry(func(s *modelState) {
			if s.requests[key].expiresAt == 0 {
				s.requests[key].expiresAt = s.clock + modelRetention
			}
		})
	case choice < 47:
		leader.proposeEntry(func(s *modelState) { s.CellCount = min(s.CellCount+1, modelCellCount) })
	case choice < 55:
		m.expireMovedKeys(cell, leader)
	case choice < 60:
		m.announceState(cell, m.drawLeader(cell), gateway)
	case choice < 63:
		m.leaders[cell] = append(m.leaders[cell][max(len(m.leaders[cell])-2, 0):], &modelLeader{committed: leader.committed})
	case choice < 64:
		m.gateways[gateway] = NewOwnership(m.originalCellCount)
	case len(leader.proposed) > 0:
		leader.committed, leader.proposed = leader.proposed[0], leader.proposed[1:]
	}
}

func (m *model) drawLeader(cell int) *modelLeader {
	if m.random.IntN(4) == 0 {
		return m.leaders[cell][m.random.IntN(len(m.leaders[cell]))]
	}
	return m.getCurrentLeader(cell)
}

func (m *model) deliverCall() {
	if len(m.calls) == 0 {
		return
	}
	index := m.random.IntN(len(m.calls))
	call := m.calls[index]
	m.calls = slices.Delete(m.calls, index, index+1)
	leader, digest := m.drawLeader(call.cell), m.digests[call.key]
	isProposed := leader.getNewestState().requests[call.key].id != leader.committed.requests[call.key].id
	isExcluded := m.getFence(call.cell, leader).Excludes(digest)
	switch {
	case leader.committed.holdsKey(call.key), isProposed && (!isExcluded || m.fault != ignoresUncommitted):
		m.counts[fmt.Sprint("duplicate behind a fence: ", isExcluded)]++
	case isExcluded:
		m.counts[fmt.Sprint("moved, to a stale gateway: ", m.gateways[call.gateway].FindPathAfter(call.cell, digest).First == call.cell)]++
		m.announceState(call.cell, leader, call.gateway)
		call.cell = m.gateways[call.gateway].FindPathAfter(call.cell, digest).First
		m.calls = append(m.calls, call)
	default:
		m.counts[fmt.Sprint("accepted by an added cell: ", call.cell >= m.originalCellCount)]++
		m.lastID++
		leader.proposeEntry(func(s *modelState) { s.requests[call.key] = modelRequest{id: m.lastID} })
	}
}

func (m *model) expireMovedKeys(cell int, leader *modelLeader) {
	fence := m.getFence(cell, leader)
	if len(leader.proposed) > 0 && m.fault != skipsBarrier {
		return
	}
	for key, request := range leader.committed.requests {
		isIgnored := m.fault == ignoresUnfinished && request.expiresAt == 0 || m.fault == ignoresRetained && request.expiresAt != 0
		if leader.committed.holdsKey(key) && fence.Excludes(m.digests[key]) && !isIgnored {
			return
		}
	}
	m.counts[fmt.Sprint("expired behind a fence: ", fence.CellCount > m.originalCellCount)]++
	leader.proposeEntry(func(s *modelState) { s.ExpiredCellCount = fence.CellCount })
}

// checkKeys requires that at most one cell holds each key.
func (m *model) checkKeys() error {
	for key := range modelKeyCount {
		holder := -1
		for cell := range modelCellCount {
			if !m.getCurrentLeader(cell).committed.holdsKey(key) {
				continue
			}
			if holder >= 0 {
				return fmt.Errorf("key %d is accepted twice, by cells %d and %d", key, holder, cell)
			}
			holder = cell
		}
		if holder >= 0 && !m.canReachCell(key, holder) {
			return fmt.Errorf("a read misses key %d in cell %d", key, holder)
		}
	}
	return nil
}

// canReachCell follows a read of key from a random gateway through the current leaders.
func (m *model) canReachCell(key, holder int) bool {
	ownership, digest := m.gateways[m.random.IntN(len(m.gateways))], m.digests[key]
	for cell := ownership.FindPath(digest).First; cell != holder; {
		ownership, _ = ownership.MergeState(cell, m.getCurrentLeader(cell).committed.CellState)
		next := ownership.FindPathAfter(cell, digest).First
		if next <= cell {
			return false
		}
		cell = next
	}
	return true
}

func runModel(fault modelFault) (counts map[string]int, _ error) {
	counts = map[string]int{}
	for seed := range *seedCount {
		m := newModel(seed, fault, counts)
		for step := range modelStepCount {
			m.runStep()
			if err := m.checkKeys(); err != nil {
				return counts, fmt.Errorf("seed %d, step %d: %w", seed, step, err)
			}
		}
	}
	return counts, nil
}

func TestModelAcceptsNoKeyTwiceAndLosesNone(t *testing.T) {
	counts, err := runModel("")
	require.NoError(t, err)
	require.Len(t, counts, 8, "both cases of each event must occur")
	t.Log(counts)
}

func TestModelDetectsEachBrokenRule(t *testing.T) {
	for _, fault := range []modelFault{answersBeforeCommit, ignoresUncommitted, ignoresUnfinished, ignoresRetained, skipsBarrier, speaksForAllCells} {
		_, err := runModel(fault)
		require.Error(t, err, fault)
		t.Logf("%s: %v", fault, err)
	}
}
