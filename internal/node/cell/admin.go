package cell

import (
	"cmp"
	"context"
	"errors"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/feature"
)

// adminService serves pb.Admin to gateways, which have checked the admin token.
type adminService struct {
	pb.UnimplementedAdminServer
	node *Node
}

// callLeader is call for gRPC handlers: on a node that does not lead, or ceases
// to, it returns codes.Unavailable.
func callLeader[T any](ctx context.Context, node *Node, start func(l *leader, finish func(T, error))) (result T, err error) {
	err = errNotLeader
	if l := node.leader.Load(); l != nil {
		result, err = call(ctx, l, func(finish func(T, error)) { start(l, finish) })
	}
	if errors.Is(err, errNotLeader) {
		err = status.Error(codes.Unavailable, err.Error())
	}
	return result, err
}

func (s *adminService) GetStatus(ctx context.Context, request *pb.GetStatusRequest) (*pb.CellStatus, error) {
	cellStatus, err := callLeader(ctx, s.node, func(l *leader, finish func(*pb.CellStatus, error)) {
		built := l.buildStatus()
		if request.GetListsWorkers() {
			built.Nodes = l.listNodes(true)
		}
		finish(built, nil)
	})
	if err != nil {
		return nil, err
	}
	cellStatus.Gateways = s.node.peers.listServingGateways()
	cellStatus.SilentGateways = s.node.peers.selectSilentGateways(cellStatus.Gateways, s.node.getTime())
	cellStatus.LaggingSinkInstances = s.node.listLaggingInstances()
	s.node.addMemberStatuses(cellStatus)
	return cellStatus, nil
}

func (l *leader) buildStatus() *pb.CellStatus {
	cellStatus := &pb.CellStatus{
		Cell: uint32(l.node.identity.Cell), CellCount: uint32(l.node.identity.countCells(l.chain)), Term: l.term, Leader: l.node.name,
		ChainVersion: l.chain.Version, Policy: l.chain.Policy, UptimeUs: (l.now - l.startedAt).Microseconds(),
		UnfinishedRequests: uint64(l.core.CountUnfinishedRequests()), UnfinishedBytes: uint64(l.core.CountUnfinishedBytes()),
		Stages: l.core.ListStageStatus(), FeatureLevel: l.chain.FeatureLevel, HoldsMovedKeys: l.holdsMovedKeys(),
		Partition: uint32(l.node.identity.getPartition()), Machines: l.core.ListMachines(),
	}
	waitingCount, _ := l.core.CountWaiting()
	cellStatus.UnfinishedRequests += uint64(waitingCount)
	cellStatus.CommitDelay, cellStatus.RoundTrips = l.core.DescribeDelays()
	cellStatus.Nodes, cellStatus.SlowNodes, cellStatus.Quotas = l.listNodes(false), l.core.ListSlowNodes(), l.core.ListQuotas()
	cellStatus.IsChainInEffect = l.core.IsChainInEffect(l.now)
	cellStatus.Dispatchers = countPresentDispatchers(cellStatus.Nodes)
	for index, stream := range l.streamStatus {
		cellStatus.Streams = append(cellStatus.Streams, &pb.StreamStatus{
			Name: stream.Name, Accepted: stream.Accepted, OnTime: stream.OnTime, Late: stream.Late, Failed: stream.Failed, Refused: stream.Refused,
			Backlog: l.core.DescribeBacklog(l.now, index), Limit: l.core.DescribeStreamLimit(index),
		})
	}
	return cellStatus
}

// GetChain needs a quorum, because its caller may copy the result to other cells.
func (s *adminService) GetChain(ctx context.Context, _ *pb.GetChainRequest) (*pb.Chain, error) {
	if err := s.node.confirmLeadership(ctx); err != nil {
		return nil, err
	}
	return callLeader(ctx, s.node, func(l *leader, finish func(*pb.Chain, error)) { finish(l.chain, nil) })
}

func (s *adminService) ApplyChain(ctx context.Context, request *pb.ApplyChainRequest) (*pb.Chain, error) {
	next := request.GetChain()
	if err := config.ValidateChain(next); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	if _, err := s.node.parsePolicy(next.Policy); err != nil {
		return nil, status.Error(codes.InvalidArgument, err.Error())
	}
	current, err := s.GetChain(ctx, nil)
	if err != nil {
		return nil, err
	}
	callerLevel := cmp.Or(request.FeatureLevel, feature.RetentionIncreases)
	if !request.IsCopy {
		err = protectHolds(current, next, callerLevel)
	} else if current.PartialChange != nil || next.PartialChange != nil { // an earlier release would copy the chain without merging it
		err = feature.CheckSupport("the cells' revocations and holds may differ, and this command", callerLevel, feature.HoldsAndRetries)
	}
	if err != nil {
		return nil, status.Error(codes.FailedPrecondition, err.Error())
	}
	next.FeatureLevel = feature.ComputeLevel(current, next)
	wasConfirmed := request.IsCopy && s.node.identity.Cell < s.node.identity.countCells(next) // a cell that is being added had no dry run
	if err := s.node.checkFeatureLevel(ctx, next.FeatureLevel, wasConfirmed); err != nil {
		return nil, status.Errorf(codes.FailedPrecondition, "cell %d cannot apply the new settings: %v", s.node.identity.Cell, err)
	}
	if !request.IsCopy {
		if err := s.node.inspectNewCell(ctx, current, next); err != nil {
			return nil, status.Error(codes.FailedPrecondition, err.Error())
		}
		if err := s.node.prepareAddedStore(ctx, next, request.DryRun); err != nil {
			return nil, status.Errorf(codes.FailedPrecondition, "object_store.url: log node %q cannot use it: %v", s.node.name, err)
		}
	}
	return callLeader(ctx, s.node, func(l *leader, finish func(*pb.Chain, error)) {
		if err := l.checkChainChange(current, request); err != nil || request.DryRun {
			finish(next, err)
			return
		}
		l.proposeChain(next, func() { finish(next, nil) })
	})
}

// protectHolds refuses to end a hold for a caller that may have dropped it unknowingly, and restores the versions that it has dropped.
func protectHolds(current, next *pb.Chain, callerLevel uint32) error {
	endsHold := false
	for id, stage := range current.Stages[:min(len(current.Stages), len(next.Stages))] {
		endsHold = endsHold || stage.Held && !next.Stages[id].Held
		next.Stages[id].HoldVersion = max(next.Stages[id].HoldVersion, stage.HoldVersion)
	}
	for id, stream := range current.Streams[:min(len(current.Streams), len(next.Streams))] {
		endsHold = endsHold || len(next.Streams[id].Holds) < len(stream.Holds)
	}
	if !endsHold {
		return nil
	}
	return feature.CheckSupport("the change would end a hold, and this command", callerLevel, feature.HoldsAndRetries)
}

func (l *leader) checkChainChange(current *pb.Chain, request *pb.ApplyChainRequest) error {
	next := request.Chain
	if l.isChainChanging || current.Version != l.chain.Version || !request.Follows(current) {
		return status.Errorf(codes.Aborted, "chain version %d does not follow the latest version; read the chain again", next.Version)
	}
	if err := config.ValidateChainChange(l.chain, next); err != nil {
		return status.Error(codes.InvalidArgument, err.Error())
	}
	if request.IsCopy {
		return nil
	}
	// The operator may have counted a cell whose addition had not begun or ended, so its steps must pass.
	continuesAddition := len(next.AddedCells) > len(current.AddedCells) || next.CountActiveAddedCells() > current.CountActiveAddedCells()
	if !continuesAddition && l.getPossibleFence().CellCount > l.node.identity.countCells(next) {
		return status.Error(codes.Unavailable, l.describeLostFence()) // the added cell's chain would replace next
	}
	if err := l.core.CheckReservations(next); err != nil {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	// The other cells copy what cell 0 has accepted, which a worker that exits in between must not prevent.
	if err := l.core.CheckWorkers(next); err != nil && l.node.identity.Cell == 0 {
		return status.Error(codes.FailedPrecondition, err.Error())
	}
	return nil
}

func (l *leader) proposeChain(next *pb.Chain, onCommit func()) {
	l.isChainChanging = true
	entry := l.awaitCommit(func() {
		l.isChainChanging = false
		l.setChain(next)
		l.core.SetCells(l.node.identity.describePartition(next))
		l.core.UpdateChain(next)
		l.node.peers.announceChain(l.term, next)
		l.node.logger.Info("the chain changed", "version", next.Version)
		onCommit()
	})
	entry.Chain, entry.SkippedVersionCount = next, next.Version-l.chain.Version-1
}
