package localcluster

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strings"
	"time"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/core/admission"
	"example.com/vireo/internal/ops/control"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/ops/timeline"
)

const (
	pollInterval = 20 * time.Millisecond
	// A probe's timeout is short at first, since a paused node may hold the probe, and
	// then doubles, since on a busy machine its several calls may never fit into it.
	minProbeTimeout = time.Second
	maxProbeTimeout = 8 * time.Second
	reportInterval  = 5 * time.Second
	// maxStartupExits applies to a worker of a stage that has had no request.
	maxStartupExits = 3
)

// NewClientConfig returns the SDK configuration that reaches every gateway with token.
func (cluster *Cluster) NewClientConfig(token string) client.Config {
	return client.Config{
		Addresses: cluster.ListGatewayURLs(),
		Token:     token,
		// The certificate always has localhost, but may predate Options.ListenAddress.
		TLS: &tls.Config{RootCAs: cluster.roots, ServerName: "localhost", MinVersion: tls.VersionTLS13},
	}
}

func (cluster *Cluster) connectAdmin(ctx context.Context) error {
	return cluster.pollDuringStart(ctx, func(ctx context.Context) (err error) {
		if cluster.adminClient, err = client.Dial(ctx, cluster.NewClientConfig(cluster.AdminToken)); err == nil {
			cluster.Admin, cluster.members = cluster.adminClient.Admin(), pb.NewMembersClient(cluster.adminClient.Conn())
		}
		return err
	})
}

func (cluster *Cluster) waitForStart(ctx context.Context) error {
	return cluster.pollDuringStart(ctx, cluster.checkServing)
}

// pollDuringStart is poll that gives up as soon as a node cannot stay running.
func (cluster *Cluster) pollDuringStart(ctx context.Context, check func(context.Context) error) error {
	var fatal error
	err := cluster.poll(ctx, func(ctx context.Context) error {
		err := check(ctx)
		if fatal = cluster.findStartFailure(ctx, err); fatal != nil {
			return nil
		}
		return err
	})
	return errors.Join(fatal, err)
}

// findStartFailure returns a cause that no amount of waiting will remove.
func (cluster *Cluster) findStartFailure(ctx context.Context, checkErr error) error {
	if cause, isClientError := errors.AsType[*client.Error](checkErr); isClientError && cause.Code == pb.CodeUnauthenticated {
		return fmt.Errorf("%w; if the admin token was revoked, write its replacement to %s", cause, cluster.Layout.GetTokenPath(provision.AdminTokenName))
	}
	exitCounts := map[*Node]int{}
	for _, exit := range cluster.ListUnexpectedExits() {
		node := exit.Node
		exitCounts[node]++
		isSuspect := node.Role == RoleService && exitCounts[node] == 1 || exitCounts[node] == maxStartupExits
		if node.Stage == "" || cluster.options.NoRestart || isSuspect && !cluster.mayHaveRunRequests(ctx, node) {
			return fmt.Errorf("%s ended during startup (%s); %s ends with:\n%s", node.Name, exit.Status, node.GetLogPath(), node.ReadLogTail(10))
		}
	}
	return nil
}

// mayHaveRunRequests reports whether a document, such as one in reopened data, may have crashed node.
func (cluster *Cluster) mayHaveRunRequests(ctx context.Context, node *Node) bool {
	for cell, cellCount := uint32(0), uint32(1); cell < cellCount; cell++ {
		status, err := cluster.Admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: cell})
		if err != nil || slices.ContainsFunc(status.Streams, func(stream *pb.StreamStatus) bool { return stream.Failed > 0 }) {
			return true
		}
		for _, stage := range status.Stages {
			if (stage.Name == node.Stage || slices.Contains(node.Members, stage.Name)) && stage.UnfinishedRequests+stage.Batches > 0 {
				return true
			}
		}
		cellCount = status.CellCount
	}
	return false
}

// poll returns once check succeeds, or with check's last error when ctx ends.
func (cluster *Cluster) poll(ctx context.Context, check func(context.Context) error) error {
	report := time.NewTicker(reportInterval)
	defer report.Stop()
	for timeout := minProbeTimeout; ; {
		probeContext, cancel := context.WithTimeout(ctx, timeout)
		err := check(probeContext)
		if probeContext.Err() != nil {
			timeout = min(2*timeout, maxProbeTimeout)
		}
		cancel()
		if err == nil {
			return nil
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w while waiting for the cluster: %w", ctx.Err(), err)
		case <-report.C:
			cluster.options.Logger.Info("waiting for the cluster", "cause", err)
		case <-time.After(pollInterval):
		}
	}
}

// WaitUntilServing returns once every gateway is ready, every log node is an
// active voter and every worker has joined. Nodes that Kill or Terminate has
// stopped are not expected.
func (cluster *Cluster) WaitUntilServing(ctx context.Context) error {
	return cluster.poll(ctx, cluster.checkServing)
}

func (cluster *Cluster) listExpectedNodes(role Role) []*Node {
	return slices.DeleteFunc(cluster.ListNodes(role), func(node *Node) bool {
		node.mutex.Lock()
		defer node.mutex.Unlock()
		return !node.isSupervised
	})
}

func (cluster *Cluster) checkServing(ctx context.Context) error {
	cells, err := control.ReadCells(ctx, cluster.Admin, len(cluster.topology.Cells))
	if err != nil {
		return err
	}
	for cell, status := range cells {
		// Each cell must see the workers of its own partition.
		otherPartitions := slices.DeleteFunc(slices.Clone(cells), func(other *pb.CellStatus) bool { return other.Partition == status.Partition })
		if err := cluster.checkCell(cell, status, otherPartitions); err != nil {
			return fmt.Errorf("cell %d: %w", cell, err)
		}
	}
	for _, node := range cluster.listExpectedNodes(RoleGateway) {
		if err := cluster.checkGateway(ctx, node); err != nil {
			return fmt.Errorf("%s: %w", node.Name, err)
		}
	}
	// A gateway refuses requests until it has a grant from after every stage got a worker.
	time.Sleep(3 * admission.DemandInterval)
	return nil
}

func (cluster *Cluster) checkCell(cell int, status *pb.CellStatus, otherPartitions []*pb.CellStatus) error {
	hasSpare := slices.ContainsFunc(status.GetMembers(), (*pb.MemberStatus).GetIsSpare)
	for _, node := range cluster.listExpectedNodes(RoleLog) {
		_, isMember := control.FindCell([]*pb.CellStatus{status}, node.Name)
		if node.Cell == cell && (isMember || !hasSpare) && !slices.ContainsFunc(status.GetMembers(), func(member *pb.MemberStatus) bool {
			return member.GetName() == node.Name && member.GetVoter() && member.GetActive()
		}) {
			return fmt.Errorf("%s is not an active voter", node.Name)
		}
	}
	expectedCounts := map[string]uint32{}
	for _, node := range cluster.listExpectedNodes(RoleWorker) {
		for _, name := range node.listStages() {
			expectedCounts[name] += uint32(node.SlotCount)
		}
	}
	for index, stage := range timeline.MergeStages(append([]*pb.CellStatus{status}, otherPartitions...)) {
		expected := expectedCounts[stage.GetName()]
		if stage.GetWorkers() < expected {
			return fmt.Errorf("%d of %d replicas of stage %q have joined; their logs are in %s", stage.GetWorkers(), expected, stage.GetName(), cluster.GetPath("logs"))
		}
		if expected > 0 && index < len(status.Stages) && status.Stages[index].Workers == 0 {
			return fmt.Errorf("no replica of stage %q has reached partition %d", stage.GetName(), status.Partition)
		}
	}
	return nil
}

func (cluster *Cluster) checkGateway(ctx context.Context, node *Node) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, formatGatewayURL(node.Address)+"/readyz", nil)
	if err != nil {
		return err
	}
	transport := &http.Transport{TLSClientConfig: cluster.NewClientConfig("").TLS, DisableKeepAlives: true}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	// The status is 200 while any one cell is live; the body tells whether all are.
	body, err := io.ReadAll(response.Body)
	if state := strings.TrimSpace(string(body)); err == nil && state != "serving" {
		return fmt.Errorf("/readyz answered %s: %s", response.Status, state)
	}
	return err
}

// WaitForStream returns once every gateway knows the stream called name. They hear
// of a new chain just after it commits, each on its own link.
func (cluster *Cluster) WaitForStream(ctx context.Context, name string) error {
	return cluster.poll(ctx, func(ctx context.Context) error {
		config := cluster.NewClientConfig(cluster.Token)
		for _, url := range cluster.ListGatewayURLs() {
			config.Addresses = []string{url}
			gateway, err := client.Dial(ctx, config)
			if err != nil {
				return err
			}
			answer, err := gateway.Get(ctx, client.Request{Stream: name, Key: "absent", NoWait: true})
			gateway.Close()
			if answer.Error == nil || answer.Error.Code != pb.CodeNotFound {
				return err
			}
		}
		return nil
	})
}

// FindLeader returns the leader of cell, waiting for one until ctx ends.
func (cluster *Cluster) FindLeader(ctx context.Context, cell int) (leader *Node, err error) {
	err = cluster.poll(ctx, func(ctx context.Context) error {
		status, err := cluster.Admin.GetStatus(ctx, &pb.GetStatusRequest{Cell: uint32(cell)})
		if err != nil {
			return err
		}
		for _, node := range cluster.ListNodes(RoleLog, RoleSpare) {
			if node.Name == status.GetLeader() {
				leader = node
				return nil
			}
		}
		return fmt.Errorf("leader %q is not a node of this cluster", status.GetLeader())
	})
	return leader, err
}
