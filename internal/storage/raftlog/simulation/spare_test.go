package simulation

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/storage/raftlog/replica"
)

const (
	sparePollInterval = 50 * time.Millisecond
	replaceAfter      = time.Second
)

// replacementPolicy is what a leader does with the spares at each poll. It returns the name of the spare that it has proposed.
type replacementPolicy func(p *process, spares []replica.Spare, zones map[string]string) string

func replaceLostMember(p *process, spares []replica.Spare, zones map[string]string) string {
	_, newName := p.replica.ReplaceLostMember(spares, zones)
	return newName
}

// replaceEveryInactiveMember is a mutant without the guards of ReplaceLostMember.
func replaceEveryInactiveMember(p *process, spares []replica.Spare, _ map[string]string) string {
	status := p.replica.GetStatus()
	spares = slices.DeleteFunc(spares, func(spare replica.Spare) bool { return hasMember(status, spare.Name) })
	for _, member := range status.Members {
		hasReplacement := slices.ContainsFunc(status.Members, func(other replica.MemberStatus) bool { return other.Replaces == member.Name })
		if member.Voter && !member.Active && !hasReplacement && len(spares) > 0 && p.replica.ReplaceMember(member.Name, spares[0].Member) == nil {
			return spares[0].Name
		}
	}
	return ""
}

// sparePool imitates the nodes with --spare. Each starts once a leader lists it.
type sparePool struct {
	world    *world
	machines []*machine
	policy   replacementPolicy
	zones    map[string]string
	// unresponsive are the spares that never start, as if they had joined another cell.
	unresponsive map[*machine]bool
	// runningAt is when each node last ran, by name.
	runningAt     map[string]time.Duration
	proposalCount int
}

func (w *world) addSpares(count int, policy replacementPolicy) *sparePool {
	pool := &sparePool{world: w, policy: policy, zones: map[string]string{}, unresponsive: map[*machine]bool{}, runningAt: map[string]time.Duration{}}
	for range count {
		m := w.addMachine()
		m.isLost, m.isDamaged, m.damagedAt = true, true, w.now
		pool.machines = append(pool.machines, m)
	}
	pool.poll()
	return pool
}

func (pool *sparePool) poll() {
	w := pool.world
	for _, m := range w.machines {
		if m.process != nil && !m.process.isPaused {
			pool.runningAt[m.Name] = w.now
		}
	}
	for _, p := range w.listLeaders() {
		if !p.isPaused {
			pool.pollLeader(p)
		}
	}
	w.schedule(sparePollInterval, pool.poll)
}

func (pool *sparePool) pollLeader(p *process) {
	w, status := pool.world, p.replica.GetStatus()
	if count := countReplacements(status); count > 1 {
		w.fail("concurrent replacements: %d members are being replaced", count)
	}
	var spares []replica.Spare
	for _, m := range slices.Clone(pool.machines) {
		switch isListed := hasMember(status, m.Name); {
		case isListed && pool.unresponsive[m]:
			pool.machines = slices.DeleteFunc(pool.machines, func(other *machine) bool { return other == m })
		case isListed && m.isLost && m.process == nil && pool.runningAt[m.Name] == 0:
			m.isLost = false
			m.start()
		case !m.isDecommissioned:
			spares = append(spares, replica.Spare{Member: m.Member, ReplaceAfter: replaceAfter})
		}
	}
	if pool.policy(p, spares, pool.zones) != "" {
		pool.proposalCount++
		pool.checkMajority(status)
	}
	if status.NeedsTransfer {
		w.transferLeadership(p.machine)
	}
}

// checkMajority allows for the time in which a leader notices a stop.
func (pool *sparePool) checkMajority(status replica.Status) {
	w, runningCount := pool.world, 0
	for _, member := range status.Members {
		if member.Replaces == "" && w.now-pool.runningAt[member.Name] <= 2*replica.ActivityTimeout {
			runningCount++
		}
	}
	if runningCount <= w.memberCount/2 {
		w.fail("replacement without a majority: %d of %d members run", runningCount, w.memberCount)
	}
}

func countReplacements(status replica.Status) (count int) {
	for _, member := range status.Members {
		if member.Replaces != "" {
			count++
		}
	}
	return count
}

// waitForFullMembership returns the status of a leader whose members are all active voters.
func (w *world) waitForFullMembership() (status replica.Status) {
	for deadline := w.now + convergenceTimeout; w.now < deadline; w.runUntil(w.now + sparePollInterval) {
		if leaders := w.listLeaders(); len(leaders) == 1 {
			status = leaders[0].replica.GetStatus()
			isUnhealthy := func(member replica.MemberStatus) bool { return !member.Active || !member.Voter }
			if len(status.Members) == w.memberCount && !slices.ContainsFunc(status.Members, isUnhealthy) && leaders[0].replica.CheckSafeToStop("") == nil {
				return status
			}
		}
	}
	w.fail("no progress: waiting until every member is an active voter: %+v", status)
	return status
}

// convergeMembers checks the ledgers of the final members.
func (w *world) convergeMembers() {
	status := w.waitForFullMembership()
	for _, m := range w.machines {
		if !hasMember(status, m.Name) {
			m.stop()
			m.isDecommissioned = true
		}
	}
	w.converge()
}

func (w *world) loseMachines(machines ...*machine) {
	for _, m := range machines {
		m.stop()
		m.isLost = true
	}
	w.runUntil(w.now + replica.ActivityTimeout)
}

// runSparesUnderFaults lets every replaced member return, and run beside the cell.
func runSparesUnderFaults(seed uint64, policy replacementPolicy) (proposalCount int, err error) {
	w := newWorld(seed, defects{})
	w.memberCount = 3 + 2*int(seed%2)
	err = w.run(func(w *world) {
		pool := w.addSpares(3, policy)
		pool.unresponsive[pool.machines[0]] = seed%8 < 2
		w.scheduleFault([]func(*machine){
			w.crash, w.crashForLong, w.crashInsideTask, w.isolate, w.cutRandomLinks, w.pause, w.stallDisk, w.transferLeadership,
		})
		w.runUntil(faultDuration)
		w.heal()
		w.runUntil(w.now + 5*maxFaultDuration)
		w.convergeMembers()
		proposalCount = pool.proposalCount
	})
	return proposalCount, err
}

func TestSparesUnderRandomFaults(t *testing.T) {
	t.Parallel()
	totalCount := 0
	for seed := range max(getSeedCount()/8, 6) {
		proposalCount, err := runSparesUnderFaults(seed, replaceLostMember)
		require.NoError(t, err, "seed %d", seed)
		totalCount += proposalCount
	}
	require.NotZero(t, totalCount)
	t.Logf("%d replacements were proposed", totalCount)
}

func TestCheckersCatchUnguardedReplacements(t *testing.T) {
	t.Parallel()
	err := newRealisticWorld(1, 5).run(func(w *world) {
		w.runUntil(time.Second)
		w.addSpares(2, replaceEveryInactiveMember)
		w.loseMachines(w.machines[:2]...)
		w.waitForFullMembership()
	})
	require.ErrorContains(t, err, "concurrent replacements")
}

func TestSparesReplaceALostMinorityThatThenReturns(t *testing.T) {
	for _, memberCount := range []int{3, 5} {
		t.Run(fmt.Sprint(memberCount), func(t *testing.T) {
			runScenario(t, memberCount, func(w *world) {
				pool, lost := w.addSpares(3, replaceLostMember), w.machines[:memberCount/2]
				pool.unresponsive[pool.machines[0]] = true
				w.loseMachines(lost...)
				w.runUntil(w.now + replaceAfter/2)
				require.Zero(t, pool.proposalCount, "replaceAfter has not passed")
				before := w.waitForFullMembership()
				require.Equal(t, len(lost)+1, pool.proposalCount)
				for _, m := range lost {
					require.False(t, hasMember(before, m.Name))
					m.isLost = false
					m.start()
				}
				w.runUntil(w.now + 3*time.Second)
				require.Equal(t, before.Term, w.waitForFullMembership().Term)
				w.convergeMembers()
			})
		})
	}
}

// The leader keeps its role for a moment after it has lost its quorum.
func TestSpareWaitsForAHealthyMajority(t *testing.T) {
	runScenario(t, 5, func(w *world) {
		leader := w.listLeaders()[0]
		followers := slices.DeleteFunc(w.listMachines(), func(m *machine) bool { return m == leader.machine })
		w.loseMachines(followers[0])
		w.runUntil(w.now + replaceAfter)
		w.loseMachines(followers[1:3]...)
		pool := w.addSpares(1, replaceLostMember)
		w.runUntil(w.now + 3*replaceAfter)
		require.Zero(t, pool.proposalCount)
	})
}

func TestSpareKeepsTheCellSpreadOverZones(t *testing.T) {
	runScenario(t, 3, func(w *world) {
		pool := w.addSpares(4, replaceLostMember)
		for index, zone := range []string{"a", "b", "c", "b", "", "a", "c"} {
			pool.zones[w.machines[index].Name] = zone
		}
		w.loseMachines(w.machines[0])
		require.True(t, hasMember(w.waitForFullMembership(), w.machines[5].Name))
	})
}

func TestSparesWithoutRoomGiveWayToAnother(t *testing.T) {
	for spareCount := 1; spareCount <= 3; spareCount++ {
		w := newRealisticWorld(1, 3)
		w.persistBytes, w.limits.SegmentBytes, w.limits.MinLogBytes, w.limits.MaxLogBytes = 2<<10, 8<<10, 1, 16<<10
		require.NoError(t, w.run(func(w *world) {
			w.runUntil(10 * time.Second) // the log is compacted
			pool := w.addSpares(spareCount, replaceLostMember)
			for _, m := range pool.machines[:max(spareCount-1, 1)] {
				m.lacksRoom = true
			}
			w.loseMachines(w.machines[0])
			if spareCount == 1 {
				w.runUntil(w.now + 10*replaceAfter)
				require.Equal(t, 1, countReplacements(w.listLeaders()[0].replica.GetStatus()), "the only spare keeps trying")
				pool.machines[0].lacksRoom = false
			}
			require.True(t, hasMember(w.waitForFullMembership(), pool.machines[spareCount-1].Name))
			require.Equal(t, spareCount, pool.proposalCount)
		}))
	}
}
