package pgsink

import (
	"context"
	"fmt"
	"log/slog"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/sys/testwait"
)

// database is a PostgreSQL server that ends with its test.
type database struct {
	t         testing.TB
	directory string
	url       string
	server    *exec.Cmd
}

func startDatabase(t testing.TB) *database {
	d := newDatabase(t)
	d.start()
	return d
}

func newDatabase(t testing.TB) *database {
	clustertest.RequireProgram(t, "psql")
	// The server's user cannot enter t.TempDir, whose path may also be too long for a socket.
	directory, err := os.MkdirTemp("", "vireo-postgres") //nolint:usetesting // see above
	require.NoError(t, err)
	d := &database{t: t, directory: directory, url: "postgres:///postgres?user=vireo&host=" + directory}
	t.Cleanup(func() {
		if d.server != nil && d.server.ProcessState == nil {
			d.crash()
		}
		require.NoError(t, os.RemoveAll(directory))
	})
	return d
}

func (d *database) start() {
	d.server = exec.Command("../../../scripts/run-postgres", d.directory)
	d.server.Stderr = d.t.Output()
	require.NoError(d.t, d.server.Start())
	testwait.Until(d.t, "PostgreSQL accepts connections", func() bool { return d.run("SELECT 1", new(int)) == nil })
}

// crash is an immediate shutdown, after which the server replays its log.
func (d *database) crash() {
	require.NoError(d.t, d.server.Process.Signal(syscall.SIGQUIT))
	require.NoError(d.t, d.server.Wait())
}

// run executes sql and scans the first row, if there are results to fill.
func (d *database) run(sql string, results ...any) error {
	ctx := context.Background()
	connection, err := pgx.Connect(ctx, d.url)
	if err != nil {
		return err
	}
	defer connection.Close(ctx)
	if len(results) == 0 {
		_, err = connection.Exec(ctx, sql)
		return err
	}
	return connection.QueryRow(ctx, sql).Scan(results...)
}

// countRows returns 0 for a table that does not exist yet.
func (d *database) countRows(table string) (rowCount int) {
	_ = d.run("SELECT count(*) FROM "+table, &rowCount)
	return rowCount
}

// auditSQL records every insertion in a table without a key, which would show a
// duplicate that the primary key of the effects table hides behind an error.
const auditSQL = `CREATE TABLE audit (position bigserial, feed_offset bigint, key text, stage text);
	CREATE FUNCTION record_effect() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN INSERT INTO audit (feed_offset, key, stage) VALUES (NEW.feed_offset, NEW.key, NEW.stage); RETURN NULL; END $$;
	CREATE TRIGGER record_effect AFTER INSERT ON vireo_effects FOR EACH ROW EXECUTE FUNCTION record_effect();
	ALTER TABLE vireo_effects DROP CONSTRAINT vireo_effects_pkey`

func (d *database) openAuditedTable() *table {
	table, err := openTable(d.t.Context(), d.url, "vireo_effects", 4)
	require.NoError(d.t, err)
	d.t.Cleanup(table.close)
	require.NoError(d.t, d.run(auditSQL))
	return table
}

// expectOffsets checks that the offsets in [0, end) were each inserted once, in order.
func (d *database) expectOffsets(end int) {
	d.t.Helper()
	var rowCount, misplacedCount int
	require.NoError(d.t, d.run(`SELECT count(*), count(*) FILTER (WHERE feed_offset <> rank - 1)
		FROM (SELECT feed_offset, row_number() OVER (ORDER BY position) AS rank FROM audit) AS ranked`, &rowCount, &misplacedCount))
	if rowCount != end || misplacedCount > 0 {
		d.t.Fatalf("%d effects were inserted, %d of them out of order; expected %d", rowCount, misplacedCount, end)
	}
}

func makeEffects(start, end uint64) (effects []*pb.Effect) {
	for offset := start; offset < end; offset++ {
		effects = append(effects, &pb.Effect{Offset: offset, RequestId: &pb.RequestID{}, Key: "'); DROP TABLE audit; --\t\\N", Data: []byte{0, 0xff}})
	}
	return effects
}

func TestTable(t *testing.T) {
	t.Parallel()
	d := startDatabase(t)
	table := d.openAuditedTable()
	appendRange := func(start, end uint64) (uint64, error) {
		return table.appendEffects(t.Context(), position{offset: start}, makeEffects(start, end))
	}
	_, err := table.loadOffset(t.Context(), position{})
	require.NoError(t, err)

	t.Run("overlapping writers insert each effect once", func(t *testing.T) {
		var writers sync.WaitGroup
		for _, pageSize := range []uint64{3, 4, 5, 6} {
			writers.Go(func() {
				for start := uint64(0); start < 120; start += pageSize {
					if _, err := appendRange(start, start+pageSize); err != nil {
						t.Error(err)
					}
				}
			})
		}
		writers.Wait()
		d.expectOffsets(120)
	})
	t.Run("a page after a gap is not stored", func(t *testing.T) {
		if offset, err := appendRange(121, 130); offset != 120 || err != nil {
			t.Fatalf("appendEffects = %d, %v; expected offset 120", offset, err)
		}
		d.expectOffsets(120)
	})
	t.Run("a rejected effect rolls back the page and its offset", func(t *testing.T) {
		require.NoError(t, d.run("ALTER TABLE audit ADD CHECK (feed_offset <> 125)"))
		if _, err := appendRange(120, 130); err == nil || isTransient(err) {
			t.Fatalf("appendEffects returned %v, expected a permanent error", err)
		}
		if offset, err := table.loadOffset(t.Context(), position{}); offset != 120 || err != nil {
			t.Fatalf("loadOffset = %d, %v; expected 120", offset, err)
		}
		d.expectOffsets(120)
	})
	t.Run("another cluster has its own offset", func(t *testing.T) {
		if offset, err := table.loadOffset(t.Context(), position{clusterID: "other"}); offset != 0 || err != nil {
			t.Fatalf("loadOffset = %d, %v; expected 0", offset, err)
		}
	})
	t.Run("keys and data arrive unchanged", func(t *testing.T) {
		var key string
		var data []byte
		require.NoError(t, d.run("SELECT key, data FROM vireo_effects LIMIT 1", &key, &data))
		if expected := makeEffects(0, 1)[0]; key != expected.Key || string(data) != string(expected.Data) {
			t.Fatalf("key %q and data %x, expected %v", key, data, expected)
		}
	})
}

func TestBadOptionsFailAtOnceWithoutThePassword(t *testing.T) {
	for _, test := range []struct{ url, table, expected string }{
		{"postgres://user:secret@/db?host=" + t.TempDir(), "effects", "prepare table effects"},
		{"postgres://user:secret@host:port/db", "effects", "cannot parse"},
		{"postgres:///db", `effects"; DROP TABLE users`, "table name"},
	} {
		_, err := openTable(t.Context(), test.url, test.table, 1)
		if err == nil || !strings.Contains(err.Error(), test.expected) || strings.Contains(err.Error(), "secret") {
			t.Errorf("openTable(%q, %q) returned %v, expected %q", test.url, test.table, err, test.expected)
		}
	}
}

func TestRemoteDatabaseIsReachedInPlaintextOnlyOnRequest(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for url, expected := range map[string]bool{
		"postgres://db.example/search":                 false,
		"postgres://db.example/search?sslmode=allow":   false,
		"postgres://a.example,b.example/search":        false,
		"postgres://db.example/search?sslmode=disable": true,
		"postgres://localhost/search":                  true,
		"postgres:///search?host=/run/postgresql":      true,
	} {
		config, err := parseDatabaseURL(url)
		require.NoError(t, err)
		isPlaintext := func(attempt *pgconn.FallbackConfig) bool { return attempt.TLSConfig == nil }
		if actual := config.ConnConfig.TLSConfig == nil || slices.ContainsFunc(config.ConnConfig.Fallbacks, isPlaintext); actual != expected {
			t.Errorf("%s: plaintext is allowed = %t, expected %t", url, actual, expected)
		}
	}
}

func TestRemoteDatabaseIsUnverifiedOnlyOnRequest(t *testing.T) {
	t.Setenv("PGSSLMODE", "")
	for url, expected := range map[string]bool{
		"postgres://db.example/search":                 false,
		"postgres://db.example/search?sslmode=allow":   false,
		"postgres://db.example/search?sslmode=require": true,
		"postgres://localhost/search":                  true,
	} {
		config, err := parseDatabaseURL(url)
		require.NoError(t, err)
		require.Equal(t, expected, config.ConnConfig.TLSConfig.InsecureSkipVerify, url)
		require.Equal(t, config.ConnConfig.Host, config.ConnConfig.TLSConfig.ServerName, url)
	}
}

func TestDatabaseSettings(t *testing.T) {
	t.Parallel()
	d := startDatabase(t)
	t.Run("an encoding that cannot hold every key is refused", func(t *testing.T) {
		require.NoError(t, d.run("CREATE DATABASE latin ENCODING 'LATIN1' TEMPLATE template0"))
		_, err := openTable(t.Context(), d.url+"&dbname=latin", "effects", 1)
		require.ErrorContains(t, err, "LATIN1")
	})
	t.Run("a database that is closed for maintenance is awaited", func(t *testing.T) {
		require.NoError(t, d.run("CREATE ROLE sink LOGIN"))
		require.NoError(t, d.run("CREATE DATABASE closed"))
		for _, sql := range []string{"REVOKE CONNECT ON DATABASE closed FROM PUBLIC", "ALTER DATABASE closed ALLOW_CONNECTIONS false"} {
			require.NoError(t, d.run(sql))
			_, err := openTable(t.Context(), d.url+"&dbname=closed&user=sink", "effects", 1)
			require.True(t, err != nil && isTransient(err), "openTable returned %v, expected a transient error", err)
		}
	})
	t.Run("a connection to a read-only server is replaced", func(t *testing.T) {
		table, err := openTable(t.Context(), d.url, "effects", 1)
		require.NoError(t, err)
		defer table.close()
		_, err = table.pool.Exec(t.Context(), "SET default_transaction_read_only = on")
		require.NoError(t, err)
		_, err = table.loadOffset(t.Context(), position{})
		require.True(t, err != nil && isTransient(err), "loadOffset returned %v, expected a transient error", err)
		_, err = table.loadOffset(t.Context(), position{})
		require.NoError(t, err)
	})
}

func TestPageThatExceedsTheStatementTimeoutIsStoredInParts(t *testing.T) {
	t.Parallel()
	d := startDatabase(t)
	copier := cellCopier{table: d.openAuditedTable(), logger: slog.New(slog.DiscardHandler), rowLimit: 1000}
	// The trigger stands for one that takes 3 s for each row.
	require.NoError(t, d.run(`CREATE FUNCTION time_out() RETURNS trigger LANGUAGE plpgsql AS
		$$ BEGIN IF (SELECT count(*) FROM added) > 20 THEN RAISE query_canceled; END IF; RETURN NULL; END $$;
		CREATE TRIGGER time_out AFTER INSERT ON vireo_effects REFERENCING NEW TABLE AS added EXECUTE FUNCTION time_out()`))
	ctx, cancel := context.WithTimeout(t.Context(), 30*time.Second)
	defer cancel()
	require.NoError(t, copier.loadOffset(ctx))
	for copier.position.offset < 40 {
		require.NoError(t, copier.updateOffset(ctx, func() (uint64, error) { return copier.appendEffects(ctx, makeEffects(copier.position.offset, 40)) }))
	}
	d.expectOffsets(40)
}

func TestRowLimitSettlesNearTheTargetTime(t *testing.T) {
	for _, cost := range []struct{ commit, row time.Duration }{{time.Millisecond, 5 * time.Millisecond}, {3 * time.Second, time.Millisecond}, {0, 2 * time.Second}} {
		var limit rowLimit
		var duration time.Duration
		for range 30 {
			duration = cost.commit + time.Duration(limit.get())*cost.row
			require.Less(t, duration, 2*targetTransactionTime)
			limit.update(limit.get(), duration)
		}
		require.Greater(t, duration, targetTransactionTime*3/4, "costs %+v", cost)
	}
}

func TestTableWorksBehindPgBouncerInTransactionMode(t *testing.T) {
	t.Parallel()
	clustertest.RequireProgram(t, "pgbouncer")
	d := startDatabase(t)
	direct := d.openAuditedTable()
	path := filepath.Join(d.directory, "pgbouncer.ini")
	require.NoError(t, os.WriteFile(path, fmt.Appendf(nil, `[databases]
postgres = host=%[1]s user=vireo
[pgbouncer]
unix_socket_dir = %[1]s
listen_port = 6432
auth_type = any
pool_mode = transaction
default_pool_size = 1
`, d.directory), 0o644))
	pooler := exec.CommandContext(t.Context(), "pgbouncer", "--quiet", path)
	if os.Geteuid() == 0 {
		pooler.Args = append(pooler.Args, "--user", "nobody")
	}
	require.NoError(t, pooler.Start())
	t.Cleanup(func() { _ = pooler.Wait() }) // the test's context has killed it
	pooled := database{url: d.url + "&port=6432"}
	testwait.Until(t, "PgBouncer accepts connections", func() bool { return pooled.run("SELECT 1") == nil })
	for start := range uint64(3) {
		table, err := openTable(t.Context(), pooled.url, "vireo_effects", 1)
		require.NoError(t, err)
		offset, err := table.loadOffset(t.Context(), position{})
		require.NoError(t, err)
		_, err = table.appendEffects(t.Context(), position{offset: offset}, makeEffects(offset, 10*(start+1)))
		require.NoError(t, err)
		expected, err := direct.readProgress(t.Context(), position{})
		require.NoError(t, err)
		instance, err := table.readProgress(t.Context(), position{})
		require.NoError(t, err)
		require.Equal(t, expected.Id, instance.Id, "the pooler is no further instance")
		table.close()
	}
	d.expectOffsets(30)
}

// loadOffset returns the stored offset in a feed that was never restored.
func (t *table) loadOffset(ctx context.Context, initial position) (uint64, error) {
	next, _, err := t.findUnreadPosition(ctx, initial, &pb.FeedStatus{}, "")
	return next.offset, err
}
