// Package stubcell presents the worker side of a cell without a log or a
// scheduler, so that its caller decides every message that a worker receives.
// `vireo profile` times Go stages through it, and the worker's tests script it.
package stubcell

import (
	"context"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/transport"
	"example.com/vireo/internal/protocol/wire"
)

// Cell listens on one loopback port per member.
type Cell struct {
	// ClusterID is random, so that idempotency keys never recur.
	ClusterID string
	members   []*transport.Mux
}

// Start fills workerDirectory with the credentials and addresses that a worker
// needs to connect.
func Start(workerDirectory string, memberCount int, logger *slog.Logger) (*Cell, error) {
	authority, err := pki.NewAuthority()
	if err != nil {
		return nil, err
	}
	logCredentials, logError := authority.Issue(pki.RoleLog)
	workerCredentials, workerError := authority.Issue(pki.RoleWorker)
	if err := errors.Join(logError, workerError); err != nil {
		return nil, err
	}
	cell := &Cell{ClusterID: rand.Text()}
	members := make([]config.Member, memberCount)
	for index := range members {
		mux, err := transport.Listen("127.0.0.1:0", logCredentials, logger)
		if err != nil {
			cell.Close()
			return nil, err
		}
		cell.members = append(cell.members, mux)
		members[index] = config.Member{Name: fmt.Sprint("stub-", index), Address: mux.Addr().String()}
	}
	topology, err := json.Marshal(config.Topology{ClusterID: cell.ClusterID, Cells: []config.Cell{{Members: members}}})
	if err := errors.Join(err,
		os.WriteFile(filepath.Join(workerDirectory, config.TopologyFileName), topology, 0o600),
		os.WriteFile(filepath.Join(workerDirectory, config.CredentialsFileName), workerCredentials.EncodePEM(), 0o600),
	); err != nil {
		cell.Close()
		return nil, err
	}
	return cell, nil
}

// GetAddress returns the address of one member.
func (cell *Cell) GetAddress(memberIndex int) string {
	return cell.members[memberIndex].Addr().String()
}

// AcceptWorker waits for a worker's hello at one member, which stops listening
// if ctx ends first.
func (cell *Cell) AcceptWorker(ctx context.Context, memberIndex int) (*transport.Link, *wire.WorkerHello, error) {
	listener := cell.members[memberIndex].Listener(transport.ChannelWorker)
	defer context.AfterFunc(ctx, func() { _ = listener.Close() })()
	connection, err := listener.Accept()
	if err != nil {
		return nil, nil, errors.Join(ctx.Err(), err)
	}
	link := transport.NewLink(connection)
	var message wire.FromWorker
	if err := link.Receive(&message); err != nil {
		return nil, nil, err
	}
	return link, message.Hello, nil
}

// ClaimWorker waits until the worker has joined on link, as its join number epoch.
func ClaimWorker(link *transport.Link, epoch uint64) error {
	var message wire.FromWorker
	err := errors.Join(link.Write(&wire.ToWorker{Claim: &wire.Claim{}}), link.Receive(&message))
	if err == nil && message.Join.GetEpoch() != epoch {
		return fmt.Errorf("the worker joined with epoch %d, expected %d", message.Join.GetEpoch(), epoch)
	}
	return err
}

// Close stops listening. Accepted links stay open.
func (cell *Cell) Close() {
	for _, mux := range cell.members {
		_ = mux.Close()
	}
}
