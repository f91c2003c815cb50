package operations

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/fault"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/pki"
	"example.com/vireo/internal/sys/testwait"
)

const testWorkload = `{
  "name": "members", "seed": 1, "warmup_s": 0, "duration_s": 1, "payload_bytes": 256,
  "stages": [{"name": "scan", "effect": "none", "max_batch": 8, "cost": {"setup_ms": 1, "item_ms": 0.1, "size_exponent": 1}}],
  "streams": [{"name": "team", "rate": 100, "deadline_ms": 5000, "size_kib": {"median": 10, "sigma": 0.1, "max": 20}, "types": {"pdf": 1}}]
}`

// operator drives a real cluster with the vireo command.
type operator struct {
	*localcluster.Cluster
	t      *testing.T
	client *client.Client
	// results holds the outcome of each submitted key.
	results map[string]string
}

func startOperator(t *testing.T) *operator {
	return startOperatorWithOptions(t, clustertest.NewSimulationOptions(t, []byte(testWorkload), 1))
}

func startOperatorWithOptions(t *testing.T, options localcluster.Options) *operator {
	cluster := clustertest.Start(t, options)
	sdk, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.Token))
	require.NoError(t, err)
	t.Cleanup(sdk.Close)
	return &operator{Cluster: cluster, t: t, client: sdk, results: map[string]string{}}
}

func (o *operator) buildCommand(arguments ...string) *exec.Cmd {
	command := exec.CommandContext(o.t.Context(), clustertest.BuildBinary(o.t), arguments...)
	command.Env = append(os.Environ(), "VIREO_URL="+o.URL, "VIREO_ADMIN_TOKEN="+o.AdminToken)
	return command
}

func (o *operator) expectOutput(expectedCode int, expectedText string, arguments ...string) {
	o.t.Helper()
	command := o.buildCommand(arguments...)
	output, err := command.CombinedOutput()
	if command.ProcessState.ExitCode() != expectedCode || !strings.Contains(string(output), expectedText) {
		o.t.Fatalf("vireo %v ended with %v and printed %q, expected status %d and %q", arguments, err, output, expectedCode, expectedText)
	}
}

func (o *operator) retryUntilSuccess(attempt func(context.Context) error) {
	o.t.Helper()
	ctx, cancel := context.WithTimeout(o.t.Context(), 30*time.Second)
	defer cancel()
	for err := attempt(ctx); err != nil; err = attempt(ctx) {
		if ctx.Err() != nil {
			o.t.Fatal(err)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// submit sends a new request, and checks that every earlier one has its result.
func (o *operator) submit(key string) {
	o.t.Helper()
	request := client.Request{Stream: "team", Key: key, Type: "pdf", Payload: simstage.EncodePayload(uint64(len(o.results)), 256)}
	o.retryUntilSuccess(func(ctx context.Context) error {
		answer, err := o.client.Submit(ctx, request)
		o.results[key] = string(answer.Result)
		return err
	})
	for key, expected := range o.results {
		answer, err := o.client.Get(o.t.Context(), client.Request{Stream: "team", Key: key})
		if err != nil || string(answer.Result) != expected {
			o.t.Fatalf("key %q has another result or the error %v", key, err)
		}
	}
}

func (o *operator) findLogNodes() (leader *localcluster.Node, followers []*localcluster.Node) {
	leader, err := o.FindLeader(o.t.Context(), 0)
	require.NoError(o.t, err)
	return leader, slices.DeleteFunc(o.ListNodes(localcluster.RoleLog), func(node *localcluster.Node) bool { return node == leader })
}

// startReplacement starts a log node as an operator would on a new machine.
func (o *operator) startReplacement(oldName string, member config.Member) {
	directory := o.t.TempDir()
	require.NoError(o.t, os.CopyFS(directory, os.DirFS(o.Layout.GetRoleDirectory(pki.RoleLog))))
	node, err := config.LoadNode(directory)
	require.NoError(o.t, err)
	members := node.Cells[0].Members
	members[slices.IndexFunc(members, func(old config.Member) bool { return old.Name == oldName })] = member
	topology, err := json.Marshal(node.Topology)
	require.NoError(o.t, errors.Join(err, os.WriteFile(filepath.Join(directory, config.TopologyFileName), topology, 0o600)))
	command := o.buildCommand("log", "--cluster-dir", directory, "--name", member.Name, "--data-dir", o.t.TempDir())
	command.Stderr = o.t.Output()
	require.NoError(o.t, command.Start())
	o.t.Cleanup(func() { _ = command.Wait() })
}

func TestLostMemberIsReplaced(t *testing.T) {
	t.Parallel()
	o := startOperator(t)
	o.submit("before")
	leader, followers := o.findLogNodes()
	lost := followers[0]
	require.NoError(t, fault.Wipe(lost))
	member := config.Member{Name: "log-new", Address: clustertest.ReserveAddress(t)}
	// A process that a parallel test forks holds the probe socket of ReserveAddress until its exec.
	var reservation net.Listener
	o.retryUntilSuccess(func(context.Context) (err error) {
		reservation, err = net.Listen("tcp", member.Address)
		return err
	})
	o.expectOutput(1, `has a member "log-typo"`, "member", "replace", "log-typo", member.Name, member.Address)
	o.expectOutput(1, "HOST:PORT", "member", "replace", lost.Name, member.Name, "no-port")
	o.expectOutput(1, "already has a member", "member", "replace", lost.Name, leader.Name, member.Address)

	command := o.buildCommand("member", "replace", lost.Name, member.Name, member.Address)
	command.Stderr = t.Output()
	output, err := command.StdoutPipe()
	require.NoError(t, errors.Join(err, command.Start()))
	for lines, isStarted := bufio.NewScanner(output), false; lines.Scan(); {
		if t.Log(lines.Text()); !isStarted && strings.HasPrefix(lines.Text(), "waiting for log-new to start") {
			o.submit("during")
			require.NoError(t, reservation.Close())
			o.startReplacement(lost.Name, member)
			isStarted = true
		}
	}
	require.NoError(t, command.Wait())
	o.expectOutput(0, "nothing to do: log-new is already a member", "member", "replace", lost.Name, member.Name, member.Address)

	// The quorum now needs the new member.
	require.NoError(t, leader.Kill())
	o.submit("after")
}

func TestMemberMovesToAnotherAddressUnderItsName(t *testing.T) {
	t.Parallel()
	o := startOperator(t)
	o.submit("before")
	leader, followers := o.findLogNodes()
	member := config.Member{Name: followers[0].Name, Address: clustertest.ReserveAddress(t)}
	o.expectOutput(1, "must be running", "member", "replace", member.Name, member.Name, member.Address)
	require.NoError(t, followers[0].Kill())
	o.startReplacement(member.Name, member)
	o.retryUntilSuccess(func(context.Context) error {
		return o.buildCommand("member", "replace", member.Name, member.Name, member.Address).Run()
	})
	o.retryUntilSuccess(func(context.Context) error { return o.buildCommand("status", "--safe-to-stop", leader.Name).Run() })
	require.NoError(t, leader.Kill())
	o.submit("after")
}

func TestUnfinishedReplacementIsCancelled(t *testing.T) {
	t.Parallel()
	o := startOperator(t)
	leader, followers := o.findLogNodes()
	address := clustertest.ReserveAddress(t)
	command := o.buildCommand("member", "replace", followers[0].Name, "log-mistake", address)
	require.NoError(t, command.Start())
	testwait.Until(t, "the new node is a member", func() bool {
		output, _ := o.buildCommand("status").Output()
		return strings.Contains(string(output), "log-mistake")
	})
	require.NoError(t, command.Process.Signal(os.Interrupt))
	require.Error(t, command.Wait())

	o.expectOutput(1, "must be running", "member", "replace", followers[0].Name, followers[0].Name, address)
	o.expectOutput(1, "is a full member", "member", "cancel", followers[0].Name)
	o.expectOutput(0, "Removed log-mistake", "member", "cancel", "log-mistake")
	o.expectOutput(1, `has a member "log-mistake"`, "member", "cancel", "log-mistake")
	// The quorum now needs the member that was to be replaced.
	require.NoError(t, leader.Kill())
	o.submit("after")
}

func TestSafeToStopFollowsTheQuorum(t *testing.T) {
	t.Parallel()
	o := startOperator(t)
	leader, followers := o.findLogNodes()
	probe := o.startStallProbe(o.ListGatewayURLs()[1])
	waitUntilSafe := func(name string) {
		o.retryUntilSuccess(func(context.Context) error { return o.buildCommand("status", "--safe-to-stop", name).Run() })
	}
	waitUntilSafe(leader.Name)
	o.expectOutput(1, "no log node or connected gateway", "status", "--safe-to-stop", "log-typo")
	// A gateway is unsafe to stop only while the other one is silent.
	const expectedApprovalCount = 10
	approvalCount := 0
	testwait.Until(t, "a gateway is safe to stop, without a stall", func() bool {
		startedAt := time.Now()
		output, err := o.buildCommand("status", "--safe-to-stop", o.ListNodes(localcluster.RoleGateway)[0].Name).CombinedOutput()
		if err != nil {
			time.Sleep(gatewaySilenceTimeout / 2) // the probe learns of a new term after the command
			require.True(t, probe.hasFaultSince(startedAt), "no stall or new term explains %q", output)
			return false
		}
		require.Contains(t, string(output), "is safe to stop")
		approvalCount++
		return approvalCount == expectedApprovalCount
	})

	require.NoError(t, followers[0].Kill())
	o.expectOutput(1, "down or catching up: "+followers[0].Name, "status", "--safe-to-stop", leader.Name)
	require.NoError(t, followers[0].Start())
	waitUntilSafe(leader.Name)
}

func TestRecoverRestartsCellFromOneNode(t *testing.T) {
	t.Parallel()
	o := startOperator(t)
	survivor, others := o.findLogNodes()
	require.NoError(t, fault.Wipe(others[0]))
	// With one follower gone, the leader's own log holds every committed entry.
	o.submit("before")
	o.expectOutput(1, "another process", "recover", "--data-dir", survivor.DataDirectory)
	require.NoError(t, errors.Join(fault.Wipe(others[1]), survivor.Kill()))
	o.expectOutput(0, "Nothing was changed", "recover", "--data-dir", survivor.DataDirectory)
	o.expectOutput(0, "only voter", clustertest.ListRecoverArguments(t, o.Cluster, survivor)...)
	require.NoError(t, survivor.Start())
	o.submit("alone")
	require.NoError(t, errors.Join(others[0].Start(), others[1].Start()))
	o.retryUntilSuccess(o.WaitUntilServing)
	o.retryUntilSuccess(func(context.Context) error { return o.buildCommand("status", "--safe-to-stop", survivor.Name).Run() })
	require.NoError(t, survivor.Kill())
	o.submit("after")
}
