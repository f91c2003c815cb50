package localcluster

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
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
	"example.com/vireo/internal/storage/objectstore"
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

// findLayout lets a data directory be the output of `vireo restore` itself.
func findLayout(dataDirectory string) provision.Layout {
	if layout := provision.Layout(dataDirectory); layout.Exists() {
		return layout
	}
	return provision.Layout(filepath.Join(dataDirectory, "cluster"))
}

// createLocalStore makes the directory by whose presence the nodes find the local object store. A restore makes
// its own, except in earlier releases. Their store is beside the directory, where it stays so that a rollback finds every object.
func createLocalStore(dataDirectory string) error {
	if provision.Layout(dataDirectory).Exists() {
		return nil
	}
	return os.MkdirAll(filepath.Join(dataDirectory, objectstore.LocalDirectoryName), 0o700)
}

func (cluster *Cluster) lockDirectory(context.Context) (err error) {
	if err := os.MkdirAll(cluster.GetPath("logs"), 0o700); err != nil {
		return err
	}
	if err := createLocalStore(cluster.options.DataDirectory); err != nil {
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
	open := cluster.createData
	if cluster.Layout.Exists() {
		open = cluster.reopenData
	}
	if err := open(); err != nil {
		return err
	}
	node, err := config.LoadNode(cluster.Layout.GetRoleDirectory(pki.RoleLog))
	if err != nil {
		return err
	}
	cluster.topology, cluster.roots = node.Topology, node.Credentials.Roots
	if requested := cluster.options.CellCount; requested < node.CountOriginalCells() || requested > len(node.Cells) {
		return fmt.Errorf("%s holds a cluster with a cell count of %d, not %d; only \"vireo cell add\" changes it, while the cluster runs",
			cluster.options.DataDirectory, len(node.Cells), requested)
	}
	if requested := cluster.options.PartitionCount; requested != 0 && (requested < config.CountPartitions(node.Cells[:node.CountOriginalCells()]) || requested > config.CountPartitions(node.Cells)) {
		return fmt.Errorf("%s holds a cluster with a partition count of %d, not %d; \"vireo cell add --partition\" adds one, while the cluster runs",
			cluster.options.DataDirectory, config.CountPartitions(node.Cells), requested)
	}
	if err := checkLocal(node.Cells); err != nil {
		return fmt.Errorf("%s holds a cluster for separate machines: %w", cluster.Layout, err)
	}
	cluster.waitForPreviousRun(ctx)
	if cluster.Token, err = cluster.Layout.ReadToken(provision.ClientTokenName); err != nil {
		return err
	}
	cluster.AdminToken, err = cluster.Layout.ReadToken(provision.AdminTokenName)
	return err
}

func checkLocal(cells []config.Cell) error {
	for _, cell := range cells {
		for _, member := range cell.Members {
			if host, _, _ := net.SplitHostPort(member.Address); !pki.IsLoopbackHost(host) {
				return fmt.Errorf("log node %s has the address %s, expected a loopback address", member.Name, member.Address)
			}
		}
	}
	return nil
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
	addresses = append(addresses, config.Cell{Members: cluster.topology.Spares}.ListAddresses()...)
	for _, address := range addresses {
		_ = cluster.poll(ctx, func(context.Context) error { return cluster.ports.hold(address) })
	}
}

func (cluster *Cluster) getInitialChain() *pb.Chain {
	return cmp.Or(cluster.options.InitialChain, cluster.options.Chain)
}

func (cluster *Cluster) createData() error {
	cells, err := cluster.ports.ReserveCells(cluster.options.CellCount)
	if err != nil {
		return err
	}
	cells, err = config.DivideCells(cells, cluster.options.PartitionCount, cluster.options.countSlots())
	if err != nil {
		return err
	}
	options := provision.Options{Chain: cluster.getInitialChain(), Cells: cells, GatewayHosts: slices.Clone(cluster.options.GatewayHosts)}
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
	cluster.state.Addresses = map[string]string{}
	content, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return nil // the first Start after `vireo restore`
	} else if err != nil {
		return err
	}
	if err := json.Unmarshal(content, &cluster.state); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	if _, err := control.PreviewFile(cluster.state.Chain, cluster.options.Chain); err != nil {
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

// registerNewStages lets the workers of the stages that a changed chain adds join.
func (cluster *Cluster) registerNewStages(ctx context.Context) error {
	if proto.Equal(cluster.state.Chain, cluster.options.Chain) {
		return nil
	}
	// Every log node has to confirm a new feature level.
	for _, cell := range cluster.topology.Cells {
		if err := cluster.pollDuringStart(ctx, func(ctx context.Context) error { return CheckListening(ctx, cell) }); err != nil {
			return err
		}
	}
	if _, err := control.UpdateChain(ctx, cluster.Admin, false, control.RegisterStages(cluster.options.Chain)); err != nil {
		return fmt.Errorf("apply the changed chain: %w", err)
	}
	return nil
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
