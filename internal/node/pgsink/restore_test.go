package pgsink

import (
	"context"
	"fmt"
	"log/slog"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/backup"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/ledger"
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
	s.restoreWithParameters(directory, backup.Parameters{Time: restoredAt, HistoryID: ledger.DrawHistoryID()})
}

func (s *system) restoreWithParameters(directory string, parameters backup.Parameters) {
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
	_, err = source.Restore(s.t.Context(), provision.Layout(options.DataDirectory), restored, parameters)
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
				return s.database.run(fmt.Sprintf("SELECT 1 FROM vireo_effects_history WHERE next_offset = %d", restoredAt.UnixMicro()), new(int)) == nil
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
		UPDATE vireo_effects_history SET next_offset = %[1]d`, restoredAt.UnixMicro())))
	s.runSinkUntil(4)
	s.database.expectDistinctEffects(4 * effectsPerRequest)
}

func TestReaderCannotUseTheCursorOfAnotherRestore(t *testing.T) {
	t.Parallel()
	s, restoredAt := startSystem(t, time.Hour), time.Now()
	registered, err := s.admin.Feed(0).RegisterSink(t.Context(), "own")
	require.NoError(t, err)
	s.submitRequest()
	directory := s.takeBackup()
	s.restoreBackupAt(directory, restoredAt)
	s.submitRequest()
	var last *pb.Effect
	for last, err = range s.admin.Feed(0).ReadRange(t.Context(), 0, uint64(restoredAt.UnixMicro())+effectsPerRequest) {
		require.NoError(t, err)
	}
	_, err = s.admin.Feed(0).WithHistory(last.HistoryId).AcknowledgeSink(t.Context(), registered.ClusterId, "own", last.Offset+1)
	require.NoError(t, err)

	// The cluster that was restored first runs last, and grows past the reader's offset.
	s.restoreBackupAt(directory, restoredAt.Add(-time.Microsecond))
	s.submitRequest()
	s.submitRequest()
	for _, historyID := range []uint64{last.HistoryId, 0} {
		feed := s.admin.Feed(0).WithHistory(historyID)
		_, readError := feed.ReadPage(t.Context(), last.Offset+1, 0)
		_, acknowledgeError := feed.AcknowledgeSink(t.Context(), registered.ClusterId, "own", last.Offset+1)
		for _, err := range []error{readError, acknowledgeError} {
			require.NotNil(t, client.FindDivergence(err), "history %d: %v", historyID, err)
			require.Nil(t, feed.FindGap(t.Context(), last.Offset+1, err))
		}
	}
	current, err := s.admin.Feed(0).GetStatus(t.Context())
	require.NoError(t, err)
	require.Zero(t, current.FindSink("own").Offset)

	// A reader that is ahead of the backup, in the original's history, learns where that ends.
	_, err = s.admin.Feed(0).ReadPage(t.Context(), effectsPerRequest+1, 0)
	require.EqualValues(t, effectsPerRequest, client.FindDivergence(err).GetOffset())
	require.Equal(t, current.GetLastHistoryID(), client.FindDivergence(err).GetGap().GetNextHistoryID())
}

// storeOffsetsAsEarlierRelease leaves the single offset and the skipped ranges that release 6f4d295 would have stored.
func (d *database) storeOffsetsAsEarlierRelease() {
	require.NoError(d.t, d.run(`CREATE TABLE vireo_effects_skipped AS SELECT cluster_id, cell, start_offset AS end_offset,
			coalesce(lag(next_offset) OVER (ORDER BY start_offset), (SELECT next_offset FROM vireo_effects_offsets)) AS start_offset FROM vireo_effects_history;
		UPDATE vireo_effects_offsets SET next_offset = (SELECT max(next_offset) FROM vireo_effects_history);
		DROP TABLE vireo_effects_history`))
}

func TestSinkContinuesAtTheOffsetOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	for name, changeSQL := range map[string]string{
		"every skip recorded": `SELECT`,
		"last skip unrecorded": `DELETE FROM vireo_effects_skipped WHERE end_offset = (SELECT max(end_offset) FROM vireo_effects_skipped);
			DELETE FROM vireo_effects`,
		"no skip recorded": `DROP TABLE vireo_effects_skipped`,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := startSystem(t, time.Hour)
			s.submitAndCopy(1)
			directory := s.takeBackup()
			for range 2 {
				s.restoreWithParameters(directory, backup.Parameters{Time: time.Now()})
				s.submitAndCopy(1)
			}
			feed, err := s.admin.Feed(0).GetStatus(t.Context())
			require.NoError(t, err)
			_, err = s.admin.Feed(0).AcknowledgeSink(t.Context(), feed.ClusterId, "postgres", feed.EndOffset)
			require.NoError(t, err)
			s.database.storeOffsetsAsEarlierRelease()
			require.NoError(t, s.database.run(changeSQL))
			s.submitAndCopy(1)
			s.restoreBackup(directory)
			s.submitAndCopy(1)
			var distinctCount int
			require.NoError(t, s.database.run(`SELECT count(DISTINCT feed_offset) FROM audit`, &distinctCount))
			require.Equal(t, 5*effectsPerRequest, distinctCount)
			require.Equal(t, distinctCount, s.database.countRows("audit"), "an effect was inserted twice")
		})
	}
}

func TestUpgradedSinkStopsAtAnotherRestoreOfAnEarlierRelease(t *testing.T) {
	t.Parallel()
	s, restoredAt := startSystem(t, time.Hour), time.Now()
	s.submitAndCopy(1)
	directory := s.takeBackup()
	s.restoreWithParameters(directory, backup.Parameters{Time: restoredAt})
	s.submitAndCopy(1)
	s.database.storeOffsetsAsEarlierRelease()
	for _, distance := range []time.Duration{time.Microsecond, -time.Microsecond} {
		s.restoreWithParameters(directory, backup.Parameters{Time: restoredAt.Add(distance)})
		s.submitRequest()
		s.submitRequest()
		require.ErrorIs(t, s.runSinkUntilFailure(), errForeignRows)
	}
}

func TestUpgradedSinkStopsAtAnotherRestoreAfterAnUnrecordedSkip(t *testing.T) {
	t.Parallel()
	s, restoredAt := startSystem(t, time.Hour), time.Now()
	s.submitAndCopy(1)
	directory := s.takeBackup()
	for _, age := range []time.Duration{time.Second, 0} {
		s.restoreWithParameters(directory, backup.Parameters{Time: restoredAt.Add(-age)})
		s.submitAndCopy(1)
	}
	s.database.storeOffsetsAsEarlierRelease()
	require.NoError(t, s.database.run(`DELETE FROM vireo_effects_skipped WHERE end_offset = (SELECT max(end_offset) FROM vireo_effects_skipped)`))
	s.restoreWithParameters(directory, backup.Parameters{Time: restoredAt.Add(-time.Microsecond)})
	s.submitRequest()
	s.submitRequest()
	require.ErrorIs(t, s.runSinkUntilFailure(), errForeignRows)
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
			cells.Go(func() error {
				feed := &pb.FeedStatus{EndOffset: 100, Gaps: []*pb.FeedGap{{EndOffset: 100, HistoryId: 7}}}
				_, _, err := table.findUnreadPosition(t.Context(), position{clusterID: "cluster", cell: cell}, feed, "")
				return err
			})
		}
		require.NoError(t, cells.Wait())
		table.close()
	}
}
