package replica

import (
	"fmt"
	"slices"
	"strings"

	"example.com/vireo/internal/storage/raftlog/logpb"
)

// This file decides whether the voters that are present may restart the cell. A
// restart is safe if the participants whose disks are current intersect every
// quorum, of every membership that may be in effect.

const (
	// absenceTicks without a leader pass before a restart leaves a voter out.
	absenceTicks = 300
	// confirmationTicks is how long ConfirmDisk holds.
	confirmationTicks = 1000
)

const recoverAdvice = "If that cannot be fixed, see `vireo recover --help`"

// voterSet is one of the one or two sets of a membership that each need a majority.
// It maps names to Raft IDs.
type voterSet map[string]uint64

func listVoterSets(membership *logpb.Membership) []voterSet {
	incoming, outgoing := voterSet{}, voterSet{}
	for _, member := range membership.GetMembers() {
		if member.VoterId != 0 {
			incoming[member.Name] = member.VoterId
		}
		if member.OutgoingId != 0 {
			outgoing[member.Name] = member.OutgoingId
		}
	}
	return slices.DeleteFunc([]voterSet{incoming, outgoing}, func(voters voterSet) bool { return len(voters) == 0 })
}

// attendance is one node's view of the voters of every possible membership.
type attendance struct {
	memberships []*logpb.Membership
	// reports includes the node's own.
	reports     map[string]*logpb.Report
	absentNames []string
}

func (r *Replica) takeAttendance() attendance {
	a := attendance{memberships: r.listPossibleMemberships(), reports: map[string]*logpb.Report{r.config.Name: r.buildReport(false)}}
	for _, name := range listVoterNames(a.memberships) {
		if report, isPresent := r.recovery.reports[name]; isPresent {
			a.reports[name] = report.Report
		} else if name != r.config.Name {
			a.absentNames = append(a.absentNames, name)
		}
	}
	return a
}

// countVoters returns the number of voters that are present and satisfy condition.
func (a attendance) countVoters(voters voterSet, condition func(*logpb.Report) bool) (count int) {
	for name := range voters {
		if report := a.reports[name]; report != nil && condition(report) {
			count++
		}
	}
	return count
}

// canElect reports whether the present voters that still have their IDs can elect a
// leader in the current membership.
func (a attendance) canElect() bool {
	membership, hasCandidate := a.memberships[0], false
	for _, voters := range listVoterSets(membership) {
		hasID := func(report *logpb.Report) bool { return !report.IsRecovering && voters[report.Name] == report.Id }
		if a.countVoters(voters, hasID) <= len(voters)/2 {
			return false
		}
		hasCandidate = hasCandidate || a.countVoters(voters, func(report *logpb.Report) bool {
			return hasID(report) && logpb.ComparePositions(report.Last, membership.Floor) >= 0
		}) > 0
	}
	return hasCandidate
}

// obstacle is what prevents a restart. A higher one takes more to remove.
type obstacle int

const (
	obstacleNone obstacle = iota
	// obstacleUnconfirmed: one old disk among the present voters could lose an entry.
	obstacleUnconfirmed
	// obstacleTooFew: the voters that are absent or known to lack data are a majority.
	obstacleTooFew
)

func (a attendance) findObstacle() (worst obstacle) {
	for _, membership := range a.memberships {
		for _, voters := range listVoterSets(membership) {
			worst = max(worst, a.findObstacleIn(voters))
		}
	}
	return worst
}

func (a attendance) findObstacleIn(voters voterSet) obstacle {
	// neededCount voters intersect every quorum.
	neededCount := len(voters) - len(voters)/2
	presentCount := a.countVoters(voters, func(*logpb.Report) bool { return true })
	if presentCount == len(voters) {
		// Waiting could bring no better log. Old copies are accepted on any number of
		// disks, because that is how a cell is restored from copies.
		if a.countVoters(voters, func(report *logpb.Report) bool { return !report.State.IsIncomplete }) < neededCount {
			return obstacleTooFew
		}
		return obstacleNone
	}
	mayBeCurrent := func(report *logpb.Report) bool { return !report.State.IsIncomplete && !report.State.IsRolledBack }
	currentCount := a.countVoters(voters, mayBeCurrent)
	confirmedCount := a.countVoters(voters, func(report *logpb.Report) bool { return mayBeCurrent(report) && report.IsDiskConfirmed })
	switch {
	case presentCount <= len(voters)/2 || currentCount < neededCount:
		return obstacleTooFew
	case currentCount == neededCount && confirmedCount < neededCount:
		return obstacleUnconfirmed
	default:
		return obstacleNone
	}
}

// describeMovedMember returns a sentence on the first of names whose seed address is not its recorded one, or "".
func (r *Replica) describeMovedMember(names []string) string {
	for _, member := range r.membership.GetMembers() {
		hasMoved := func(seed Member) bool { return seed.Name == member.Name && seed.Address != member.Address }
		if slices.Contains(names, member.Name) && slices.ContainsFunc(r.config.Seeds, hasMoved) {
			return fmt.Sprintf(". %s is dialed at its recorded address %s, not at that of topology.json; "+
				"if it has moved with its data, start it at the recorded one, which loses nothing", member.Name, member.Address)
		}
	}
	return ""
}

// explainWait returns why the present voters may not restart the cell, or "".
func (r *Replica) explainWait(a attendance) string {
	absent := "Absent: " + strings.Join(a.absentNames, ", ") + r.describeMovedMember(a.absentNames)
	switch found := a.findObstacle(); {
	case found == obstacleTooFew && len(a.absentNames) == 0:
		return "a majority of the members lost their data, so committed entries may be missing. Restore a data directory. " + recoverAdvice
	case found == obstacleTooFew:
		return fmt.Sprintf("too few members are present with their data. %s. %s", absent, recoverAdvice)
	case found == obstacleUnconfirmed:
		return fmt.Sprintf("a majority is present, but cannot prove that its disks are current. %s. "+
			"Start what is absent, or, if no data directory was restored from a copy, run `vireo member resume`, which loses nothing", absent)
	case len(a.absentNames) > 0 && r.ticks-r.election.contactTick < absenceTicks:
		return "waiting briefly for every member. " + absent
	default:
		return ""
	}
}

// ConfirmDisk records an operator's word that the node's disk is not an old copy.
func (r *Replica) ConfirmDisk() { r.confirmedUntilTick = r.ticks + confirmationTicks }
