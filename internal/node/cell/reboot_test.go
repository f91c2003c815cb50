package cell_test

import (
	"bytes"
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/sys/testwait"
	"example.com/vireo/internal/sys/wallclock"
)

func (c *testCell) getClockPath() string {
	return filepath.Join(datadir.GetLedgerDirectory(c.layout.GetDataDirectory(c.name)), "CLOCK")
}

// startWithWallClock starts c on a machine whose synchronized clock is ahead by offset.
func (c *testCell) startWithWallClock(offset time.Duration) {
	c.readWallClock = func() wallclock.Interval {
		now := time.Duration(time.Now().UnixNano()) + offset
		return wallclock.Interval{Earliest: now - time.Millisecond, Latest: now + time.Millisecond}
	}
	c.start()
}

func TestOutageWithARebootOfAllMembersCountsIfAMajorityOfWallClocksShowIt(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	const outage = 1000 * time.Hour
	for name, test := range map[string]struct {
		offsets      []time.Duration
		expectedCode string
	}{
		"a long outage":      {[]time.Duration{outage, outage, outage}, pb.CodeDeadlineExceeded},
		"one clock is ahead": {[]time.Duration{outage, 0, 0}, ""},
	} {
		t.Run(name, func(t *testing.T) {
			members := startMembers(t, 3, "none")
			for _, member := range members {
				member.stop()
				require.NoError(t, os.RemoveAll(member.getClockPath()))
			}
			for _, member := range members {
				member.startWithWallClock(0)
			}
			leader := waitForLeader(members)
			leader.changeStream(func(stream *pb.Stream) { stream.FailLate = true })
			gateway := leader.connectGateway()
			gateway.submit("finished", "")
			waitForDispatcher(members, leader).connectWorker("stage-0").runBatch("finished", "result")
			gateway.submit("k", "")
			for _, member := range members {
				testwait.Until(t, "the clock is saved", func() bool { _, err := os.Stat(member.getClockPath()); return err == nil })
			}
			for _, member := range append(without(members, leader), leader) {
				member.stop()
				saved, err := os.ReadFile(member.getClockPath())
				require.NoError(t, err)
				require.NoError(t, os.WriteFile(member.getClockPath(), bytes.Replace(saved, []byte(`"boot_id":"`), []byte(`"boot_id":"another`), 1), 0o600))
			}
			for index, member := range members {
				member.startWithWallClock(test.offsets[index])
			}
			leader = waitForLeader(members)
			worker := waitForDispatcher(members, leader).connectWorker("stage-0")
			if test.expectedCode == "" {
				worker.runBatch("k", "result")
			}
			gateway = leader.connectGateway()
			testwait.Until(t, "the request has an outcome", func() bool { return gateway.call(modeGet, "k", "").Outcome != nil })
			require.Equal(t, test.expectedCode, gateway.call(modeGet, "k", "").Outcome.Error.GetCode())
			require.NotNil(t, gateway.call(modeGet, "finished", "").Outcome, "the wall clocks expire no outcome")
		})
	}
}

func TestRebootedLeaderCountsTheOutageThatAnotherMemberHasMeasured(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a boot ID")
	}
	members := startMembers(t, 3, "none")
	measuring := without(members, waitForLeader(members))[0]
	rebooted := without(members, measuring)
	measuring.stop() // it lacks the request, and so cannot lead next
	leader := waitForLeader(rebooted)
	leader.changeStream(func(stream *pb.Stream) { stream.FailLate = true })
	leader.connectGateway().submit("k", "")
	without(rebooted, leader)[0].stop()
	leader.stop()

	saved, err := os.ReadFile(leader.getClockPath())
	require.NoError(t, err)
	for _, member := range append([]*testCell{measuring}, rebooted...) {
		var anchor map[string]any
		require.NoError(t, json.Unmarshal(saved, &anchor))
		if member == measuring {
			anchor["machine_time_ns"] = anchor["machine_time_ns"].(float64) - float64(2*deadline)
		} else {
			anchor["boot_id"] = "another"
		}
		content, err := json.Marshal(anchor)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(member.getClockPath(), content, 0o600))
		member.start()
	}
	leader = waitForLeader(members)
	worker := waitForDispatcher(members, leader).connectWorker("stage-0")
	leader.connectGateway().submit("later", "")
	worker.runBatch("later", "result")
	require.Equal(t, pb.CodeDeadlineExceeded, leader.connectGateway().call(modeGet, "k", "").Outcome.Error.GetCode())
}
