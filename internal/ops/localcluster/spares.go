package localcluster

import (
	"fmt"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
)

// addSpares extends the topology to Options.SpareCount spares. It removes none, since each may be a member by now.
func (cluster *Cluster) addSpares() error {
	topology := &cluster.topology
	if len(topology.Spares) >= cluster.options.SpareCount {
		return nil
	}
	for index := len(topology.Spares); index < cluster.options.SpareCount; index++ {
		address, err := cluster.ports.ReserveAny()
		if err != nil {
			return err
		}
		topology.Spares = append(topology.Spares, config.Member{Name: fmt.Sprintf("spare-%d", index+1), Address: address})
	}
	return cluster.Layout.WriteTopology(*topology)
}

func (cluster *Cluster) describeSpares() (nodes []*Node, err error) {
	for _, spare := range cluster.topology.Spares {
		if err := cluster.ports.hold(spare.Address); err != nil {
			return nil, fmt.Errorf("the address of %s is in use: %w", spare.Name, err)
		}
	}
	if err := cluster.addSpares(); err != nil {
		return nil, err
	}
	for _, spare := range cluster.topology.Spares {
		node := &Node{Name: spare.Name, Role: RoleSpare, Address: spare.Address, DataDirectory: cluster.Layout.GetDataDirectory(spare.Name)}
		if node.MetricsAddress, err = cluster.ReserveStableAddress(node.Name + "/metrics"); err != nil {
			return nil, err
		}
		node.Command = cluster.formatCommand(pki.RoleLog, node.Name, "--data-dir", node.DataDirectory, "--metrics-listen", node.MetricsAddress, "--spare")
		if replaceAfter := cluster.options.ReplaceAfter; replaceAfter != 0 {
			node.Command = append(node.Command, "--replace-after", replaceAfter.String())
		}
		nodes = append(nodes, node)
	}
	return nodes, nil
}
