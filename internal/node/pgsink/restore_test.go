package pgsink

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/sys/testwait"
)

func (s *system) takeBackup() (directory string) {
	directory = filepath.Join(s.t.TempDir(), "backup")
	require.NoError(s.t, backup.Take(s.t.Context(), pb.NewBackupsClient(s.admin.Conn()), backup.TakeOptions{
		Directory: directory, CellCount: 1, MaxBytesPerSecond: 1 << 30, OnCell: func(int, backup.CellCopy) {},
	}))
	return directory
}

// restoreBackup replaces the cluster.
func (s *system) restoreBackup(directory string) { s.restoreBackupAt(directory, time.Now()) }

func (s *system) restoreBackupAt(directory string, restoredAt time.Time) {
	s.cluster.Stop()
	options := clustertest.NewSimulationOptions(s.t, []byte(testWorkload), 1)
	options.DataDirectory = s.t.TempDir()
	var ports localcluster.PortSet
	cells, err := ports.ReserveCells(1)
	require.NoError(s.t, err)
	clustertest.PinAddresses(s.t, cells[0].ListAddresses()...)
	source, err := backup.Open(directory)
	require.NoError(s.t, err)
	restored := provision.Options{Chain: options.Chain, Cells: cells}
	_, err = source.Restore(s.t.Context(), provision.Layout(options.DataDirectory), restored, backup.Parameters{Time: restoredAt})
	ports.ReleaseAll()
	require.NoError(s.t, err)
	s.cluster = clustertest.Start(s.t, options)
	s.admin, s.client = s.dial(s.cluster.AdminToken), s.dial(s.cluster.Token)
}

func (s *system) submitAndCopy(requestCount int) {
	for range requestCount {
		s.submitRequest()
	}
	s.runSinkUntil(int(s.nextKey.Load()))
}

func (s *system) runSinkUntil(storedRequestCount int) {
	sink := s.startSinkProcess()
	testwait.Until(s.t, "the sink has stored every effect", func() bool { return s.database.countRows("audit") == effectsPerRequest*storedRequestCount })
	s.killSinkProcess(sink)
}

// runSinkUntilFailure returns nil if the sink still runs after a minute.
func (s *system) runSinkUntilFailure() error {
	ctx, cancel := context.WithTimeout(s.t.Context(), time.Minute)
	defer cancel()
	return Run(ctx, s.admin, Options{Name: "postgres", DatabaseURL: s.database.url, Table: "vireo_effects", Logger: slog.New(slog.DiscardHandler)})
}

func (d *database) expectDistinctEffects(expectedCount int) {
	var offsetCount, effectCount int
	require.NoError(d.t, d.run(`SELECT count(DISTINCT feed_offset), count(DISTINCT (request_id, stage)) FROM vireo_effects`, &offsetCount, &effectCount))
	require.Equal(d.t, [3]int{expectedCount, expectedCount, expectedCount}, [3]int{offsetCount, effectCount, d.countRows("audit")})
}

func TestSinkThatIsAheadOfARestoredCellStoresEachLaterEffectOnce(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	s.submitAndCopy(2)
	directory := s.takeBackup()
	s.submitAndCopy(2)
	for range 2 {
		s.restoreBackup(directory)
		// The restored cell gets more requests than the original lost, so that without a gap it would pass the sink.
		s.submitAndCopy(3)
	}
	s.database.expectDistinctEffects(20)
}

func TestSinkCopiesANewerBackupAfterAnOlderOneWasRestored(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	s.submitAndCopy(1)
	olderBackup := s.takeBackup()
	s.submitRequest()
	s.submitRequest()
	newerBackup := s.takeBackup()
	s.restoreBackup(olderBackup)
	s.submitRequest()
	s.runSinkUntil(2)
	for range 2 {
		s.restoreBackup(newerBackup)
		s.submitAndCopy(1)
	}
	s.database.expectDistinctEffects(6 * effectsPerRequest)
}

func TestSinkCopiesAClusterThatWasRestoredBeforeAnIdleOne(t *testing.T) {
	t.Parallel()
	for name, restoreInterval := range map[string]time.Duration{"offset after the feed": time.Minute, "offset inside the feed": time.Microsecond} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s, restoredAt := startSystem(t, time.Hour), time.Now()
			s.submitAndCopy(1)
			olderBackup := s.takeBackup()
			s.submitRequest()
			newerBackup := s.takeBackup()
			s.restoreBackupAt(olderBackup, restoredAt)
			sink := s.startSinkProcess()
			testwait.Until(t, "the sink has skipped the gap", func() bool {
				return s.database.countRows(fmt.Sprintf("vireo_effects_offsets WHERE next_offset = %d", restoredAt.UnixMicro())) == 1
			})
			s.killSinkProcess(sink)
			s.restoreBackupAt(newerBackup, restoredAt.Add(-restoreInterval))
			s.submitAndCopy(2)
			s.database.expectDistinctEffects(4 * effectsPerRequest)
		})
	}
}

func TestSinkStopsAtAFeedThatReusesTheOffsetsOfItsRows(t *testing.T) {
	t.Parallel()
	s, restoredAt := startSystem(t, time.Hour), time.Now()
	s.submitAndCopy(1)
	directory := s.takeBackup()
	s.restoreBackupAt(directory, restoredAt)
	s.submitAndCopy(1)
	s.restoreBackupAt(directory, restoredAt.Add(-time.Microsecond))
	s.submitRequest()
	s.submitRequest()
	require.ErrorContains(t, s.runSinkUntilFailure(), fmt.Sprintf("set next_offset to %d", restoredAt.UnixMicro()))

	require.NoError(t, s.database.run(fmt.Sprintf(`UPDATE vireo_effects SET feed_offset = -feed_offset WHERE feed_offset >= %[1]d;
		UPDATE vireo_effects_offsets SET next_offset = %[1]d`, restoredAt.UnixMicro())))
	s.runSinkUntil(4)
	s.database.expectDistinctEffects(4 * effectsPerRequest)
}

func TestSinkContinuesAfterAGapThatAnEarlierReleaseSkipped(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	s.submitAndCopy(1)
	directory := s.takeBackup()
	for range 2 {
		s.restoreBackup(directory)
		s.submitAndCopy(1)
	}
	require.NoError(t, s.database.run(`DELETE FROM vireo_effects_skipped WHERE end_offset = (SELECT max(end_offset) FROM vireo_effects_skipped)`))

	const reverseIDsSQL = `UPDATE vireo_effects SET request_id = reverse(request_id)`
	require.NoError(t, s.database.run(reverseIDsSQL))
	require.ErrorContains(t, s.runSinkUntilFailure(), "another restore", "the last row is not this feed's")
	require.NoError(t, s.database.run(reverseIDsSQL))
	s.submitAndCopy(1)
	s.database.expectDistinctEffects(4 * effectsPerRequest)

	require.NoError(t, s.database.run(`DELETE FROM vireo_effects`))
	s.submitAndCopy(1)
}

func TestSinkContinuesAfterAnotherProcessHasUndoneASkip(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	table, err := openTable(t.Context(), s.database.url, "vireo_effects", 1)
	require.NoError(t, err)
	defer table.close()
	start := position{clusterID: "cluster"}
	_, err = table.loadOffset(t.Context(), start)
	require.NoError(t, err)
	_, err = table.skipOffsets(t.Context(), start, 100)
	require.NoError(t, err)
	// The other process has undone the skip from 100 to 200.
	copier := cellCopier{feed: s.admin.Feed(0), table: table, position: start.withOffset(200), logger: slog.New(slog.DiscardHandler)}
	require.NoError(t, copier.undoForeignSkips(t.Context()))
	require.Equal(t, start, copier.position)
}

func TestCellsSkipTheirFirstGapsConcurrently(t *testing.T) {
	t.Parallel()
	const cellCount = 4
	d := startDatabase(t)
	for round := range 10 {
		table, err := openTable(t.Context(), d.url, fmt.Sprintf("effects_%d", round), cellCount)
		require.NoError(t, err)
		var cells errgroup.Group
		for cell := range uint32(cellCount) {
			from := position{clusterID: "cluster", cell: cell}
			_, err := table.loadOffset(t.Context(), from)
			require.NoError(t, err)
			cells.Go(func() error {
				_, listError := table.listSkippedRanges(t.Context(), from)
				_, skipError := table.skipOffsets(t.Context(), from, 100)
				return errors.Join(listError, skipError)
			})
		}
		require.NoError(t, cells.Wait())
		table.close()
	}
}
