package operations

import (
	"errors"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

// waitForSpareVoters waits until cell 0 has three members, of which expectedCount are active voters that were spares.
func (o *operator) waitForSpareVoters(expectedCount int) {
	testwait.Until(o.t, "the spares vote", func() bool {
		status, _ := o.Admin.GetStatus(o.t.Context(), &pb.GetStatusRequest{}) // nil during an election
		members := status.GetMembers()
		isOther := func(member *pb.MemberStatus) bool { return !member.IsSpare || !member.Voter || !member.Active }
		return len(members) == 3 && len(slices.DeleteFunc(members, isOther)) == expectedCount
	})
}

func TestMajorityOfSparesIsResumedAndRecovered(t *testing.T) {
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.SpareCount = 2
	o := startOperatorWithOptions(t, options)
	founders, spares := o.ListNodes(localcluster.RoleLog), o.ListNodes(localcluster.RoleSpare)
	gatewayDirectory := o.Layout.GetRoleDirectory(pki.RoleGateway)
	for index, spare := range spares {
		// With a short timeout from the start, a spare could replace a member that a busy machine has delayed.
		require.NoError(t, errors.Join(founders[index].Kill(), spare.Kill()))
		spare.Command = append(spare.Command, "--replace-after", "1s")
		require.NoError(t, spare.Start())
		o.waitForSpareVoters(index + 1)
		o.submit("after the replacement by " + spare.Name)
		testwait.Until(t, "the members' status lists "+spare.Name+" instead of "+founders[index].Name, func() bool {
			output, _ := o.buildCommand("member", "status", "--gateway-dir", gatewayDirectory).CombinedOutput()
			return strings.Contains(string(output), spare.Name+" at ") && !strings.Contains(string(output), founders[index].Name+" at ")
		})
	}
	require.NoError(t, founders[2].Kill())
	o.submit("with a bare majority")

	// After this power loss, none of the members in the topology runs.
	for _, node := range spares {
		killAndClearMemory(t, node)
	}
	for _, node := range spares {
		require.NoError(t, node.Start())
	}
	testwait.Until(t, "the status has both spares", func() bool {
		output, _ := o.buildCommand("member", "status", "--gateway-dir", gatewayDirectory).CombinedOutput()
		return strings.Count(string(output), "Absent: "+founders[2].Name) == len(spares)
	})
	o.expectOutput(0, "leads cell 0", "member", "resume", "--gateway-dir", gatewayDirectory)
	o.submit("after the power loss")

	require.NoError(t, errors.Join(spares[0].Kill(), fault.Wipe(spares[1]), os.RemoveAll(founders[2].DataDirectory)))
	o.expectOutput(0, "only voter", clustertest.ListRecoverArguments(t, o.Cluster, spares[0])...)
	require.NoError(t, errors.Join(spares[0].Start(), spares[1].Start(), founders[2].Start()))
	o.waitForSpareVoters(2)
	o.submit("after the recovery")
}
