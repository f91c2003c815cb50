package cell_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/storage/datadir"
)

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

	getPath := func(c *testCell) string {
		return filepath.Join(datadir.GetLedgerDirectory(c.layout.GetDataDirectory(c.name)), "CLOCK")
	}
	saved, err := os.ReadFile(getPath(leader))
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
		require.NoError(t, os.WriteFile(getPath(member), content, 0o600))
		member.start()
	}
	leader = waitForLeader(members)
	worker := waitForDispatcher(members, leader).connectWorker("stage-0")
	leader.connectGateway().submit("later", "")
	worker.runBatch("later", "result")
	require.Equal(t, pb.CodeDeadlineExceeded, leader.connectGateway().call(modeGet, "k", "").Outcome.Error.GetCode())
}
