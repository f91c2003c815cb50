package pgsink

import (
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"github.com/jackc/pgx/v5"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// instanceSQL identifies a server by the time at which its statistics began. PostgreSQL keeps those only across an orderly
// shutdown: a base backup, a standby and a snapshot of a running server all start anew. So does the server itself after a
// crash, and is then recognized by its address. The query needs no privilege, and a pooler does not change its result.
const instanceSQL = `SELECT to_hex((extract(epoch FROM coalesce(stats_reset, pg_postmaster_start_time())) * 1000000)::bigint),
	concat(host(inet_server_addr()) || ':', current_setting('port')), (extract(epoch FROM pg_postmaster_start_time()) * 1000000)::bigint
	FROM pg_stat_archiver`

// acknowledge reads the offset again together with its server, because the pool may have moved to another since the last insert.
func (c *cellCopier) acknowledge(ctx context.Context) error {
	if time.Since(c.checkedAt) < acknowledgeInterval {
		return nil
	}
	var progress *pb.SinkInstance
	err := c.retryOperation(ctx, func() (err error) {
		progress, err = c.table.readProgress(ctx, c.position)
		return err
	})
	c.checkedAt = time.Now()
	if progress == nil || proto.Equal(progress, c.acknowledged) {
		return err
	}
	source := c.feed.WithHistory(c.position.historyID).WithInstance(progress)
	feed, err := source.AcknowledgeSink(ctx, c.position.clusterID, c.name, progress.Offset)
	if status.Code(err) == codes.OutOfRange {
		return c.handleRejectedPosition(ctx, err)
	}
	if count := len(feed.FindSink(c.name).GetInstances()); count > 1 && progress.Id != c.acknowledged.GetId() {
		c.logger.Warn(`the cell also keeps effects for other servers of this sink; "vireo status" shows how to release them`,
			"instance", progress.Id, "instance_count", count)
	}
	c.acknowledged = progress
	return err
}

// readProgress returns a server with its stored offset, up to that of limit. It returns nil if the server has lost that row.
func (t *table) readProgress(ctx context.Context, limit position) (*pb.SinkInstance, error) {
	var progress *pb.SinkInstance
	err := t.runTransaction(ctx, func(ctx context.Context, tx pgx.Tx) (err error) {
		progress, err = readInstance(ctx, tx)
		if err != nil {
			return err
		}
		name, whereSQL := t.formatOffsetRow(limit)
		return tx.QueryRow(ctx, `SELECT next_offset FROM `+name+whereSQL, limit.clusterID, limit.cell).Scan(&progress.Offset)
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return nil, nil
	} else if err != nil {
		return nil, err
	}
	progress.Offset = min(progress.Offset, limit.offset)
	return progress, nil
}

// readInstance returns the server that tx runs on.
func readInstance(ctx context.Context, tx pgx.Tx) (*pb.SinkInstance, error) {
	instance := &pb.SinkInstance{}
	var serverAddress string
	if err := tx.QueryRow(ctx, instanceSQL).Scan(&instance.Id, &serverAddress, &instance.StartedUnixUs); err != nil {
		return nil, fmt.Errorf("identify the server: %w", err)
	}
	peerAddress, err := describePeer(tx.Conn().PgConn().Conn().RemoteAddr())
	// Behind a pooler or a NAT, either address alone can be that of several servers.
	instance.Address = fmt.Sprintf("%s via %s", serverAddress, peerAddress)
	return instance, err
}

// describePeer adds this machine's name to an address that every machine has.
func describePeer(address net.Addr) (string, error) {
	if tcp, isTCP := address.(*net.TCPAddr); isTCP && !tcp.IP.IsLoopback() {
		return address.String(), nil
	}
	hostname, err := os.Hostname()
	return fmt.Sprintf("%s on %s", address, hostname), err
}
