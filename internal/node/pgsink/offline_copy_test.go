package pgsink

import (
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testxfail"
)

func TestSinkOfAnOfflineCopyReleasesNoEffectThatTheOriginalLacks(t *testing.T) {
	t.Parallel()
	s := startSystem(t, time.Hour)
	original := s.database
	originalOffset := s.copyNewEffects(original).EndOffset
	require.NoError(t, original.server.Process.Signal(syscall.SIGINT))
	require.NoError(t, original.server.Wait())
	copied := newDatabase(t)
	require.NoError(t, exec.Command("cp", "-a", filepath.Join(original.directory, "data"), copied.directory).Run())
	copied.start()
	original.start()
	releasedOffset := s.copyNewEffects(copied).FindSink("postgres").Offset
	testxfail.ExpectFailure(t, "KN1", func(t assert.TestingT) { assert.Equal(t, originalOffset, releasedOffset) })
}
