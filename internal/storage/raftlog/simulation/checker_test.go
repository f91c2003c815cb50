package simulation

import (
	"bytes"
	"fmt"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"go.etcd.io/raft/v3/raftpb"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/ledger"
	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
	"example.com/vireo/internal/storage/raftlog/wal"
)

const (
	streamName     = "documents"
	clientInterval = 50 * time.Millisecond
)

// history is what the state machines and observers have been told, and what the
// network has carried. The checks use none of the replica's private state.
type history struct {
	// entries[i] is the first entry that any node applied at index i+1.
	entries []replica.Entry
	// proposalTimes[i] is when entries[i], or the last client entry before it,
	// was proposed.
	proposalTimes []time.Duration
	leaderNames   map[uint64]string
	// beginIndexes holds the applied index at which each term's leader began.
	beginIndexes map[uint64]uint64
	// sequences holds the last committed proposal of each term.
	sequences map[uint64]uint64
	// memberships holds the (index, term) of each membership entry that was sent.
	memberships     map[[2]uint64]bool
	lastBarrierTime time.Duration
	isClientStopped bool
}

func newHistory() history {
	return history{
		leaderNames: map[uint64]string{}, beginIndexes: map[uint64]uint64{}, sequences: map[uint64]uint64{}, memberships: map[[2]uint64]bool{},
	}
}

func (h *history) recordMessage(sender *machine, message *logpb.RaftMessage) {
	if kind := raftpb.MessageType(message.GetType()); kind == raftpb.MsgVoteResp || kind == raftpb.MsgAppResp {
		sender.promisedTerm = max(sender.promisedTerm, message.Term)
	}
	for _, entry := range message.GetEntries() {
		if entry.IsMembership {
			h.memberships[[2]uint64{entry.Index, entry.Term}] = true
		}
	}
}

func (p *process) checkTerm(minTerm uint64) {
	if term := p.replica.GetStatus().Term; term < minTerm {
		p.world.fail("forgotten term: %s is at term %d, expected at least %d", p.machine.Name, term, minTerm)
	}
}

// checkDurableMembership requires that a power loss cannot undo the change in entry.
func (p *process) checkDurableMembership(entry replica.Entry) {
	w := p.world
	log, contents, err := wal.Open(cloneDisk(p.machine.disk, 0), logDirectory, w.limits.SegmentBytes)
	w.check(err)
	w.check(log.Close())
	if durable := contents.State.GetMembership(); durable.GetIndex() < entry.Index && durable.GetEpoch() <= entry.Term {
		w.fail("forgotten membership: %s applied the change at index %d with index %d on disk", p.machine.Name, entry.Index, durable.GetIndex())
	}
}

func (h *history) getCommitIndex() uint64 { return uint64(len(h.entries)) }

func (h *history) getProposalTime(index uint64) time.Duration {
	if index == 0 {
		return 0
	}
	return h.proposalTimes[index-1]
}

func encodeChainEntry(w *world) []byte {
	data, err := (&wire.LogEntry{Chain: &pb.Chain{
		Version: 1, Stages: []*pb.Stage{{Name: "scan"}}, Streams: []*pb.Stream{{Name: streamName, RetentionUs: time.Hour.Microseconds()}},
	}}).MarshalVT()
	w.check(err)
	return data
}

// runClient proposes to, and reads from, every process that believes it leads.
func (w *world) runClient() {
	for _, p := range w.listLeaders() {
		if !p.isPaused && !w.history.isClientStopped {
			p.proposeRequest()
			p.requestBarrier()
		}
	}
	w.schedule(w.drawDelay(2*clientInterval), w.runClient)
}

// proposeRequest accepts a request and completes the one before it.
func (p *process) proposeRequest() {
	w := p.world
	p.proposalCount++
	key := fmt.Sprintf("%d-%d", p.leadingTerm, p.proposalCount)
	data, err := (&wire.LogEntry{
		ClockUs: w.now.Microseconds(),
		Accepts: []*wire.Accept{{
			Id: &pb.RequestID{Term: p.leadingTerm, Sequence: p.proposalCount}, Request: &pb.Request{Stream: streamName, Key: key},
		}},
		Completions: []*wire.Completion{{
			Id:      &pb.RequestID{Term: p.leadingTerm, Sequence: p.proposalCount - 1},
			Outcome: &wire.PackedOutcome{Result: []byte(key)}, Effects: []*wire.StageEffect{{Data: []byte(key)}},
		}},
	}).MarshalVT()
	w.check(err)
	if !w.defects.dropsProposals || !w.hasFault(0.05) {
		p.replica.Propose(p.leadingTerm, data)
	}
}

func (p *process) requestBarrier() {
	w := p.world
	requiredIndex, requestTime := w.history.getCommitIndex(), w.now
	done := func(err error) {
		if err != nil {
			return
		}
		if p.appliedIndex < requiredIndex {
			w.fail("stale read: %s passed a barrier at index %d, after index %d was applied", p.machine.Name, p.appliedIndex, requiredIndex)
		}
		w.history.lastBarrierTime = requestTime
	}
	if w.defects.skipsBarrierQuorum {
		done(nil)
	}
	p.replica.RequestBarrier(p.leadingTerm, done)
}

func (p *process) Apply(entries []replica.Entry) error {
	w, h := p.world, &p.world.history
	for _, entry := range entries {
		if entry.Index != p.appliedIndex+1 {
			w.fail("gap: %s applied index %d after %d", p.machine.Name, entry.Index, p.appliedIndex)
		}
		if p.leadingTerm != 0 && entry.Term != p.leadingTerm {
			w.fail("leadership: %s applied an entry of term %d while leading term %d", p.machine.Name, entry.Term, p.leadingTerm)
		}
		// Reading the disk is slow, so only a sample is checked.
		if h.memberships[[2]uint64{entry.Index, entry.Term}] && w.hasFault(0.1) {
			p.checkDurableMembership(entry)
		}
		if p.appliedIndex++; entry.Index > h.getCommitIndex() {
			w.recordCommit(entry)
		} else if first := h.entries[entry.Index-1]; first.Term != entry.Term || !bytes.Equal(first.Data, entry.Data) {
			w.fail("disagreement: %s applied index %d with term %d, first applied with term %d", p.machine.Name, entry.Index, entry.Term, first.Term)
		}
	}
	if w.defects.dropsEffectsAfterReplay && p.hasReplayed {
		entries[0].Data, p.hasReplayed = nil, false
	}
	return p.Ledger.Apply(entries)
}

func (w *world) recordCommit(entry replica.Entry) {
	h := &w.history
	for term, beginIndex := range h.beginIndexes {
		if entry.Term < term && entry.Index > beginIndex {
			w.fail("missed entry: index %d of term %d committed after a later term began without it", entry.Index, entry.Term)
		}
	}
	decoded := &wire.LogEntry{}
	w.check(decoded.UnmarshalVTUnsafe(entry.Data))
	for _, accept := range decoded.Accepts {
		if id := accept.Id; id.Term != entry.Term || id.Sequence != h.sequences[id.Term]+1 {
			w.fail("gap: proposal %d of term %d committed in term %d after proposal %d", id.Sequence, id.Term, entry.Term, h.sequences[id.Term])
		}
		h.sequences[entry.Term]++
	}
	h.proposalTimes = append(h.proposalTimes, max(time.Duration(decoded.ClockUs)*time.Microsecond, h.getProposalTime(entry.Index-1)))
	h.entries = append(h.entries, entry)
}

func (p *process) Restore(directory string) error {
	if p.leadingTerm != 0 {
		p.world.fail("leadership: %s restored a snapshot while leading", p.machine.Name)
	}
	p.world.counters["restored a snapshot"]++
	err := p.Ledger.Restore(directory)
	p.appliedIndex, _ = p.DurablePosition()
	return err
}

func (p *process) Discard() error {
	if p.leadingTerm != 0 {
		p.world.fail("leadership: %s discarded its state while leading", p.machine.Name)
	}
	p.world.counters["discarded the state"]++
	p.appliedIndex = 0
	return p.Ledger.Discard()
}

func (p *process) PrepareLeading(term uint64) {
	if p.leadingTerm != 0 {
		p.world.fail("leadership: %s prepared term %d while leading term %d", p.machine.Name, term, p.leadingTerm)
	}
	p.preparedTerm = term
}

func (p *process) BeginLeading(term uint64) {
	w, h := p.world, &p.world.history
	if other, isTaken := h.leaderNames[term]; isTaken || p.leadingTerm != 0 {
		w.fail("leadership: %s began term %d, which %q led, while leading term %d", p.machine.Name, term, other, p.leadingTerm)
	}
	// A planned successor may begin just before its first entry. recordCommit checks that none of an earlier term follows.
	hasAppliedEarlierTerms := p.preparedTerm == term && (p.appliedIndex == h.getCommitIndex() || h.entries[p.appliedIndex].Term >= term)
	if appliedTerm := h.entries[p.appliedIndex-1].Term; appliedTerm < term && hasAppliedEarlierTerms {
		w.counters["began a term before its first entry"]++
	} else if appliedTerm != term {
		w.fail("leadership: %s began term %d after applying only term %d", p.machine.Name, term, appliedTerm)
	}
	h.leaderNames[term], p.leadingTerm, p.proposalCount = p.machine.Name, term, 0
	h.beginIndexes[term] = p.appliedIndex
}

func (p *process) EndLeading(term uint64) {
	if p.leadingTerm != term {
		p.world.fail("leadership: %s ended term %d while leading term %d", p.machine.Name, term, p.leadingTerm)
	}
	p.leadingTerm = 0
}

// converge requires that every member becomes a voter, that writes and reads
// work again, and that every ledger equals one that never crashed.
func (w *world) converge() {
	h, healedAt := &w.history, w.now
	w.waitUntil("every member is a voter and requests succeed", func(p *process) bool {
		status := p.replica.GetStatus()
		return w.replacement == nil && (status.State == replica.StateLeader || status.State == replica.StateFollower) && !p.knowsOfMissingData() &&
			h.getProposalTime(p.appliedIndex) > healedAt && h.lastBarrierTime > healedAt
	})
	h.isClientStopped = true
	w.waitUntil("every member has applied every entry", func(p *process) bool { return p.appliedIndex == h.getCommitIndex() })

	reference, err := ledger.Open("/reference", ledger.Options{FS: vfs.NewMem(), Synchronous: true})
	w.check(err)
	defer func() { w.check(reference.Close()) }()
	w.check(reference.Apply(h.entries))
	expected, err := reference.HashState()
	w.check(err)
	for _, m := range w.listMachines() {
		actual, err := m.process.HashState()
		if w.check(err); actual != expected {
			w.fail("divergence: the ledger of %s differs from the log's at index %d", m.Name, h.getCommitIndex())
		}
	}
}

// waitUntil runs the world until condition holds for every machine that is not lost.
func (w *world) waitUntil(description string, condition func(*process) bool) {
	isUnmet := func(m *machine) bool { return !m.isLost && (m.process == nil || !condition(m.process)) }
	for deadline := w.now + convergenceTimeout; slices.ContainsFunc(w.listMachines(), isUnmet); w.runUntil(w.now + clientInterval) {
		if w.now < deadline {
			continue
		}
		for _, m := range w.listMachines() {
			if m.process != nil {
				description += fmt.Sprintf("\n%s: %+v", m.Name, m.process.replica.GetStatus())
			}
		}
		w.fail("no progress: waiting until %s", description)
	}
}
