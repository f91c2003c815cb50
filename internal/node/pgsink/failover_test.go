package pgsink

import (
	"context"
	"fmt"
	"net"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/sys/testwait"
)

func TestIdleSinkCopiesAgainWhatTheDatabaseLost(t *testing.T) {
	t.Parallel()
	const requestCount = 3
	s := startSystem(t, time.Hour)
	s.startSinkProcess()
	for range requestCount {
		s.submitRequest()
	}
	waitForAllRows := func() {
		testwait.Until(t, "every effect is stored", func() bool { return s.database.countRows("audit") == effectsPerRequest*requestCount })
		s.database.expectOffsets(effectsPerRequest * requestCount)
	}
	waitForAllRows()
	for keptCount, rollbackSQL := range []string{"DELETE FROM vireo_effects_offsets", "UPDATE vireo_effects_offsets SET next_offset = 1"} {
		require.NoError(t, s.database.run(fmt.Sprintf(
			"%s; DELETE FROM vireo_effects WHERE feed_offset >= %[2]d; DELETE FROM audit WHERE feed_offset >= %[2]d", rollbackSQL, keptCount)))
		waitForAllRows()
	}
}

func TestSecondHostIsUsedWhileTheFirstIsSilent(t *testing.T) {
	t.Parallel()
	d := startDatabase(t)
	silentListener, err := net.Listen("unix", filepath.Join(d.directory, ".s.PGSQL.5433"))
	require.NoError(t, err)
	defer silentListener.Close()
	ctx, cancel := context.WithTimeout(t.Context(), transactionTimeout/2)
	defer cancel()
	table, err := openTable(ctx, d.url+","+d.directory+"&port=5433,5432", "effects", 1)
	require.NoError(t, err)
	table.close()
}
