package operations

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

// killAndClearMemory removes what a power loss would: the process and its witness.
func killAndClearMemory(t *testing.T, node *localcluster.Node) {
	descriptors, err := filepath.Glob(fmt.Sprintf("/proc/%d/fd/*", node.PID()))
	require.NoError(t, err)
	for _, descriptor := range descriptors {
		if path, _ := os.Readlink(descriptor); strings.HasSuffix(path, ".witness") {
			require.NoError(t, node.Kill())
			require.NoError(t, os.Remove(path))
			return
		}
	}
	t.Fatalf("%s has no witness", node.Name)
}

func TestBareMajorityServesAfterRestartsAndAfterAPowerLossWithOneCommand(t *testing.T) {
	t.Parallel()
	o := startOperator(t)
	o.submit("before")
	lost, remaining := o.findLogNodes()
	require.NoError(t, lost.Kill())
	for _, node := range remaining {
		require.NoError(t, node.Kill())
		require.NoError(t, node.Start())
	}
	o.submit("after restarts")

	for _, node := range remaining {
		killAndClearMemory(t, node)
	}
	for _, node := range remaining {
		require.NoError(t, node.Start())
	}
	testwait.Until(t, "the status names the command", func() bool {
		output, _ := o.buildCommand("status").CombinedOutput()
		return strings.Count(string(output), "Absent: "+lost.Name+". Start what is absent, or") == len(remaining)
	})
	missing := "\n  " + lost.Name + " at " + lost.Address + ": MISSING"
	o.expectOutput(1, missing, "status")

	for _, node := range o.ListNodes(localcluster.RoleGateway) {
		require.NoError(t, node.Kill())
	}
	gatewayDirectory := o.Layout.GetRoleDirectory(pki.RoleGateway)
	o.expectOutput(0, missing, "member", "status", "--gateway-dir", gatewayDirectory)
	o.expectOutput(1, `expected "gateway"`, "member", "resume", "--gateway-dir", o.Layout.GetRoleDirectory(pki.RoleWorker))
	o.expectOutput(0, "leads cell 0", "member", "resume", "--gateway-dir", gatewayDirectory)
	for _, node := range o.ListNodes(localcluster.RoleGateway) {
		require.NoError(t, node.Start())
	}
	o.submit("after the command")
	o.expectOutput(0, "leads cell 0", "member", "resume")

	require.NoError(t, lost.Start())
	testwait.Until(t, "the absent member votes again", func() bool {
		return o.buildCommand("status", "--safe-to-stop", remaining[0].Name).Run() == nil
	})
}
