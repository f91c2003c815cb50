package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"net/netip"
	"os"
	"slices"
	"strconv"

	"example.com/vireo/internal/node/httpstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/protocol/secret"
)

// startPlatform starts every process that is not a worker or its handler.
func (cluster *Cluster) startPlatform(context.Context) (err error) {
	if err := errors.Join(cluster.ServiceToken.Save(cluster.getServiceTokenPath()), cluster.HandlerToken.Save(cluster.getHandlerTokenPath())); err != nil {
		return err
	}
	if cluster.group, err = newProcessGroup(); err != nil {
		return err
	}
	if cluster.options.Partitionable {
		if cluster.relay, err = startRelay(); err != nil {
			return err
		}
	}
	// Every port is reserved before the first fork, so that no child briefly
	// inherits the socket that probes another's port.
	var nodes []*Node
	for _, describe := range []func() ([]*Node, error){cluster.describeLogNodes, cluster.describeGateways, cluster.describeIndexService} {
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

func (cluster *Cluster) getServiceTokenPath() string { return cluster.getPath("service.token") }
func (cluster *Cluster) getHandlerTokenPath() string {
	return cluster.getPath(config.HandlerTokenFileName)
}
func (cluster *Cluster) getIndexTokenPath() string { return cluster.getPath("index.token") }

func (cluster *Cluster) addNode(node *Node) error {
	node.cluster = cluster
	// The URL holds a password, and other users can read a process's arguments.
	node.environment = append(node.environment, "VIREO_DIAL_PROXY="+cluster.relay.formatURL(node.Name))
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
	node.DataDirectory = cluster.Layout.GetDataDirectory(node.Name)
	node.MetricsAddress, err = cluster.reserveStableAddress(node.Name + "/metrics")
	node.Command = cluster.formatCommand(pki.RoleLog, node.Name, "--data-dir", node.DataDirectory, "--metrics-listen", node.MetricsAddress)
	return err
}

func (cluster *Cluster) describeGateways() (nodes []*Node, err error) {
	for index := range gatewayCount {
		node := &Node{Name: fmt.Sprintf("gateway-%d", index+1), Role: RoleGateway}
		if index == 0 && cluster.options.ListenAddress != "" {
			node.Address, err = cluster.resolveListenAddress()
		} else {
			node.Address, err = cluster.reserveStableAddress(node.Name)
		}
		if err != nil {
			return nil, err
		}
		if node.MetricsAddress, err = cluster.reserveStableAddress(node.Name + "/metrics"); err != nil {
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

func (cluster *Cluster) getWorkloadPath() string { return cluster.getPath("workload.json") }

func (cluster *Cluster) describeIndexService() (_ []*Node, err error) {
	if cluster.options.Simulation == nil {
		return nil, nil
	}
	cluster.Index.Token = secret.Generate()
	if err := errors.Join(
		os.WriteFile(cluster.getWorkloadPath(), cluster.options.Simulation.Workload, 0o600),
		cluster.Index.Token.Save(cluster.getIndexTokenPath()),
	); err != nil {
		return nil, err
	}
	const name = "index-service"
	cluster.RecordFile = cluster.getPath("index.records")
	cluster.Index.Address, err = cluster.reserveStableAddress(name)
	command := []string{cluster.options.Binary, name,
		"--listen", cluster.Index.Address, "--token-file", cluster.getIndexTokenPath(), "--record-file", cluster.RecordFile}
	return []*Node{{Name: name, Role: RoleService, Address: cluster.Index.Address, Command: command}}, err
}

func (cluster *Cluster) startWorkers(ctx context.Context) error {
	for cell, pools := range cluster.options.Replicas {
		for pool, counts := range pools {
			for stage, count := range counts {
				for range count {
					if _, err := cluster.AddWorker(cell, pool, stage, ""); err != nil || ctx.Err() != nil {
						return cmp.Or(err, ctx.Err())
					}
				}
			}
		}
	}
	return nil
}

// AddWorker starts one more replica of the stage with index stage. It does not
// wait for the worker to join.
func (cluster *Cluster) AddWorker(cell, pool, stage int, version string) (*Node, error) {
	cluster.mutex.Lock()
	replica := cluster.replicaCounts[stage]
	cluster.replicaCounts[stage]++
	cluster.mutex.Unlock()

	stageName := cluster.options.Chain.GetStages()[stage].GetName()
	node := &Node{Name: fmt.Sprintf("worker-%s-%d", stageName, replica+1), Role: RoleWorker, Cell: cell, Pool: pool, Stage: stageName}
	node.Command = cluster.formatCommand(pki.RoleWorker, node.Name, "--cell", strconv.Itoa(cell), "--stage", stageName, "--pool", strconv.Itoa(pool))
	if version != "" {
		node.Command = append(node.Command, "--version", version)
	}
	if simulation := cluster.options.Simulation; simulation != nil {
		node.Command = append(node.Command, "--workload", cluster.getWorkloadPath(), "--seed", strconv.FormatUint(simulation.Seed, 10),
			"--work", cmp.Or(simulation.Work, "sleep"), "--replica", strconv.Itoa(replica),
			"--index-address", cluster.Index.Address, "--index-token-file", cluster.getIndexTokenPath())
		// The worker chooses its own value; this keeps the runtime of each of a
		// thousand processes from first starting threads for every core.
		node.environment = []string{"GOMAXPROCS=1"}
	} else if err := cluster.attachHandler(node, cluster.options.File.Stages[stage], version); err != nil {
		return nil, err
	}
	return node, cluster.addNode(node)
}

// attachHandler completes the command of a worker for a stage of the user's.
func (cluster *Cluster) attachHandler(node *Node, stage config.Stage, version string) error {
	// The directory is part of the command, so that cluster.json's works anywhere.
	changeDirectory := []string{"/bin/sh", "-c", `cd "$0" && exec "$@"`, cluster.options.File.Directory}
	if stage.HandlerURL == "" {
		node.Command = slices.Concat(changeDirectory, []string{
			"env", "VIREO_CLUSTER_DIR=" + cluster.Layout.GetRoleDirectory(pki.RoleWorker), "VIREO_NAME=" + node.Name,
			"VIREO_CELL=" + strconv.Itoa(node.Cell), "VIREO_STAGE=" + node.Stage, "VIREO_VERSION=" + version,
		}, stage.Command)
		return nil
	}
	handlerURL := stage.HandlerURL
	if len(stage.Command) > 0 {
		command, url, err := cluster.ports.assignStagePort(stage, httpstage.TokenFileVariable+"="+cluster.getHandlerTokenPath())
		if err != nil {
			return err
		}
		handlerURL = url
		node.handler = &Node{Name: node.Name + "-handler", Role: RoleService, Cell: node.Cell, Stage: node.Stage, Command: slices.Concat(changeDirectory, command)}
		node.Command = append(node.Command, "--handler-token-file", cluster.getHandlerTokenPath())
		if err := cluster.addNode(node.handler); err != nil {
			return err
		}
	}
	node.Command = append(node.Command, "--handler-url", handlerURL)
	if stage.Concurrency > 0 {
		node.Command = append(node.Command, "--concurrency", strconv.Itoa(stage.Concurrency))
	}
	return nil
}

// RemoveNode drains node as Terminate does, and drops it from the cluster.
func (cluster *Cluster) RemoveNode(ctx context.Context, node *Node) error {
	err := node.Terminate(ctx)
	cluster.mutex.Lock()
	cluster.nodes = slices.DeleteFunc(cluster.nodes, func(other *Node) bool { return other == node })
	cluster.mutex.Unlock()
	cluster.manifest.markChanged()
	if node.handler != nil {
		_ = cluster.RemoveNode(ctx, node.handler) // a user's program may end by the signal itself
	}
	return err
}
