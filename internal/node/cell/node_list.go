package cell

import (
	"context"
	"errors"
	"slices"
	"time"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/core/nodelist"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/wire"
	"example.com/vireo/internal/storage/raftlog"
)

// nodeUpdateInterval makes a node missing after 3 s without an answer.
const nodeUpdateInterval = 500 * time.Millisecond

// trackNodes keeps the logged pb.NodeList current, and replaces lost members, until the term ends.
func (l *leader) trackNodes() {
	for err := error(nil); err == nil; err = l.sleep(nodeUpdateInterval) {
		members, gatewayZones := l.node.log.Status().Members, l.node.listZones(pki.RoleGateway)
		l.node.replaceLostMember(members)
		// Waiting keeps a stalled loop from running several updates at once.
		_, _ = call(l.ctx, l, func(finish func(struct{}, error)) { // it fails only when the term ends
			l.updateNodes(members, gatewayZones)
			finish(struct{}{}, nil)
		})
	}
}

func (l *leader) updateNodes(members []raftlog.MemberStatus, gatewayZones map[string]string) {
	var memberNames []string
	for _, member := range members {
		memberNames = append(memberNames, member.Name)
	}
	var observations []nodelist.Observation
	stages := l.core.ListStageStatus()
	for _, host := range l.core.ListServingHosts() {
		observations = append(observations, nodelist.Observation{
			Role: getHostRole(host), Name: host.Name, HasGeneratedName: host.HasGeneratedName, Stages: listHostedStages(stages, host.Name), Zone: host.Zone,
		})
	}
	isServing := func(p *peer) bool { return p.isGateway && !p.isDraining.Load() && int64(l.now) < p.silentAt.Load() }
	for _, gateway := range l.node.peers.selectPeers(isServing) {
		observations = append(observations, nodelist.Observation{Role: nodelist.RoleGateway, Name: gateway.name, HasGeneratedName: gateway.hasGeneratedName, Zone: gatewayZones[gateway.name]})
	}
	for _, worker := range l.core.PollWorkers() {
		if worker.State == pb.NodeStatus_STATE_DRAINED {
			l.nodes.RecordDrain(time.Now().Unix(), nodelist.RoleWorker, worker.Name)
			continue
		}
		observations = append(observations, nodelist.Observation{Role: nodelist.RoleWorker, Name: worker.Name, Stages: worker.Stages, Zone: worker.Zone, Slots: worker.Slots})
	}
	l.nodes.Update(time.Now().Unix(), memberNames, observations)
	var usedStages []string
	for _, stage := range stages {
		if !stage.IsUnused() {
			usedStages = append(usedStages, stage.Name)
		}
	}
	l.nodes.RemoveUnusedWorkers(usedStages)
	l.logNodes()
}

func getHostRole(host *wire.HostHello) string {
	if host.IsDedicated {
		return nodelist.RoleDispatcher
	}
	return nodelist.RoleLog
}

// listHostedStages omits the stages of which the host is only an idle standby.
func listHostedStages(stages []*pb.StageStatus, hostName string) (names []string) {
	isServing := func(shard *pb.ShardStatus) bool {
		return shard.Name == hostName && (shard.IsActive || shard.Workers > 0)
	}
	for _, stage := range stages {
		if !stage.IsUnused() && slices.ContainsFunc(stage.Shards, isServing) {
			names = append(names, stage.Name)
		}
	}
	return names
}

// listNodes omits the workers that are present, unless listsWorkers is set and this is the coordinator.
func (l *leader) listNodes(listsWorkers bool) []*pb.NodeStatus {
	nodes := l.nodes.ListExpected()
	for index, node := range nodes {
		if isPresentWorker(node) && l.core.IsWorkerUnready(node.Name) {
			nodes[index] = proto.CloneOf(node)
			nodes[index].State = pb.NodeStatus_STATE_UNREADY
		}
	}
	if listsWorkers && l.core.IsCoordinator() {
		return nodes
	}
	return slices.DeleteFunc(nodes, isPresentWorker)
}

func isPresentWorker(node *pb.NodeStatus) bool {
	return node.Role == nodelist.RoleWorker && node.State == pb.NodeStatus_STATE_PRESENT
}

func countPresentDispatchers(nodes []*pb.NodeStatus) (count uint32) {
	for _, node := range nodes {
		if node.Role == nodelist.RoleDispatcher && node.State == pb.NodeStatus_STATE_PRESENT {
			count++
		}
	}
	return count
}

func (l *leader) recordDrain(role, name string) {
	l.nodes.RecordDrain(time.Now().Unix(), role, name)
	l.logNodes()
}

func (l *leader) logNodes() {
	if encoded := l.nodes.TakeChange(); encoded != nil {
		l.proposals.open(l.now, len(encoded)).entry.NodeList = encoded
	}
}

// ForgetNode returns once the change has committed.
func (s *adminService) ForgetNode(ctx context.Context, request *pb.ForgetNodeRequest) (*pb.ForgetNodeResponse, error) {
	return callLeader(ctx, s.node, func(l *leader, finish func(*pb.ForgetNodeResponse, error)) {
		switch err := l.nodes.Forget(request.Name); {
		case errors.Is(err, nodelist.ErrUnknownNode):
			finish(nil, status.Errorf(codes.NotFound, "the cell expects no node %q", request.Name))
		case err != nil:
			finish(nil, status.Error(codes.FailedPrecondition, err.Error()))
		default:
			l.logNodes()
			l.awaitCommit(func() { finish(&pb.ForgetNodeResponse{}, nil) })
		}
	})
}
