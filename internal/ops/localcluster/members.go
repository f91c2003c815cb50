package localcluster

import (
	"context"
	"fmt"
	"slices"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
)

// ReplaceLogNode follows the operator's procedure: it updates the topology,
// starts an empty log node called name, moves old's vote to it and stops old.
// Calls must not overlap.
func (cluster *Cluster) ReplaceLogNode(ctx context.Context, old *Node, name string) (*Node, error) {
	address, err := cluster.ports.ReserveAny()
	if err != nil {
		return nil, err
	}
	node := &Node{Name: name, Role: RoleLog, Cell: old.Cell, Address: address}
	if err := cluster.completeLogNode(node); err != nil {
		return nil, err
	}
	members := cluster.topology.Cells[old.Cell].Members
	members[slices.IndexFunc(members, func(member config.Member) bool { return member.Name == old.Name })] = config.Member{Name: name, Address: address}
	if err := cluster.Layout.WriteTopology(cluster.topology); err != nil {
		return nil, err
	}
	if err := cluster.addNode(node); err != nil {
		return nil, err
	}
	old.disableRestart() // it may exit by itself once it is no member
	request := &pb.ReplaceMemberRequest{Cell: uint32(old.Cell), OldName: old.Name, NewName: name, NewAddress: address}
	if err := control.ReplaceMember(ctx, cluster.members, request, func(string) {}); err != nil {
		return nil, fmt.Errorf("replace %s: %w", old.Name, err)
	}
	return node, cluster.RemoveNode(ctx, old)
}

// RestartGracefully restarts a node as an operator would: it waits until a log
// node or a gateway is safe to stop, drains it, and waits until it serves again.
func (cluster *Cluster) RestartGracefully(ctx context.Context, node *Node) error {
	err := cluster.poll(ctx, func(ctx context.Context) error {
		if node.Role != RoleLog && node.Role != RoleGateway {
			return nil
		}
		cells, err := control.ReadCells(ctx, cluster.Admin, len(cluster.topology.Cells))
		if err != nil {
			return err
		}
		return control.CheckSafeToStop(ctx, cluster.members, cells, node.Name)
	})
	if err != nil {
		return err
	}
	if err := node.Terminate(ctx); err != nil {
		return err
	}
	if err := node.Start(); err != nil {
		return err
	}
	return cluster.WaitUntilServing(ctx)
}
