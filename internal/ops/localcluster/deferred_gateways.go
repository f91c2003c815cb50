package localcluster

import (
	"context"

	"google.golang.org/protobuf/proto"

	"example.com/vireo/internal/protocol/pki"
)

// A changed chain can be applied only once its workers have joined. A client that is already retrying must not be
// served under the previous one meanwhile, so Start uses a gateway on a port that no client knows.

// describeFirstGateways returns the gateways that start with the log nodes.
func (cluster *Cluster) describeFirstGateways() ([]*Node, error) {
	gateways, err := cluster.describeGateways()
	if err != nil || proto.Equal(cluster.state.Chain, cluster.options.Chain) {
		return gateways, err
	}
	cluster.deferredGateways = gateways
	node := &Node{Name: "gateway-startup", Role: RoleGateway}
	node.Address, err = cluster.ports.ReserveAny()
	node.Command = cluster.formatCommand(pki.RoleGateway, node.Name, "--listen", node.Address)
	return []*Node{node}, err
}

// startDeferredGateways replaces the temporary gateway, if there is one.
func (cluster *Cluster) startDeferredGateways(ctx context.Context) error {
	if cluster.deferredGateways == nil {
		return nil
	}
	cluster.adminClient.Close()
	// It drains, since the cells would report a killed one as missing.
	if err := cluster.RemoveNode(ctx, cluster.ListNodes(RoleGateway)[0]); err != nil {
		return err
	}
	for _, node := range cluster.deferredGateways {
		if err := cluster.addNode(node); err != nil {
			return err
		}
	}
	if err := cluster.connectAdmin(ctx); err != nil {
		return err
	}
	return cluster.waitForStart(ctx)
}
