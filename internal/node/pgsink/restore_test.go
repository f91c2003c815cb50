package pgsink

import (
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

func TestSinkThatIsAheadOfARestoredCellStoresEachLaterEffectOnce(t *testing.T) {
	t.Parallel()
	if testing.Short() {
		t.Skip("starts a cluster and a database")
	}
	s, options := &system{t: t, database: startDatabase(t)}, clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	s.database.openAuditedTable()
	options.DataDirectory = t.TempDir()
	startCluster := func() {
		s.cluster = clustertest.Start(t, options)
		s.admin, s.client = s.dial(s.cluster.AdminToken), s.dial(s.cluster.Token)
	}
	// The restored cell gets more requests than the original lost, so that without a gap it would pass the sink.
	submitAndCopy := func(requestCount int) {
		for range requestCount {
			s.submitRequest()
		}
		sink := s.startSinkProcess()
		testwait.Until(t, "the sink has stored every effect", func() bool {
			return s.database.countRows("audit") == effectsPerRequest*int(s.nextKey.Load())
		})
		s.killSinkProcess(sink)
	}
	startCluster()
	submitAndCopy(2)
	directory := filepath.Join(t.TempDir(), "backup")
	require.NoError(t, backup.Take(t.Context(), pb.NewBackupsClient(s.admin.Conn()), backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, OnCell: func(int, backup.CellCopy) {},
	}))
	submitAndCopy(2)

	for range 2 {
		s.cluster.Stop()
		node, err := config.LoadNode(s.cluster.Layout.GetRoleDirectory(pki.RoleLog))
		require.NoError(t, err)
		require.NoError(t, os.RemoveAll(string(s.cluster.Layout)))
		source, err := backup.Open(directory)
		require.NoError(t, err)
		restored := provision.Options{Chain: options.Chain, Cells: node.Cells}
		_, err = source.Restore(t.Context(), s.cluster.Layout, restored, backup.Parameters{Time: time.Now()})
		require.NoError(t, err)
		startCluster()
		submitAndCopy(3)
	}
	var offsetCount, effectCount int
	require.NoError(t, s.database.run(`SELECT count(DISTINCT feed_offset), count(DISTINCT (request_id, stage)) FROM vireo_effects`, &offsetCount, &effectCount))
	require.Equal(t, [2]int{20, 20}, [2]int{offsetCount, effectCount})
}
