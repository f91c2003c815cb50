package pgsink

import (
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"time"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgxpool"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/protocol/pki"
)

const (
	// transactionTimeout ends a transaction on a connection that has gone silent.
	transactionTimeout = 2 * time.Minute
	// defaultConnectTimeout applies to each host of the URL, so that a silent one leaves time for the next.
	defaultConnectTimeout = 10 * time.Second
)

// errNotPrimary marks a server that has accepted the login and may be promoted, whatever the other attempts to connect have returned.
var errNotPrimary = errors.New("the server is not the primary")

// errServerBusy marks a server that has accepted the login, but not answered within connect_timeout.
var errServerBusy = errors.New("the server or its connection pool is busy")

// PostgreSQL truncates names to 63 bytes, and the offsets table adds a suffix.
// Lower case keeps the name usable in SQL without quotes.
var tableNamePattern = regexp.MustCompile(`^([a-z_][a-z0-9_]{0,62}\.)?[a-z_][a-z0-9_]{0,54}$`)

const createEffectsSQL = `CREATE TABLE IF NOT EXISTS %s (
	cluster_id  text    NOT NULL,
	cell        integer NOT NULL,
	feed_offset bigint  NOT NULL,
	request_id  text    NOT NULL,
	stream      text    NOT NULL,
	key         text    NOT NULL,
	stage       text    NOT NULL,
	data        bytea   NOT NULL,
	part_index  integer,
	PRIMARY KEY (cluster_id, cell, feed_offset))`

const createOffsetsSQL = `CREATE TABLE IF NOT EXISTS %s (
	cluster_id  text    NOT NULL,
	cell        integer NOT NULL,
	next_offset bigint  NOT NULL,
	PRIMARY KEY (cluster_id, cell))`

// hasPartIndexSQL is false for a table that an earlier release has created. The sink's role may not be allowed to alter it.
const hasPartIndexSQL = `SELECT EXISTS (SELECT FROM pg_attribute WHERE attrelid = to_regclass($1) AND attname = 'part_index')`

const whereCellSQL = ` WHERE cluster_id = $1 AND cell = $2`

// destinationSQL identifies a table by its server's system identifier, which a standby shares and a pooler
// passes on. The address in the URL changes with both.
const destinationSQL = `SELECT format('%s.%s.%s#%s', current_database(), relnamespace::regnamespace, relname, system_identifier)
	FROM pg_class, pg_control_system() WHERE oid = to_regclass($1)`

// beginSQL makes the commit durable, since the cluster may delete what it
// covers, and makes the server release the locks of a sink that has stalled.
const beginSQL = `BEGIN ISOLATION LEVEL READ COMMITTED;
	SET LOCAL idle_in_transaction_session_timeout = '10s';
	SET LOCAL statement_timeout = '60s';
	SELECT set_config('synchronous_commit', 'on', true) WHERE current_setting('synchronous_commit') = 'off'`

// position is an offset in the feed of one cell.
type position struct {
	clusterID string
	cell      uint32
	historyID uint64
	offset    uint64
}

func (p position) withOffset(offset uint64) position {
	p.offset = offset
	return p
}

// table is the effects table and the table of its offsets. The offsets belong to
// the table, not to a sink's name, so two names cannot fill it twice.
type table struct {
	pool             *pgxpool.Pool
	effects, offsets pgx.Identifier
	// offsets has each cell's offset in its first history, and history those in the later ones. Only earlier releases write skipped.
	history, skipped pgx.Identifier
	// destination identifies the table in the cluster.
	destination string
	// isNew means that offsets had no row when the table was opened.
	isNew bool
}

func openTable(ctx context.Context, databaseURL, name string, maxConnectionCount int) (*table, error) {
	if !tableNamePattern.MatchString(name) {
		return nil, fmt.Errorf("table name %q must be TABLE or SCHEMA.TABLE, where TABLE has at most 55 lower-case letters, digits or '_'", name)
	}
	config, err := parseDatabaseURL(databaseURL)
	if err != nil {
		return nil, err
	}
	config.MaxConns = int32(maxConnectionCount)
	pool, err := pgxpool.NewWithConfig(ctx, config)
	if err != nil {
		return nil, err
	}
	t := &table{pool: pool, effects: strings.Split(name, "."), offsets: strings.Split(name+"_offsets", ".")}
	t.history, t.skipped = strings.Split(name+"_history", "."), strings.Split(name+"_skipped", ".")
	retryDeadline := time.Now().Add(transactionTimeout)
	err = t.runTransaction(ctx, t.prepareTables)
	for errors.Is(err, errServerBusy) && time.Now().Before(retryDeadline) {
		err = t.runTransaction(ctx, t.prepareTables)
	}
	if err != nil {
		pool.Close()
		if _, isUnverified := errors.AsType[*tls.CertificateVerificationError](err); isUnverified {
			return nil, fmt.Errorf("%w; add sslrootcert=FILE to the URL, or sslmode=require to skip the verification", err)
		}
		return nil, fmt.Errorf("prepare table %s: %w", name, err)
	}
	return t, nil
}

// parseDatabaseURL turns sslmode=prefer, the default, and sslmode=allow into
// verify-full for remote hosts. Both would send the password and every effect
// to whoever answers, which takes an explicit sslmode=require or disable.
func parseDatabaseURL(databaseURL string) (*pgxpool.Config, error) {
	config, err := pgxpool.ParseConfig(databaseURL)
	if err != nil {
		return nil, err
	}
	// A named prepared statement would outlive its transaction, and a pooler such as
	// PgBouncer gives the next transaction another server connection.
	config.ConnConfig.DefaultQueryExecMode = pgx.QueryExecModeExec
	first := &config.ConnConfig.Config
	first.ConnectTimeout = cmp.Or(first.ConnectTimeout, defaultConnectTimeout)
	config.PingTimeout = first.ConnectTimeout
	first.RuntimeParams["client_encoding"] = "UTF8" // pgx sends UTF-8, but does not say so
	attempts := append([]*pgconn.FallbackConfig{{Host: first.Host, Port: first.Port, TLSConfig: first.TLSConfig}}, first.Fallbacks...)
	hasTLS := slices.ContainsFunc(attempts, func(attempt *pgconn.FallbackConfig) bool { return attempt.TLSConfig != nil })
	if hasTLS && slices.ContainsFunc(attempts, isRemotePlaintext) {
		attempts = slices.DeleteFunc(attempts, isRemotePlaintext)
		for _, attempt := range attempts {
			if isRemote(attempt) {
				attempt.TLSConfig.InsecureSkipVerify, attempt.TLSConfig.ServerName = false, attempt.Host
			}
		}
	}
	first.Host, first.Port, first.TLSConfig, first.Fallbacks = attempts[0].Host, attempts[0].Port, attempts[0].TLSConfig, attempts[1:]
	first.ValidateConnect = checkWritable // replaces target_session_attrs, since no other server is of use
	return config, nil
}

// checkWritable makes pgx try the next host or address after a standby. It asks inside a transaction,
// because a pooler may send a single read-only statement to a standby, and transactions to the primary.
func checkWritable(ctx context.Context, connection *pgconn.PgConn) error {
	results, err := connection.Exec(ctx, "BEGIN; SHOW transaction_read_only; COMMIT").ReadAll()
	if pgconn.Timeout(err) {
		err = errServerBusy // pgx replaces any error that wraps a timeout
	}
	if err != nil {
		return fmt.Errorf("%w: %w", errNotPrimary, err)
	}
	if string(results[1].Rows[0][0]) == "on" {
		return fmt.Errorf("%w: %w", errNotPrimary, pgconn.ErrReadOnlyConnection)
	}
	return nil
}

func isRemote(attempt *pgconn.FallbackConfig) bool {
	network, _ := pgconn.NetworkAddress(attempt.Host, attempt.Port)
	return network == "tcp" && !pki.IsLoopbackHost(attempt.Host)
}

func isRemotePlaintext(attempt *pgconn.FallbackConfig) bool {
	return attempt.TLSConfig == nil && isRemote(attempt)
}

func (t *table) close() {
	t.pool.Close()
}

func (t *table) runTransaction(ctx context.Context, body func(context.Context, pgx.Tx) error) error {
	ctx, cancel := context.WithTimeout(ctx, transactionTimeout)
	defer cancel()
	err := pgx.BeginTxFunc(ctx, t.pool, pgx.TxOptions{BeginQuery: beginSQL}, func(tx pgx.Tx) error { return body(ctx, tx) })
	if err != nil {
		// After a failover, the pool would keep its connections to a read-only server.
		t.pool.Reset()
	}
	return err
}

func (t *table) prepareTables(ctx context.Context, tx pgx.Tx) error {
	// In another encoding, one stream's key could stop the sink for all streams.
	if encoding := tx.Conn().PgConn().ParameterStatus("server_encoding"); encoding != "UTF8" && encoding != "SQL_ASCII" {
		return fmt.Errorf("the database's encoding is %s; expected UTF8, which can hold every key", encoding)
	}
	if err := createTable(ctx, tx, t.effects, createEffectsSQL); err != nil {
		return err
	}
	if err := createTable(ctx, tx, t.offsets, createOffsetsSQL); err != nil {
		return err
	}
	if err := tx.QueryRow(ctx, `SELECT NOT EXISTS (SELECT FROM `+t.offsets.Sanitize()+`)`).Scan(&t.isNew); err != nil {
		return err
	}
	return tx.QueryRow(ctx, destinationSQL, t.effects.Sanitize()).Scan(&t.destination)
}

// createTable does not rely on IF NOT EXISTS alone, which fails when two sessions race and needs the CREATE
// privilege even if the table exists. It is still needed: hasTable may answer from a cache that the lock does not refresh.
func createTable(ctx context.Context, tx pgx.Tx, name pgx.Identifier, createSQL string) error {
	if _, err := tx.Exec(ctx, `SELECT pg_advisory_xact_lock(hashtext('vireo sink'))`); err != nil {
		return err
	}
	exists, err := hasTable(ctx, tx, name)
	if err == nil && !exists {
		_, err = tx.Exec(ctx, fmt.Sprintf(createSQL, name.Sanitize()))
	}
	if err != nil {
		return fmt.Errorf("create table %s: %w", name.Sanitize(), err)
	}
	return nil
}

func hasTable(ctx context.Context, tx pgx.Tx, name pgx.Identifier) (exists bool, err error) {
	err = tx.QueryRow(ctx, `SELECT to_regclass($1) IS NOT NULL`, name.Sanitize()).Scan(&exists)
	return exists, err
}

// initializeOffsets stores, in one transaction, those of positions whose cell has no stored offset.
func (t *table) initializeOffsets(ctx context.Context, positions []position) error {
	return t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		for _, initial := range positions {
			if err := t.insertMissingOffset(ctx, tx, initial); err != nil {
				return err
			}
		}
		return nil
	})
}

func (t *table) insertMissingOffset(ctx context.Context, tx pgx.Tx, initial position) error {
	_, err := tx.Exec(ctx, `INSERT INTO `+t.offsets.Sanitize()+` (cluster_id, cell, next_offset) VALUES ($1, $2, $3)
		ON CONFLICT (cluster_id, cell) DO NOTHING`, initial.clusterID, initial.cell, initial.offset)
	return err
}

// appendEffects stores those of effects, which start at from, that the table does
// not have yet. It returns the stored offset, and stores nothing if that is before
// from, as it is after the database has lost transactions in a failover.
func (t *table) appendEffects(ctx context.Context, from position, effects []*pb.Effect) (offset uint64, err error) {
	end := from.offset + uint64(len(effects))
	err = t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) error {
		offset, err = t.lockOffset(ctx, tx, from)
		if err != nil || offset < from.offset || offset >= end {
			return err
		}
		if err := t.insertEffects(ctx, tx, from, effects[offset-from.offset:]); err != nil {
			return err
		}
		offset = end
		return t.storeOffset(ctx, tx, from.withOffset(end))
	})
	return offset, err
}

// formatOffsetRow returns the table that has the offset of at's history, and the WHERE clause that selects its row by cluster and cell.
func (t *table) formatOffsetRow(at position) (name, whereSQL string) {
	if at.historyID == 0 {
		return t.offsets.Sanitize(), whereCellSQL
	}
	return t.history.Sanitize(), fmt.Sprintf("%s AND history_id = %d", whereCellSQL, at.historyID)
}

// lockOffset returns the stored offset of from's history, which no other transaction changes before tx ends.
func (t *table) lockOffset(ctx context.Context, tx pgx.Tx, from position) (offset uint64, err error) {
	name, whereSQL := t.formatOffsetRow(from)
	err = tx.QueryRow(ctx, `SELECT next_offset FROM `+name+whereSQL+` FOR UPDATE`, from.clusterID, from.cell).Scan(&offset)
	if errors.Is(err, pgx.ErrNoRows) {
		err = fmt.Errorf("the row of cell %d was deleted from %s: %w", from.cell, name, err)
	}
	return offset, err
}

func (t *table) storeOffset(ctx context.Context, tx pgx.Tx, next position) error {
	name, whereSQL := t.formatOffsetRow(next)
	_, err := tx.Exec(ctx, `UPDATE `+name+` SET next_offset = $3`+whereSQL, next.clusterID, next.cell, next.offset)
	return err
}

func (t *table) insertEffects(ctx context.Context, tx pgx.Tx, from position, effects []*pb.Effect) error {
	columns := []string{"cluster_id", "cell", "feed_offset", "request_id", "stream", "key", "stage", "data"}
	if slices.ContainsFunc(effects, func(effect *pb.Effect) bool { return effect.PartIndex != nil }) {
		var hasColumn bool
		err := tx.QueryRow(ctx, hasPartIndexSQL, t.effects.Sanitize()).Scan(&hasColumn)
		if err != nil {
			return err
		}
		if hasColumn {
			columns = append(columns, "part_index")
		}
	}
	_, err := tx.CopyFrom(ctx, t.effects, columns, pgx.CopyFromSlice(len(effects), func(index int) ([]any, error) {
		effect := effects[index]
		values := []any{from.clusterID, int32(from.cell), int64(effect.Offset), effect.RequestId.Format(), effect.Stream, effect.Key, effect.Stage, effect.Data, effect.PartIndex}
		return values[:len(columns)], nil
	}))
	return err
}

// isTransient reports whether repeating the failed transaction can succeed
// without a change to the tables or the role.
func isTransient(err error) bool {
	serverError, isServerError := errors.AsType[*pgconn.PgError](err)
	if !isServerError || errors.Is(err, errNotPrimary) {
		return !errors.Is(err, pgx.ErrNoRows) && !errors.Is(err, errForeignRows)
	}
	// During maintenance, a database can have ALLOW_CONNECTIONS false (55000), or its CONNECT privilege revoked (42501).
	if _, isConnectError := errors.AsType[*pgconn.ConnectError](err); isConnectError && (serverError.Code == "55000" || serverError.Code == "42501") {
		return true
	}
	// The SQLSTATE classes for connections, transaction state, rollbacks, resources,
	// locks, shutdowns and I/O.
	return slices.ContainsFunc([]string{"08", "25", "40", "53", "55P03", "57", "58"}, func(prefix string) bool {
		return strings.HasPrefix(serverError.Code, prefix)
	})
}
