package simulation

import (
	"cmp"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"example.com/vireo/internal/storage/raftlog/logpb"
	"example.com/vireo/internal/storage/raftlog/replica"
)

const maxFaultDuration = 3 * time.Second

// drawFaults enables about half of the kinds. With all of them in every run, the
// cell would be down too often to reach deep states.
func (w *world) drawFaults() []func(*machine) {
	faults := []func(*machine){w.crash, w.takeBackup}
	for _, fault := range []func(*machine){
		w.crashInsideTask, w.crashAll, w.crashOthers, w.wipe, w.rollBack, w.isolate, w.cutRandomLinks,
		w.pause, w.stallDisk, w.transferLeadership, w.replace, w.crashForLong, w.confirmDisks, w.moveHost,
	} {
		if w.hasFault(0.5) {
			faults = append(faults, fault)
		}
	}
	return faults
}

func (w *world) scheduleFault(faults []func(*machine)) {
	w.schedule(w.drawDelay(2*w.meanFaultGap), func() {
		if w.isHealed {
			return
		}
		victim := pickOne(w.random, w.listMachines()...)
		if leaders := w.listLeaders(); len(leaders) > 0 && w.hasFault(0.3) {
			victim = pickOne(w.random, leaders...).machine
		}
		pickOne(w.random, faults...)(victim)
		w.scheduleFault(faults)
	})
}

// drawFaultDuration favors short faults, which overlap more with recoveries.
func (w *world) drawFaultDuration() time.Duration {
	return w.drawDelay(pickOne(w.random, maxFaultDuration/30, maxFaultDuration/5, maxFaultDuration))
}

func (w *world) trace(fault string, m *machine) { w.newLogger().Info("fault: "+fault, "node", m.Name) }

// crash kills the process or cuts the power, and restarts the node later.
func (w *world) crash(m *machine) { w.crashFor(m, w.drawFaultDuration()) }

// crashForLong outlasts the time that a restart of the cell waits for every member.
func (w *world) crashForLong(m *machine) { w.crashFor(m, w.drawDelay(5*maxFaultDuration)) }

func (w *world) crashFor(m *machine, duration time.Duration) {
	p := m.process
	if p == nil {
		return
	}
	disk := m.disk
	if w.random.Float64() >= w.powerLossRate {
		w.trace("kill", m)
		w.closeLinks(m)
	} else {
		w.trace("power loss", m)
		m.witnessed = replica.WriteID{}
		disk = cmp.Or(p.diskBeforeLastWrite, cloneDisk(m.disk, pickOne(w.random, 0, 0, 100)))
	}
	m.stop()
	m.disk = disk
	w.schedule(duration, m.start)
}

func (w *world) closeLinks(m *machine) {
	for _, other := range w.machines {
		if p := other.process; p != nil && other != m {
			// A connection closes after the messages on it have arrived.
			p.schedule(w.maxNetworkDelay, func() { p.replica.ReportClosedLink(m.Name) })
		}
	}
}

func (w *world) crashInsideTask(m *machine) {
	if m.process != nil {
		m.process.operationsUntilCrash = 1 + w.random.IntN(30)
	}
}

func (w *world) crashAll(*machine) {
	for _, m := range w.machines {
		w.crash(m)
	}
}

func (w *world) crashOthers(survivor *machine) {
	for _, m := range w.machines {
		if m != survivor {
			w.crash(m)
		}
	}
}

// countDamaged counts the machines that are damaged or lost, or among added.
func (w *world) countDamaged(added ...*machine) int {
	return len(slices.DeleteFunc(slices.Clone(w.machines), func(m *machine) bool {
		return !slices.Contains(added, m) && (m.isDecommissioned || !m.isDamaged && !m.isLost)
	}))
}

// damage reports whether the cell tolerates the loss of m's data, and records it.
func (w *world) damage(m *machine) bool {
	if w.countDamaged(m) > w.memberCount/2 && !w.defects.damagesMajority {
		return false
	}
	m.isDamaged, m.damagedAt, m.promisedTerm = true, w.now, 0
	return true
}

func (w *world) wipe(m *machine) {
	if w.damage(m) {
		w.crash(m)
		w.trace("wipe", m)
		m.disk = vfs.NewCrashableMem()
	}
}

func (w *world) takeBackup(m *machine) {
	m.backups = append(m.backups, host{cloneDisk(m.disk, 0), m.witnessed})
}

func (w *world) rollBack(m *machine) {
	if len(m.backups) > 0 && w.damage(m) {
		w.crash(m)
		w.trace("rollback", m)
		m.disk = cloneDisk(pickOne(w.random, m.backups...).disk, 0)
	}
}

// moveHost restarts the node on another host with a copy of its disk, or returns it
// to the previous host, whose disk is old and whose witness matches that disk.
func (w *world) moveHost(m *machine) {
	if m.previousHost == nil {
		w.crash(m)
		m.previousHost = &host{m.disk, m.witnessed}
		m.disk, m.witnessed = cloneDisk(m.disk, 100), replica.WriteID{}
	} else if w.damage(m) {
		w.crash(m)
		w.trace("return to the previous host", m)
		m.disk, m.witnessed, m.previousHost = m.previousHost.disk, m.previousHost.witnessed, nil
	}
}

// confirmDisks is an operator who knows which disks are old.
func (w *world) confirmDisks(*machine) {
	for _, m := range w.machines {
		if p := m.process; p != nil && !m.isDamaged {
			p.runOrDefer(p.replica.ConfirmDisk)
		}
	}
}

// isBeyondTolerance reports whether plan has an absent voter and two old disks that
// nothing has detected. That is a majority of five, and the one such combination that
// a restart does not withstand, so the network withholds the plan.
func (w *world) isBeyondTolerance(plan *logpb.Membership) bool {
	hasAbsentVoter, undetectedCount := false, 0
	for _, member := range plan.GetMembers() {
		id, m := max(member.VoterId, member.OutgoingId), w.findMachine(member.Name)
		if id > 0 && id <= uint64(len(plan.Members)) {
			hasAbsentVoter = true
		} else if m.isDamaged && (m.process == nil || !m.process.knowsOfMissingData()) {
			undetectedCount++
		}
	}
	return hasAbsentVoter && undetectedCount >= 2
}

// resumeWithoutMinority loses as many machines as the cell tolerates beside its damaged
// disks. The others must serve again with no more than an operator's confirmation.
func (w *world) resumeWithoutMinority() {
	if w.replacement != nil {
		return
	}
	machines := w.listMachines()
	for range w.memberCount / 2 {
		if m := pickOne(w.random, machines...); w.countDamaged(m) <= w.memberCount/2 {
			w.crash(m)
			m.isLost = true
		}
	}
	start := w.now
	w.waitUntil("the majority serves", func(p *process) bool {
		w.confirmDisks(nil)
		return w.history.getProposalTime(p.appliedIndex) > start
	})
	for _, m := range machines {
		m.isLost = false
		m.start()
	}
}

func (w *world) cutLink(sender, receiver *machine, duration time.Duration) {
	link := [2]*machine{sender, receiver}
	w.cutLinks[link] = true
	w.schedule(duration, func() { delete(w.cutLinks, link) })
}

func (w *world) isolate(m *machine) { w.isolateFor(m, w.drawFaultDuration()) }

func (w *world) isolateFor(m *machine, duration time.Duration) {
	w.trace("isolation", m)
	for _, other := range w.machines {
		w.cutLink(m, other, duration)
		w.cutLink(other, m, duration)
	}
}

// cutRandomLinks also makes partitions that are one-way or not transitive.
func (w *world) cutRandomLinks(m *machine) {
	w.trace("cut links", m)
	w.closeLinks(m)
	duration := w.drawFaultDuration()
	for _, sender := range w.machines {
		for _, receiver := range w.machines {
			if w.hasFault(0.35) {
				w.cutLink(sender, receiver, duration)
			}
		}
	}
}

func (w *world) pause(m *machine) { w.pauseFor(m, w.drawFaultDuration()) }

func (w *world) pauseFor(m *machine, duration time.Duration) {
	if p := m.process; p != nil && !p.isPaused {
		w.trace("pause", m)
		p.isPaused = true
		w.schedule(duration, p.resume)
	}
}

func (w *world) stallDisk(m *machine) {
	if p := m.process; p != nil {
		w.trace("disk stall", m)
		p.diskBusyUntil = w.now + w.drawFaultDuration()
	}
}

func (w *world) transferLeadership(m *machine) {
	if p := m.process; p != nil && !p.isPaused && p.replica.TransferLeadership() == nil {
		w.trace("transfer", m)
	}
}

// replacement is an operator's `vireo member replace` in progress.
type replacement struct {
	old, next *machine
	// finishedAt is when a leader first showed the old member gone.
	finishedAt time.Duration
}

func (w *world) replace(old *machine) {
	// A new member has no data, which counts like a wiped disk.
	if w.replacement != nil || old.isDecommissioned || w.countDamaged() >= w.memberCount/2 && !w.defects.damagesMajority {
		return
	}
	w.trace("replacement", old)
	w.replacement = &replacement{old: old, next: w.addMachine()}
	w.damage(w.replacement.next)
	w.schedule(w.drawFaultDuration(), w.replacement.next.start)
	w.pollReplacement()
}

func (w *world) pollReplacement() {
	r := w.replacement
	if r.finishedAt > 0 && w.history.getProposalTime(w.history.getCommitIndex()) > r.finishedAt {
		w.trace("decommission", r.old)
		r.old.stop()
		r.old.isDecommissioned, w.replacement = true, nil
		return
	}
	for _, p := range w.listLeaders() {
		if p.isPaused || r.finishedAt > 0 {
			continue
		}
		// The operator sometimes cancels, and starts over at the next poll.
		if !w.isHealed && w.random.IntN(10) == 0 {
			_ = p.replica.CancelReplacement(r.next.Name)
			continue
		}
		// A stale leader may know neither name, so errors prove nothing.
		_ = p.replica.ReplaceMember(r.old.Name, r.next.Member)
		if status := p.replica.GetStatus(); hasMember(status, r.next.Name) && !hasMember(status, r.old.Name) {
			r.finishedAt = w.now
		} else if status.NeedsTransfer {
			w.transferLeadership(p.machine)
		}
	}
	w.schedule(100*time.Millisecond, w.pollReplacement)
}

func hasMember(status replica.Status, name string) bool {
	return slices.ContainsFunc(status.Members, func(member replica.MemberStatus) bool { return member.Name == name })
}

// heal stops new faults. Those in progress end by themselves.
func (w *world) heal() {
	w.isHealed = true
	for _, m := range w.machines {
		if m.process != nil {
			m.process.operationsUntilCrash = 0
		}
	}
}
