package pgsink

import (
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/sys/testwait"
)

// startCopy starts a server from a base backup of d.
func (d *database) startCopy(backupOptions ...string) *database {
	copied := newDatabase(d.t)
	backup := exec.Command("pg_basebackup", append(backupOptions, "--dbname", d.url, "--pgdata", filepath.Join(copied.directory, "data"), "--checkpoint=fast", "--no-sync")...)
	output, err := backup.CombinedOutput()
	require.NoError(d.t, err, string(output))
	if os.Geteuid() == 0 {
		require.NoError(d.t, exec.Command("chown", "-R", "nobody", copied.directory).Run())
	}
	copied.start()
	return copied
}

// restartAtNewAddress is an orderly shutdown, after which the same files are served on another socket.
func (d *database) restartAtNewAddress() *database {
	require.NoError(d.t, d.server.Process.Signal(syscall.SIGINT))
	require.NoError(d.t, d.server.Wait())
	moved := newDatabase(d.t)
	require.NoError(d.t, os.Rename(filepath.Join(d.directory, "data"), filepath.Join(moved.directory, "data")))
	moved.start()
	return moved
}

// copyNewEffects submits a request, runs a sink until it has acknowledged the whole feed, and returns the feed's status.
func (s *system) copyNewEffects(target *database) (feed *pb.FeedStatus) {
	s.database = target
	sink := s.startSinkProcess()
	defer s.killSinkProcess(sink)
	s.submitRequest()
	testwait.Until(s.t, "the server has every effect and the sink has acknowledged them", func() bool {
		feed, _ = s.admin.Feed(0).GetStatus(s.t.Context())
		return feed.FindSink("postgres").FindHighestOffset() == feed.GetEndOffset() && target.countRows("audit") == int(feed.GetEndOffset())
	})
	target.expectOffsets(int(feed.EndOffset))
	return feed
}

func TestSinkOfACloneReleasesNoEffectThatTheOriginalLacks(t *testing.T) {
	t.Parallel()
	s := startSystem(t, 2*time.Second)
	original := s.database
	originalOffset := s.copyNewEffects(original).EndOffset
	s.copyNewEffects(original.startCopy())
	time.Sleep(3 * time.Second) // the retention ends
	feed, err := s.admin.Feed(0).GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, originalOffset, feed.StartOffset)

	s.copyNewEffects(original)
}

func TestSinkContinuesAfterAFailoverAndTheOldServerIsReportedUntilItIsUnbound(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	primary := s.database
	standby := primary.startCopy("--write-recovery-conf")
	primary.url += "," + standby.directory
	s.startSinkProcess()
	readSink := func() *pb.Sink {
		feed, _ := s.admin.Feed(0).GetStatus(t.Context())
		return feed.FindSink("postgres")
	}
	s.submitRequest()
	testwait.Until(t, "the primary's effects are acknowledged", func() bool { return readSink().GetOffset() == effectsPerRequest })
	primary.crash()
	require.NoError(t, standby.run("SELECT pg_promote()"))
	s.submitRequest()
	testwait.Until(t, "the standby's effects are acknowledged", func() bool { return readSink().FindHighestOffset() == 2*effectsPerRequest })
	standby.expectOffsets(2 * effectsPerRequest)
	require.EqualValues(t, effectsPerRequest, readSink().Offset)

	cells, err := control.ReadCells(t.Context(), s.admin.Admin(), 1)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, control.WriteStatusText(&text, cells))
	require.Contains(t, text.String(), "The feed keeps 2 records")
	_, command, _ := strings.Cut(text.String(), "run: vireo sink ")
	command, _, _ = strings.Cut(command, "\n")
	require.Error(t, s.newCommand("unbind", "postgres", "--instance", "mistyped").Run())
	require.NoError(t, s.newCommand(strings.Fields(command)...).Run())
	s.submitRequest()
	testwait.Until(t, "the sink has kept running and holds nothing", func() bool { return readSink().GetOffset() == 3*effectsPerRequest })
}

func TestRestartedServerStaysOneInstance(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	s.copyNewEffects(s.database)
	require.Len(t, s.copyNewEffects(s.database.restartAtNewAddress()).Sinks[0].Instances, 1, "after an orderly restart at a new address")
	s.database.crash()
	s.database.start()
	require.Len(t, s.copyNewEffects(s.database).Sinks[0].Instances, 1, "after a crash at the same address")
}

func TestAddedCellKeepsEffectsForEveryInstance(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	expected := s.copyNewEffects(s.database).Sinks[0].Instances[0]
	require.NoError(t, s.cluster.StartNewCell(t.Context()))
	require.NoError(t, s.cluster.ActivateNewCell(t.Context()))
	testwait.Until(t, "the client knows of the added cell", func() bool { return s.admin.CountCells() == 2 })
	added, err := s.admin.Feed(1).GetStatus(t.Context())
	require.NoError(t, err)
	require.Len(t, added.Sinks[0].Instances, 1)
	require.Equal(t, expected.Id, added.Sinks[0].Instances[0].Id)
}

func TestRoleWithoutPrivilegesIdentifiesTheServer(t *testing.T) {
	t.Parallel()
	d := startDatabase(t)
	_, err := d.openAuditedTable().loadOffset(t.Context(), position{})
	require.NoError(t, err)
	require.NoError(t, d.run("CREATE ROLE sink LOGIN; GRANT SELECT ON vireo_effects_offsets TO sink"))
	table, err := openTable(t.Context(), d.url+"&user=sink", "vireo_effects", 1)
	require.NoError(t, err)
	defer table.close()
	progress, err := table.readProgress(t.Context(), position{})
	require.NoError(t, err)
	require.NotEmpty(t, progress.GetId())
}
