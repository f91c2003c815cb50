// Package localcluster runs a whole cluster on one machine, each node in its own
// process. It backs `vireo up`; the benchmark adds its simulated stages and its
// faults through Options.
//
// Invariants:
//   - No child outlives the process that called Start, however that one ends.
//   - A node's command never bootstraps, so running it again is always safe.
//   - Every port stays reserved until Stop, also while its node is down.
//
// A data directory holds:
//
//	cluster.json  how to reach the cluster; present only while it is serving
//	cluster/      the output of `vireo init`, with the log nodes' data, unless
//	              the data directory is such an output itself
//	local.json    what a later Start needs to reopen the cluster
//	logs/         each process's standard output and error
package localcluster

import (
	"context"
	"crypto/x509"
	"math"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"syscall"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/protocol/secret"
)

const (
	membersPerCell = 3
	gatewayCount   = 2
	startTimeout   = 2 * time.Minute
	// stopTimeout is how long each role may drain in Stop.
	stopTimeout = 3 * time.Second
)

// Cluster is a running cluster. Its methods are safe for concurrent use, and
// its fields are immutable.
type Cluster struct {
	// URL is the first gateway's.
	URL string
	// Token is valid for every stream, and AdminToken for Admin.
	Token, AdminToken string
	Admin             pb.AdminClient
	Layout            provision.Layout
	// ServiceToken opens the metrics listeners, and HandlerToken the services that
	// stages' commands start. Each Start draws new ones.
	ServiceToken, HandlerToken secret.Token

	options     Options
	lock        *os.File
	ports       PortSet
	state       localState
	topology    config.Topology
	roots       *x509.CertPool
	groups      processGroups
	adminClient *client.Client
	members     pb.MembersClient
	manifest    manifestWriter
	stopOnce    sync.Once
	// deferredGateways start once a changed chain has been applied.
	deferredGateways []*Node

	mutex sync.Mutex
	nodes []*Node
	// replicaCounts holds, by Worker.Stage, the next replica index.
	replicaCounts map[string]int
	exits         []Exit
	exitedCPU     map[Role]time.Duration
}

// Start creates or reopens a cluster, and returns once it is serving with every
// worker joined. ctx limits only the start; call Stop to end the cluster.
func Start(ctx context.Context, options Options) (*Cluster, error) {
	if err := options.normalize(); err != nil {
		return nil, err
	}
	cluster := &Cluster{
		Layout:        findLayout(options.DataDirectory),
		ServiceToken:  secret.Generate(),
		HandlerToken:  secret.Generate(),
		options:       options,
		replicaCounts: map[string]int{},
		exitedCPU:     make(map[Role]time.Duration),
	}
	ctx, cancel := context.WithTimeout(ctx, startTimeout)
	defer cancel()
	for _, step := range []func(context.Context) error{
		cluster.lockDirectory,
		cluster.openData,
		cluster.startPlatform,
		cluster.connectAdmin,
		cluster.registerNewStages,
		cluster.startWorkers,
		cluster.completeCellAddition,
		cluster.waitForStart,
		cluster.applyChangedChain,
		cluster.startDeferredGateways,
		cluster.publishManifest,
	} {
		if err := step(ctx); err != nil {
			cluster.stopOnce.Do(cluster.releaseResources)
			return nil, err
		}
	}
	return cluster, nil
}

// GetBinary returns the path of the vireo that the nodes run.
func (cluster *Cluster) GetBinary() string { return cluster.options.Binary }

// GetPath returns a path in the data directory.
func (cluster *Cluster) GetPath(elements ...string) string {
	return filepath.Join(append([]string{cluster.options.DataDirectory}, elements...)...)
}

// ListNodes returns the processes that have one of roles, or all without roles, in
// the order of their creation.
func (cluster *Cluster) ListNodes(roles ...Role) []*Node {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(cluster.nodes), func(node *Node) bool {
		return len(roles) > 0 && !slices.Contains(roles, node.Role)
	})
}

// ListGatewayURLs returns the URL of each gateway.
func (cluster *Cluster) ListGatewayURLs() []string {
	var urls []string
	for _, node := range cluster.ListNodes(RoleGateway) {
		urls = append(urls, formatGatewayURL(node.Address))
	}
	return urls
}

// Stop drains the nodes from the clients inward, each role for stopTimeout, then kills what remains.
func (cluster *Cluster) Stop() { cluster.stopNodes(stopTimeout) }

// Drain is Stop without a limit for the workers, whose batches end by their stage's timeout. Killing
// one would fail its at_most_once batch.
func (cluster *Cluster) Drain() { cluster.stopNodes(math.MaxInt64) }

func (cluster *Cluster) stopNodes(workerTimeout time.Duration) {
	cluster.stopOnce.Do(func() {
		cluster.closeClients()
		for _, node := range cluster.ListNodes() {
			node.disableRestart()
			_ = node.Resume() // a node that stays paused is killed below
		}
		for _, role := range []Role{RoleGateway, RoleWorker, RoleDispatcher, RoleLog, RoleSpare, RoleService} {
			timeout := stopTimeout
			if role == RoleWorker {
				timeout = workerTimeout
			}
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			var stopping sync.WaitGroup
			for _, node := range cluster.ListNodes(role) {
				// A node that does not drain in time is killed, which loses no data.
				stopping.Go(func() { _ = node.Terminate(ctx) })
			}
			stopping.Wait()
			cancel()
		}
		cluster.releaseResources()
	})
}

func (cluster *Cluster) closeClients() {
	cluster.manifest.remove()
	if cluster.adminClient != nil {
		cluster.adminClient.Close()
		cluster.adminClient = nil
	}
}

// releaseResources also undoes a Start that failed at any step.
func (cluster *Cluster) releaseResources() {
	cluster.closeClients()
	for _, node := range cluster.ListNodes() {
		node.disableRestart()
	}
	cluster.groups.killAll()
	for _, node := range cluster.ListNodes() {
		_ = node.Kill() // waits until the process has been reaped
	}
	cluster.ports.ReleaseAll()
	if cluster.lock != nil {
		// Close alone leaves the lock with a child that another goroutine has forked, until its exec.
		_ = syscall.Flock(int(cluster.lock.Fd()), syscall.LOCK_UN)
		_ = cluster.lock.Close()
	}
}
