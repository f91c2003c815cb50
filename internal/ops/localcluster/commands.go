package localcluster

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"slices"
	"strconv"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/goruntime"
)

// startPlatform starts every process that is not a worker or its handler.
func (cluster *Cluster) startPlatform(context.Context) error {
	if err := errors.Join(cluster.ServiceToken.Save(cluster.getServiceTokenPath()), cluster.HandlerToken.Save(cluster.getHandlerTokenPath())); err != nil {
		return err
	}
	// Every port is reserved before the first fork, so that no child briefly
	// inherits the socket that probes another's port.
	var nodes []*Node
	describeServices := func() ([]*Node, error) { return cluster.options.Stages.DescribeServices(cluster) }
	for _, describe := range []func() ([]*Node, error){
		cluster.describeLogNodes, cluster.describeSpares, cluster.describeDispatchers, cluster.describeFirstGateways, describeServices,
	} {
		described, err := describe()
		if err != nil {
			return err
		}
		nodes = append(nodes, described...)
	}
	for _, node := range nodes {
		if err := cluster.addNode(node); err != nil {
			return err
		}
	}
	return nil
}

func (cluster *Cluster) getServiceTokenPath() string { return cluster.GetPath("service.token") }
func (cluster *Cluster) getHandlerTokenPath() string {
	return cluster.GetPath(config.HandlerTokenFileName)
}

func (cluster *Cluster) addNode(node *Node) error {
	node.cluster = cluster
	proxyURL := ""
	if format := cluster.options.FormatProxyURL; format != nil {
		proxyURL = format(node.Name)
	}
	// The URL holds a password, and other users can read a process's arguments.
	node.Environment = append(node.Environment, "VIREO_DIAL_PROXY="+proxyURL, goruntime.SharedMachineVariable+"=1")
	if getZone := cluster.options.GetZone; getZone != nil && node.Role != RoleService {
		node.Zone = getZone(node.Name, node.Role)
		node.Environment = append(node.Environment, "VIREO_ZONE="+node.Zone)
	}
	if err := node.Start(); err != nil {
		return err
	}
	cluster.mutex.Lock()
	cluster.nodes = append(cluster.nodes, node)
	cluster.mutex.Unlock()
	cluster.manifest.markChanged()
	return nil
}

// formatCommand returns the command of a node, with the flags that all roles share.
func (cluster *Cluster) formatCommand(role pki.Role, name string, flags ...string) []string {
	command := []string{cluster.options.Binary, string(role), "--cluster-dir", cluster.Layout.GetRoleDirectory(role), "--name", name}
	if role != pki.RoleWorker {
		command = append(command, "--metrics-token-file", cluster.getServiceTokenPath())
	}
	if level := cluster.options.LogLevel; level != slog.LevelInfo {
		command = append(command, "--log-level", level.String())
	}
	return append(command, flags...)
}

func (cluster *Cluster) describeLogNodes() ([]*Node, error) {
	var nodes []*Node
	for cellIndex, cell := range cluster.topology.Cells {
		for _, member := range cell.Members {
			if err := cluster.ports.hold(member.Address); err != nil {
				return nil, fmt.Errorf("the address of %s is in use: %w", member.Name, err)
			}
			nodes = append(nodes, &Node{Name: member.Name, Role: RoleLog, Cell: cellIndex, Address: member.Address})
		}
	}
	for _, node := range nodes {
		if err := cluster.completeLogNode(node); err != nil {
			return nil, err
		}
	}
	return nodes, nil
}

func (cluster *Cluster) completeLogNode(node *Node) (err error) {
	node.DataDirectory, node.Partition = cluster.Layout.GetDataDirectory(node.Name), cluster.topology.Cells[node.Cell].GetPartition()
	node.MetricsAddress, err = cluster.ReserveStableAddress(node.Name + "/metrics")
	node.Command = cluster.formatCommand(pki.RoleLog, node.Name, "--data-dir", node.DataDirectory, "--metrics-listen", node.MetricsAddress)
	return err
}

func (cluster *Cluster) describeDispatchers() (nodes []*Node, err error) {
	// Each partition gets dispatchers in proportion to its cells.
	partitions := config.ListPartitions(cluster.topology.Cells)
	for index := range cluster.options.DispatcherCount {
		node := &Node{Name: fmt.Sprintf("dispatcher-%d", index+1), Role: RoleDispatcher, Partition: partitions[index*len(partitions)/cluster.options.DispatcherCount]}
		if node.Address, err = cluster.ReserveStableAddress(node.Name); err != nil {
			return nil, err
		}
		if node.MetricsAddress, err = cluster.ReserveStableAddress(node.Name + "/metrics"); err != nil {
			return nil, err
		}
		node.Command = cluster.formatCommand(pki.RoleDispatcher, node.Name, "--advertise", node.Address, "--metrics-listen", node.MetricsAddress,
			"--partition", strconv.Itoa(node.Partition))
		nodes = append(nodes, node)
	}
	return nodes, nil
}

func (cluster *Cluster) describeGateways() (nodes []*Node, err error) {
	for index := range max(gatewayCount, cluster.options.MinGatewayCount) {
		node := &Node{Name: fmt.Sprintf("gateway-%d", index+1), Role: RoleGateway}
		if index == 0 && cluster.options.ListenAddress != "" {
			node.Address, err = cluster.resolveListenAddress()
		} else {
			node.Address, err = cluster.ReserveStableAddress(node.Name)
		}
		if err != nil {
			return nil, err
		}
		if node.MetricsAddress, err = cluster.ReserveStableAddress(node.Name + "/metrics"); err != nil {
			return nil, err
		}
		node.Command = cluster.formatCommand(pki.RoleGateway, node.Name, "--listen", node.Address, "--metrics-listen", node.MetricsAddress)
		nodes = append(nodes, node)
	}
	cluster.URL = formatGatewayURL(nodes[0].Address)
	return nodes, nil
}

// resolveListenAddress replaces port 0, which would change on every restart.
func (cluster *Cluster) resolveListenAddress() (string, error) {
	address := cluster.options.ListenAddress
	host, port, err := net.SplitHostPort(address)
	if err != nil {
		return "", fmt.Errorf("listen address: %w", err)
	}
	if port != "0" {
		// Recording it makes the next Start wait for it too.
		cluster.state.Addresses["listen"] = address
		return address, cluster.ports.hold(address)
	}
	if address, err = cluster.ports.ReserveAny(); err != nil {
		return "", err
	}
	return net.JoinHostPort(host, strconv.Itoa(parsePort(address))), nil
}

// parsePort returns the port of an address from PortSet.ReserveAny.
func parsePort(address string) int { return int(netip.MustParseAddrPort(address).Port()) }

// formatGatewayURL mirrors the gateway's rule: only loopback is served without TLS.
func formatGatewayURL(listenAddress string) string {
	host, port, _ := net.SplitHostPort(listenAddress)
	switch {
	case pki.IsLoopbackHost(host):
		return "http://" + listenAddress
	case host == "" || net.ParseIP(host).IsUnspecified():
		return "https://" + net.JoinHostPort("127.0.0.1", port)
	default:
		return "https://" + listenAddress
	}
}

// RemoveNode drains node as Terminate does, and drops it from the cluster.
func (cluster *Cluster) RemoveNode(ctx context.Context, node *Node) error {
	err := node.Terminate(ctx)
	cluster.mutex.Lock()
	cluster.nodes = slices.DeleteFunc(cluster.nodes, func(other *Node) bool { return other == node })
	cluster.mutex.Unlock()
	cluster.manifest.markChanged()
	for _, handler := range node.handlers {
		_ = cluster.RemoveNode(ctx, handler) // a user's program may end by the signal itself
	}
	return err
}
