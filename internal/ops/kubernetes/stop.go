package kubernetes

import (
	"context"
	"fmt"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/protocol/transport"
)

const (
	safetyPollInterval = 500 * time.Millisecond
	safetyCallTimeout  = 3 * time.Second
	// leaderlessTimeout outlasts an election. A cell that has no leader for
	// longer is not serving, so stopping a member takes nothing from it.
	leaderlessTimeout = 10 * time.Second
)

// WaitUntilSafeToStop returns once the cell of the member called name keeps a quorum
// without it, or has no leader. It asks the members directly, because the gateways may
// be restarting too, so node must hold a gateway's credentials.
func WaitUntilSafeToStop(ctx context.Context, node *config.Node, name string) error {
	_, cell, isFound := node.FindMember(name)
	if !isFound {
		return fmt.Errorf("the cluster has no log node named %q", name)
	}
	request := &pb.CheckSafeToStopRequest{Cell: uint32(cell), Name: name}
	dialer := transport.Dialer{Credentials: node.Credentials, LoadHistoryID: node.NewHistoryLoader()}
	return pollSafety(ctx, func() *pb.StopSafety {
		addresses := node.Cells[cell].ListAddresses()
		answers := make(chan *pb.StopSafety, len(addresses))
		for _, address := range addresses {
			go func() { answers <- askMember(ctx, dialer, address, request) }()
		}
		for range addresses {
			if safety := <-answers; safety != nil {
				return safety
			}
		}
		return nil
	})
}

// pollSafety repeats askLeader, which returns nil if no leader answers.
func pollSafety(ctx context.Context, askLeader func() *pb.StopSafety) error {
	for answeredAt := time.Now(); time.Since(answeredAt) < leaderlessTimeout; {
		if safety := askLeader(); safety.GetSafe() {
			return nil
		} else if safety != nil {
			answeredAt = time.Now()
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(safetyPollInterval):
		}
	}
	return nil
}

// askMember returns nil unless the member at address leads and answers.
func askMember(ctx context.Context, dialer transport.Dialer, address string, request *pb.CheckSafeToStopRequest) *pb.StopSafety {
	connection, err := control.NewLogNodeConn(dialer.RestrictToCell(request.Cell), address)
	if err != nil {
		return nil
	}
	defer connection.Close()
	ctx, cancel := context.WithTimeout(ctx, safetyCallTimeout)
	defer cancel()
	safety, _ := pb.NewMembersClient(connection).CheckSafeToStop(ctx, request)
	return safety
}
