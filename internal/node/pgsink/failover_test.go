package pgsink

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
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

func (d *database) restartAsStandby() {
	var dataDirectory string
	require.NoError(d.t, d.run("SHOW data_directory", &dataDirectory))
	d.crash()
	require.NoError(d.t, os.WriteFile(filepath.Join(dataDirectory, "standby.signal"), nil, 0o644))
	d.start()
}

func TestSecondHostIsUsedOnceTheFirstIsAStandby(t *testing.T) {
	t.Parallel()
	first, second := startDatabase(t), startDatabase(t)
	second.openAuditedTable()
	table, err := openTable(t.Context(), first.url+","+second.directory, "vireo_effects", 1)
	require.NoError(t, err)
	defer table.close()

	first.restartAsStandby()
	testwait.Until(t, "a transaction commits", func() bool {
		_, err := table.loadOffset(t.Context(), position{})
		require.True(t, err == nil || isTransient(err), "loadOffset returned %v, expected a transient error", err)
		return err == nil
	})
	require.Equal(t, 1, second.countRows("vireo_effects_offsets"))
}

func TestRejectedLoginIsTransientWhileAStandbyAccepts(t *testing.T) {
	t.Parallel()
	standby, fenced := startDatabase(t), startDatabase(t)
	require.NoError(t, standby.run("ALTER DATABASE postgres SET default_transaction_read_only = on"))
	require.NoError(t, fenced.run("ALTER ROLE vireo NOLOGIN"))

	_, err := openTable(t.Context(), standby.url+","+fenced.directory, "vireo_effects", 1)
	require.ErrorContains(t, err, "SQLSTATE 28000")
	require.True(t, isTransient(err), "openTable returned %v, expected a transient error", err)

	_, err = openTable(t.Context(), fenced.url, "vireo_effects", 1)
	require.False(t, isTransient(err), "openTable returned %v, expected a permanent error", err)
}

func TestPrimaryIsUsedIfTheURLPrefersAStandby(t *testing.T) {
	t.Parallel()
	table, err := openTable(t.Context(), startDatabase(t).url+"&target_session_attrs=prefer-standby", "vireo_effects", 1)
	require.NoError(t, err)
	table.close()
}

func TestRunningStandbyIsPassedOver(t *testing.T) {
	t.Parallel()
	standby, primary := startDatabase(t), startDatabase(t)
	standby.restartAsStandby()

	t.Run("the URL prefers a standby", func(t *testing.T) {
		table, err := openTable(t.Context(), standby.url+","+primary.directory+"&target_session_attrs=prefer-standby", "vireo_effects", 1)
		require.NoError(t, err)
		table.close()
	})
	t.Run("one name has the addresses of both", func(t *testing.T) {
		config, err := parseDatabaseURL("postgres://vireo@database.invalid:5432/postgres?sslmode=disable")
		require.NoError(t, err)
		servers := map[string]*database{"127.0.0.1:5432": standby, "127.0.0.2:5432": primary}
		config.ConnConfig.LookupFunc = func(context.Context, string) ([]string, error) { return []string{"127.0.0.1", "127.0.0.2"}, nil }
		config.ConnConfig.DialFunc = func(ctx context.Context, _, address string) (net.Conn, error) {
			return new(net.Dialer).DialContext(ctx, "unix", filepath.Join(servers[address].directory, ".s.PGSQL.5432"))
		}
		connection, err := pgx.ConnectConfig(t.Context(), config.ConnConfig)
		require.NoError(t, err)
		defer connection.Close(t.Context())
		_, err = connection.Exec(t.Context(), "CREATE TABLE written ()")
		require.NoError(t, err)
	})
}

// checkDropper discards the first query of checkWritable, like a pooler without a free server connection.
type checkDropper struct {
	io.Writer
	hasDropped *atomic.Bool
}

func (w checkDropper) Write(data []byte) (int, error) {
	if bytes.Contains(data, []byte("transaction_read_only")) && w.hasDropped.CompareAndSwap(false, true) {
		return len(data), nil
	}
	return w.Writer.Write(data)
}

func TestStartWaitsForABusyPooler(t *testing.T) {
	t.Parallel()
	d := startDatabase(t)
	listener, err := net.Listen("unix", filepath.Join(d.directory, ".s.PGSQL.5433"))
	require.NoError(t, err)
	defer listener.Close()
	var hasDropped atomic.Bool
	forwardConnection := func(client net.Conn) {
		defer client.Close()
		if server, err := net.Dial("unix", filepath.Join(d.directory, ".s.PGSQL.5432")); err == nil {
			defer server.Close()
			go func() { _, _ = io.Copy(client, server) }()
			_, _ = io.Copy(checkDropper{server, &hasDropped}, client)
		}
	}
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go forwardConnection(client)
		}
	}()
	table, err := openTable(t.Context(), d.url+"&port=5433", "effects", 1)
	require.NoError(t, err)
	table.close()
	require.True(t, hasDropped.Load())
}
