package clustertest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
)

const namespaceVariable = "VIREO_TEST_HAS_MOUNT_NAMESPACE"

// RunInMountNamespace runs test in a copy of the test process that may mount file systems.
func RunInMountNamespace(t *testing.T, test func()) {
	if os.Getenv(namespaceVariable) != "" {
		test()
		return
	}
	command := exec.CommandContext(t.Context(), "unshare", "--map-root-user", "--mount", os.Args[0], "-test.v", "-test.run=^"+t.Name()+"$")
	command.Args = append(command.Args, fmt.Sprint("-test.short=", testing.Short()))
	command.Env = append(os.Environ(), namespaceVariable+"=1")
	output, err := command.CombinedOutput()
	t.Logf("%s", output)
	require.NoError(t, err)
}

// MoveToSmallDisks restarts each log node on an empty tmpfs of its own.
func MoveToSmallDisks(tb testing.TB, cluster *localcluster.Cluster, sizeMiB int) {
	ctx, cancel := context.WithTimeout(tb.Context(), 2*time.Minute)
	defer cancel()
	for _, node := range cluster.ListNodes(localcluster.RoleLog) {
		directory := node.DataDirectory
		require.NoError(tb, node.Kill())
		require.NoError(tb, syscall.Mount("none", directory, "tmpfs", 0, fmt.Sprintf("size=%dm,mode=700", sizeMiB)))
		tb.Cleanup(func() { require.NoError(tb, syscall.Unmount(directory, syscall.MNT_DETACH)) })
		require.NoError(tb, node.Start())
		require.NoError(tb, cluster.WaitUntilServing(ctx))
	}
}
