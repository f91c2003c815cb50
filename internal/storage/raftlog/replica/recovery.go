package replica

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"go.etcd.io/raft/v3"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

const (
	// reportTicks is the period of a node's reports while it has no leader.
	reportTicks = 5
	// reportExpiryTicks affects only liveness: a plan that rests on a stale
	// report is never accepted.
	reportExpiryTicks = 50
	// stallTicks without a leader let a node conclude that none can be elected.
	stallTicks = 100
	// waitLogTicks is how long a node waits before it logs why.
	waitLogTicks = 300
)

// ErrSuperseded reports data from before a forced recovery.
var ErrSuperseded = errors.New("the cell was recovered by force from another node's log, so this node's data may conflict with it")

// ErrOtherHistory reports a log that does not have Config.HistoryID.
var ErrOtherHistory = errors.New("the node belongs to another history of its cell")

type recoveryState struct {
	// reports holds the latest report of each other node, by name.
	reports map[string]receivedReport
	// plan is the restart that the ID is bound to, since planTick.
	plan     *logpb.Membership
	planTick int64
	// surrenderCount is the first write that lacks the previous ID.
	surrenderCount uint64
	// waitReason says why the node is still recovering or stalled.
	waitReason, loggedReason string
}

type receivedReport struct {
	*logpb.Report
	tick int64
}

// startRecovery gives up the node's ID for good and draws a new one.
func (r *Replica) startRecovery(reason string) {
	r.endLeadership()
	// The two highest IDs are reserved by Raft.
	r.id = minProcessID + r.config.Random.Uint64N(raft.LocalApplyThread-minProcessID)
	r.raft, r.vote, r.leaderID, r.writer.isStateDirty = nil, raft.None, raft.None, true
	// Without the reports, the next plan would leave out a running member whose report comes last.
	r.recovery = recoveryState{reports: r.recovery.reports, surrenderCount: r.lastWrite.Count + 1}
	r.config.Logger.Info("recovering", "reason", reason, "term", r.term, "last_index", r.log.terms.GetLastIndex())
}

func (r *Replica) isStalled() bool {
	return r.raft != nil && r.ticks-r.election.contactTick >= stallTicks
}

func (r *Replica) tickRecovery() {
	maps.DeleteFunc(r.recovery.reports, func(_ string, report receivedReport) bool { return r.ticks-report.tick > reportExpiryTicks })
	if r.raft != nil {
		r.checkStall()
	}
	if r.raft == nil && r.canReport() {
		r.advanceRestart()
	}
	if r.ticks%waitLogTicks == 0 && r.recovery.waitReason != "" && r.recovery.waitReason != r.recovery.loggedReason {
		r.recovery.loggedReason = r.recovery.waitReason
		r.config.Logger.Warn("still without a leader", "reason", r.recovery.waitReason)
	}
	if r.leadership != nil && r.ticks%reportTicks == 0 {
		r.reportToSilentMembers()
	}
	if (r.raft == nil || r.ticks-r.election.contactTick > electionTicks) && r.ticks%reportTicks == 0 && r.canReport() {
		envelope := &logpb.Envelope{Report: r.buildReport(true)}
		for _, contact := range r.ListContacts() {
			r.environment.Send(contact.Name, envelope)
		}
	}
}

// reportToSilentMembers compares generations with the members that do not follow this leader. They
// may follow one from before or after a forced recovery, and a node with a leader sends no reports.
func (r *Replica) reportToSilentMembers() {
	for _, member := range r.membership.Members {
		if !slices.ContainsFunc([]uint64{member.VoterId, member.OutgoingId, member.LearnerId}, r.isActive) {
			r.environment.Send(member.Name, &logpb.Envelope{Report: r.buildReport(true)})
		}
	}
}

// canReport keeps a recovering node absent until it has durably given up its previous
// ID, and while its disk is stalled, since it could not accept a plan.
func (r *Replica) canReport() bool {
	return r.raft != nil || r.writer.durable.WriteCount >= r.recovery.surrenderCount && !r.isDiskStalled()
}

// ListContacts returns the other nodes that this one may need to reach.
func (r *Replica) ListContacts() []Member {
	var contacts []Member
	addContact := func(contact Member) {
		if contact.Name != r.config.Name && !slices.ContainsFunc(contacts, func(known Member) bool { return known.Name == contact.Name }) {
			contacts = append(contacts, contact)
		}
	}
	for _, member := range r.membership.GetMembers() {
		addContact(Member{Name: member.Name, Address: member.Address})
	}
	if r.raft == nil || r.isStalled() {
		for _, seed := range r.config.Seeds {
			addContact(seed)
		}
	}
	return contacts
}

func (r *Replica) buildReport(needsReply bool) *logpb.Report {
	report := &logpb.Report{
		Name: r.config.Name, Id: r.id, NeedsReply: needsReply, State: r.captureState(),
		IsRecovering: r.raft == nil, IsStalled: r.isStalled(), IsDiskConfirmed: r.ticks < r.confirmedUntilTick,
		Last: r.log.getLastPosition(), Commit: r.log.terms.GetPosition(r.commit),
	}
	if report.IsRecovering {
		report.HasVote = slices.Contains(listVoterNames(r.listPossibleMemberships()), r.config.Name)
	}
	if r.isPlanDurable() {
		report.Plan = r.recovery.plan
	}
	return report
}

func (r *Replica) receiveReport(report *logpb.Report) {
	generation := report.State.Membership.GetGeneration()
	if generation > r.membership.GetGeneration() && r.log.terms.GetLastIndex() > 0 {
		r.environment.Fail(ErrSuperseded)
		return
	}
	if offered := report.State.Membership; offered != nil && generation >= r.membership.GetGeneration() && offered.HistoryId != r.config.HistoryID {
		r.environment.Fail(fmt.Errorf("%w: member %q has history %d, and history_ids in topology.json has %d for the cell. "+
			"Give this node the current topology.json, or stop that member if a recovery has given it up", ErrOtherHistory, report.Name, offered.HistoryId, r.config.HistoryID))
		return
	}
	if generation >= r.membership.GetGeneration() {
		r.recovery.reports[report.Name] = receivedReport{report, r.ticks}
		r.adoptMembership(report.State.Membership)
		if r.raft == nil {
			r.bindPlan(report.Plan)
		} else if report.IsRecovering {
			r.admitLearner(report)
		}
	}
	if report.NeedsReply && r.canReport() {
		r.environment.Send(report.Name, &logpb.Envelope{Report: r.buildReport(false)})
	}
}

// adoptMembership takes a membership that another node knows to be in effect. A
// leader needs none: it holds every committed change, or is about to be deposed.
func (r *Replica) adoptMembership(membership *logpb.Membership) {
	if r.leadership != nil || logpb.CompareMemberships(membership, r.membership) <= 0 {
		return
	}
	r.setMembership(membership)
	member := findMemberByID(membership, r.id)
	switch {
	case member == nil:
		if r.raft != nil {
			r.startRecovery("the node's Raft ID was removed")
		}
	case r.raft != nil:
		r.restartRaft()
	case r.recovery.plan == nil:
		r.config.Logger.Info("rejoining as a learner")
		r.finishRecovery(electionTicks)
	case member.LearnerId != r.id:
		// An ID becomes a voter only through a learner's acknowledgements or a
		// plan, so every participant has accepted this node's plan.
		message := "restarting the cell"
		if findMember(membership, func(other *logpb.Member) bool { return hasVote(other) && !hasVotingProcess(other) }) != nil {
			message = "restarting the cell without its absent members"
		}
		r.config.Logger.Info(message, "term", membership.Epoch, "last_index", membership.Floor.GetIndex(), "members", describeMembership(membership))
		// The participants get here up to a report interval apart, so the stagger alone
		// would not let the first candidate win.
		r.finishRecovery(min(r.computeStagger(raft.None), 1) * reportTicks)
	}
}

func (r *Replica) finishRecovery(timeoutTicks int64) {
	r.recovery, r.writer.isStateDirty = recoveryState{reports: r.recovery.reports}, true
	r.restartRaft()
	r.resetElectionTimer(timeoutTicks, raft.None)
}
