package localcluster

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/google/renameio/v2"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/pki"
)

const (
	stateFileName      = "local.json"
	previousRunTimeout = 10 * time.Second
)

// localState is what one Start leaves for the next.
type localState struct {
	// Chain is Options.Chain as last applied. A Start with the same one leaves
	// the live chain alone, and so keeps changes made by `vireo config apply`.
	Chain *pb.Chain `json:"chain"`
	// Addresses keeps URLs and commands valid across restarts, by listener name.
	Addresses map[string]string `json:"addresses"`
}

func (cluster *Cluster) lockDirectory(context.Context) (err error) {
	if err := os.MkdirAll(cluster.GetPath("logs"), 0o700); err != nil {
		return err
	}
	if cluster.lock, err = os.Open(cluster.options.DataDirectory); err != nil {
		return err
	}
	if err := syscall.Flock(int(cluster.lock.Fd()), syscall.LOCK_EX|syscall.LOCK_NB); err != nil {
		return fmt.Errorf("%s is in use by a running cluster: %w", cluster.options.DataDirectory, err)
	}
	// A manifest left by a killed cluster must not announce this one early.
	return os.RemoveAll(cluster.GetPath(ManifestFileName))
}

func (cluster *Cluster) openData(ctx context.Context) error {
	_, err := os.Stat(string(cluster.Layout))
	if errors.Is(err, fs.ErrNotExist) {
		err = cluster.createData()
	} else if err == nil {
		err = cluster.reopenData()
	}
	if err != nil {
		return err
	}
	node, err := config.LoadNode(cluster.Layout.GetRoleDirectory(pki.RoleLog))
	if err != nil {
		return err
	}
	cluster.topology, cluster.roots = node.Topology, node.Credentials.Roots
	if existing, requested := len(node.Cells), len(cluster.options.Replicas); existing != requested {
		return fmt.Errorf("%s holds a cluster with a cell count of %d, not %d; the count decides which cell stores each key and cannot change",
			cluster.options.DataDirectory, existing, requested)
	}
	cluster.waitForPreviousRun(ctx)
	if cluster.Token, err = cluster.Layout.ReadToken(provision.ClientTokenName); err != nil {
		return err
	}
	cluster.AdminToken, err = cluster.Layout.ReadToken(provision.AdminTokenName)
	return err
}

// waitForPreviousRun gives the nodes of a cluster that was just killed time to
// release their ports. One that stays in use is reported or replaced later.
func (cluster *Cluster) waitForPreviousRun(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, previousRunTimeout)
	defer cancel()
	addresses := slices.Collect(maps.Values(cluster.state.Addresses))
	for _, cell := range cluster.topology.Cells {
		addresses = append(addresses, cell.ListAddresses()...)
	}
	for _, address := range addresses {
		_ = cluster.poll(ctx, func(context.Context) error { return cluster.ports.hold(address) })
	}
}

func (cluster *Cluster) createData() error {
	options := provision.Options{Chain: cluster.options.Chain, Cells: make([]config.Cell, len(cluster.options.Replicas))}
	for cellIndex := range options.Cells {
		for index := range membersPerCell {
			address, err := cluster.ports.ReserveAny()
			if err != nil {
				return err
			}
			member := config.Member{Name: fmt.Sprintf("log-%d-%d", cellIndex, index+1), Address: address}
			options.Cells[cellIndex].Members = append(options.Cells[cellIndex].Members, member)
		}
	}
	options.GatewayHosts = slices.Clone(cluster.options.GatewayHosts)
	if host, _, _ := net.SplitHostPort(cluster.options.ListenAddress); host != "" {
		options.GatewayHosts = append(options.GatewayHosts, host)
	}
	cluster.state = localState{Chain: cluster.options.Chain, Addresses: map[string]string{}}
	if err := cluster.saveState(); err != nil {
		return err
	}
	return provision.Create(cluster.Layout, options)
}

func (cluster *Cluster) reopenData() error {
	path := cluster.GetPath(stateFileName)
	content, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	cluster.state.Addresses = map[string]string{}
	if err := json.Unmarshal(content, &cluster.state); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	next := proto.CloneOf(cluster.state.Chain)
	if err = control.ApplyFile(cluster.options.Chain)(next); err == nil {
		err = config.ValidateChainChange(cluster.state.Chain, next)
	}
	if err != nil {
		return fmt.Errorf("%s holds a cluster with another chain: %w", cluster.options.DataDirectory, err)
	}
	return nil
}

func (cluster *Cluster) saveState() error {
	return writeJSON(cluster.GetPath(stateFileName), cluster.state)
}

func writeJSON(path string, value any) error {
	content, err := json.MarshalIndent(value, "", "  ")
	if err != nil {
		return err
	}
	return renameio.WriteFile(path, append(content, '\n'), 0o600)
}

// ReserveStableAddress returns the address that the listener called name had in
// the previous run if it is free, and otherwise a new one. Calls must not overlap.
func (cluster *Cluster) ReserveStableAddress(name string) (address string, err error) {
	if address = cluster.state.Addresses[name]; address == "" || cluster.ports.hold(address) != nil {
		address, err = cluster.ports.ReserveAny()
	}
	cluster.state.Addresses[name] = address
	return address, err
}

func (cluster *Cluster) applyChangedChain(ctx context.Context) error {
	if !proto.Equal(cluster.state.Chain, cluster.options.Chain) {
		result, err := control.UpdateChain(ctx, cluster.Admin, false, control.ApplyFile(cluster.options.Chain))
		if err != nil {
			return fmt.Errorf("apply the changed chain: %w", err)
		}
		cluster.options.Logger.Info("applied the changed chain", "changes", config.ListChainChanges(result.Before, result.After))
		cluster.state.Chain = cluster.options.Chain
	}
	return cluster.saveState()
}
