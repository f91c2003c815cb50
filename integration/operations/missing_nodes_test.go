package operations

import (
	"encoding/json"
	"maps"
	"net/http"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/sys/testwait"
)

// waitForNodes returns the leader's list once isExpected holds for it.
func (o *operator) waitForNodes(description string, isExpected func([]*pb.NodeStatus) bool) (nodes []*pb.NodeStatus) {
	o.t.Helper()
	testwait.Until(o.t, description, func() bool {
		status, err := o.Admin.GetStatus(o.t.Context(), &pb.GetStatusRequest{})
		nodes = status.GetNodes()
		return err == nil && isExpected(nodes)
	})
	return nodes
}

func (o *operator) waitForMissingNodes(expected ...string) {
	o.t.Helper()
	o.waitForNodes("the missing nodes are "+strings.Join(expected, ", "), func(nodes []*pb.NodeStatus) bool {
		var names []string
		for _, node := range nodes {
			if node.State == pb.NodeStatus_STATE_MISSING {
				names = append(names, node.Name)
			}
		}
		return slices.Equal(names, expected)
	})
}

// requireReportedAsMissing checks the command line, the dashboard's data and the metrics.
func (o *operator) requireReportedAsMissing(name, stage string) {
	o.t.Helper()
	o.waitForMissingNodes(name)
	statusLine := regexp.MustCompile(`\n` + name + ` +dispatcher +MISSING since .* ` + stage)
	testwait.Until(o.t, "vireo status names "+name, func() bool {
		output, _ := o.buildCommand("status").CombinedOutput()
		return statusLine.Match(output)
	})
	testwait.Until(o.t, "the dashboard names "+name, func() bool {
		var view timeline.View
		require.NoError(o.t, json.Unmarshal([]byte(sendRequest(o.t, http.DefaultClient, http.MethodGet, o.URL+"/v1/overview", o.AdminToken, "", "").body), &view))
		return len(view.Alerts) > 0 && view.Alerts[0].Title == "Missing: "+name && strings.Contains(view.Alerts[0].Detail, stage)
	})
	testwait.Until(o.t, "the metrics name "+name, func() bool {
		leader, _ := o.findLogNodes()
		metrics := sendRequest(o.t, http.DefaultClient, http.MethodGet, "http://"+leader.MetricsAddress+"/metrics", string(o.ServiceToken), "", "")
		return strings.Contains(metrics.body, `vireo_node_missing{cell="0",name="`+name+`",role="dispatcher",stages="`+stage)
	})
}

func TestDeadDispatcherStaysMissingAcrossLeaderChangesAndRestarts(t *testing.T) {
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.DispatcherCount, options.NoRestart = 3, true
	o := &operator{Cluster: clustertest.Start(t, options), t: t}
	isActiveDispatcher := func(node *pb.NodeStatus) bool { return node.Role == "dispatcher" && len(node.Stages) > 0 }
	nodes := o.waitForNodes("a dispatcher has a stage", func(nodes []*pb.NodeStatus) bool {
		return len(nodes) == len(o.ListNodes(localcluster.RoleLog, localcluster.RoleDispatcher, localcluster.RoleGateway)) && slices.ContainsFunc(nodes, isActiveDispatcher)
	})
	active, dispatchers := nodes[slices.IndexFunc(nodes, isActiveDispatcher)], o.ListNodes(localcluster.RoleDispatcher)
	index := slices.IndexFunc(dispatchers, func(node *localcluster.Node) bool { return node.Name == active.Name })
	dead, drained, running := dispatchers[index], dispatchers[(index+1)%3], dispatchers[(index+2)%3]
	require.NoError(t, dead.Kill())
	o.requireReportedAsMissing(dead.Name, active.Stages[0])

	require.NoError(t, drained.Terminate(t.Context()))
	require.NoError(t, o.ListNodes(localcluster.RoleGateway)[1].Terminate(t.Context()))
	leader, _ := o.findLogNodes()
	require.NoError(t, leader.Kill())
	// A drained node that was taken for lost would be missing no later than the old leader.
	o.waitForMissingNodes(dead.Name, leader.Name)
	require.NoError(t, leader.Start())
	o.requireReportedAsMissing(dead.Name, active.Stages[0])

	for _, node := range o.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Kill())
	}
	o.expectOutput(1, "every cell is down", "explain", "--stream", "team")
	for _, node := range o.ListNodes(localcluster.RoleLog) {
		require.NoError(t, node.Start())
	}
	o.requireReportedAsMissing(dead.Name, active.Stages[0])
	testwait.Until(t, "the explanation names the outage", func() bool {
		output, _ := o.buildCommand("explain", "--stream", "team").CombinedOutput()
		return strings.Contains(string(output), "Cell 0 was down or had no leader for")
	})

	o.expectOutput(1, "still answers", "node", "forget", running.Name)
	o.expectOutput(1, "vireo member replace", "node", "forget", leader.Name)
	o.expectOutput(1, `expects no node "absent"`, "node", "forget", "absent")
	o.expectOutput(0, "no longer expects", "node", "forget", dead.Name)
	leader, _ = o.findLogNodes()
	require.NoError(t, leader.Kill())
	o.waitForMissingNodes(leader.Name)
}

func TestOnlyANodeWithAGeneratedNameReplacesAMissingOne(t *testing.T) {
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 1)
	options.DispatcherCount, options.NoRestart = 1, true
	o := &operator{Cluster: clustertest.Start(t, options), t: t}
	waitUntilListed := func(name string) {
		o.waitForNodes(name+" is listed", func(nodes []*pb.NodeStatus) bool {
			return slices.ContainsFunc(nodes, func(node *pb.NodeStatus) bool { return node.Name == name })
		})
	}
	restartAs := func(node *localcluster.Node, name string, flags ...string) {
		require.NoError(t, node.Kill())
		node.Command = slices.Concat(node.Command, []string{"--name", name}, flags)
		require.NoError(t, node.Start())
		waitUntilListed(name)
	}
	for _, node := range []*localcluster.Node{o.ListNodes(localcluster.RoleDispatcher)[0], o.ListNodes(localcluster.RoleGateway)[1]} {
		waitUntilListed(node.Name)
		restartAs(node, node.Name+"-added")
		o.waitForMissingNodes(node.Name)
		restartAs(node, node.Name+"-generated", "--generated-name")
		o.waitForMissingNodes(node.Name)
		o.expectOutput(1, "expects no node", "node", "forget", node.Name+"-added")
		o.expectOutput(0, "no longer expects", "node", "forget", node.Name)
	}
}

func TestKilledWorkerIsMissingAcrossALeaderChangeAndADrainedOneIsNot(t *testing.T) {
	t.Parallel()
	options := clustertest.NewSimulationOptions(t, []byte(testWorkload), 3)
	options.NoRestart = true
	o := &operator{Cluster: clustertest.Start(t, options), t: t}
	waitForRows := func(expected map[string]string) {
		testwait.Until(t, "the dashboard has the expected workers", func() bool {
			var view timeline.View
			require.NoError(t, json.Unmarshal([]byte(sendRequest(t, http.DefaultClient, http.MethodGet, o.URL+"/v1/overview", o.AdminToken, "", "").body), &view))
			states := map[string]string{}
			for _, node := range view.Nodes {
				if node.Role == "worker" && node.Slots == 1 && slices.Equal(node.Stages, []string{"scan"}) {
					states[node.Name] = strings.Replace(node.State, "slow", "present", 1) // a busy test machine can make a worker slow
				}
			}
			return maps.Equal(states, expected)
		})
	}
	workers := o.ListNodes(localcluster.RoleWorker)
	dead, drained, running := workers[0], workers[1], workers[2]
	waitForRows(map[string]string{dead.Name: "present", drained.Name: "present", running.Name: "present"})
	require.NoError(t, drained.Terminate(t.Context()))
	require.NoError(t, dead.Kill())
	waitForRows(map[string]string{dead.Name: "missing", running.Name: "present"})

	o.expectOutput(0, "no longer expects", "node", "forget", dead.Name)
	require.NoError(t, running.Kill())
	require.NoError(t, drained.Start())
	waitForRows(map[string]string{drained.Name: "present", running.Name: "missing"})
	leader, _ := o.findLogNodes()
	require.NoError(t, leader.Kill())
	o.waitForMissingNodes(leader.Name, running.Name)
	waitForRows(map[string]string{drained.Name: "present", running.Name: "missing"})
}
