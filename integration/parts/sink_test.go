package parts

import (
	"os"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
)

func startPostgres(t *testing.T) (url string) {
	clustertest.RequireProgram(t, "psql")
	directory, err := os.MkdirTemp("", "vireo-postgres") //nolint:usetesting // the server's user cannot enter t.TempDir
	require.NoError(t, err)
	server := exec.Command("../../scripts/run-postgres", directory)
	require.NoError(t, server.Start())
	t.Cleanup(func() {
		require.NoError(t, server.Process.Signal(syscall.SIGQUIT))
		_ = server.Wait() // the signal is its error
		require.NoError(t, os.RemoveAll(directory))
	})
	return "postgres:///postgres?user=vireo&host=" + directory
}

func TestPostgresSinkStoresEachPartOnceWithItsIndex(t *testing.T) {
	t.Parallel()
	url := startPostgres(t)
	waitForResult := func(sql, expected string) {
		testwait.Until(t, sql+" returns "+expected, func() bool {
			output, err := exec.CommandContext(t.Context(), "psql", "-XAtc", sql, url).Output()
			return err == nil && strings.TrimSpace(string(output)) == expected
		})
	}
	c := startCluster(t, "", splitStage, "scan, effect: transactional", joinStage)
	waitForResult("SELECT 1", "1")
	sink := exec.CommandContext(t.Context(), c.GetBinary(), "sink", "postgres", "--database-url", url, "--url", strings.Join(c.ListGatewayURLs(), ","), "--token", c.AdminToken)
	sink.Stderr = t.Output()
	require.NoError(t, sink.Start())
	t.Cleanup(func() { _ = sink.Wait() }) // the test's context has killed it

	c.requireSuccess("first", 3, c.submitMail("first", "3"))
	waitForResult("SELECT stage, part_index FROM vireo_effects ORDER BY 1, 2", "scan|0\nscan|1\nscan|2\nsplit|")
	waitForResult("ALTER TABLE vireo_effects DROP COLUMN part_index", "ALTER TABLE") // as an earlier release has created it
	c.restartLeader(0)
	c.requireSuccess("second", 500, c.submitMail("second", "500"))
	waitForResult("SELECT count(*), count(DISTINCT data) FROM vireo_effects", "505|505")
}
