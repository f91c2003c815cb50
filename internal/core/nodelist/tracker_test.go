package nodelist

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
)

// testCell runs a Tracker as the leaders of one cell do. A name's first letter is that of its role.
// A name that ends in "*" is a generated one.
type testCell struct {
	*Tracker
	now     int64
	members []string
	logged  []byte
}

func newTestCell() *testCell { return &testCell{Tracker: NewTracker(nil)} }

func getRole(name string) string {
	return map[byte]string{'d': RoleDispatcher, 'g': RoleGateway, 'l': RoleLog, 'w': RoleWorker}[name[0]]
}

func (c *testCell) observe(updateCount int, names string) {
	var observations []Observation
	for name := range strings.FieldsSeq(names) {
		name, isGenerated := strings.CutSuffix(name, "*")
		observations = append(observations, Observation{Role: getRole(name), Name: name, HasGeneratedName: isGenerated, Stages: []string{"stage-of-" + name[:2]}})
	}
	for range updateCount {
		c.now++
		c.Update(c.now, c.members, observations)
	}
}

func (c *testCell) changeLeader() {
	if change := c.TakeChange(); change != nil {
		c.logged = change
	}
	c.Tracker = NewTracker(c.logged)
}

func (c *testCell) listMissing() string {
	var names []string
	for _, node := range c.ListExpected() {
		if node.State == pb.NodeStatus_STATE_MISSING {
			names = append(names, node.Name)
		}
	}
	return strings.Join(names, " ")
}

// Each step is "failover", "drain NAME", "forget NAME", "once NAMES" for one update, or the names that answer for a long time.
func TestMissingNodes(t *testing.T) {
	for _, test := range []struct{ name, steps, expected string }{
		{"crash", "d1 d2 g1; d1", "d2 g1"},
		{"crash before a failover", "d1 d2; d1; failover; once", "d2"},
		{"crash during a failover", "d1 d2; failover; d1", "d2"},
		{"slow reconnection", "d1 d2; failover; once; once d1", ""},
		{"return", "d1 d2; d1; failover; d1 d2", ""},
		{"drain", "d1 g1; drain d1; drain g1; failover; ", ""},
		{"crash after a restart", "d1; drain d1; ; d1; ", "d1"},
		{"forgotten", "d1 d2; d1; forget d2; failover; d1", ""},
		{"scale-up beside a crash", "d1 d2; d1; d1 d3", "d2"},
		{"return of a forgotten node beside a crash", "d1 d2; d1; forget d2; ; d2", "d1"},
		{"replaced under a new name", "d1 d2; d1; d1 d3*", ""},
		{"replaced at once", "d1 d2; d1 d3*", ""},
		{"one of two replaced, with two links", "d1 d2 d3; d1 d2; d1; d1 d4* d4*", "d3"},
		{"another role replaces nothing", "d1; g1*", "d1"},
		{"rolling restart beside a crash", "d1 d2; d1; drain d1; ; d1", "d2"},
		{"rolling update beside a crash", "d1 d2; d1; drain d1; ; d3*", "d2"},
		{"replaced after a scale-down", "d1 d2 d3; drain d3; d1 d2; d1; d1 d4*", ""},
		{"replacement connects before a slow node", "d1 d2; failover; once d3*; d1* d3*", ""},
	} {
		cell := newTestCell()
		for step := range strings.SplitSeq(test.steps, ";") {
			switch verb, names, _ := strings.Cut(strings.TrimSpace(step), " "); verb {
			case "failover":
				cell.changeLeader()
			case "drain":
				cell.RecordDrain(cell.now, getRole(names), names)
			case "forget":
				require.NoError(t, cell.Forget(names), test.name)
			case "once":
				cell.observe(1, names)
			default:
				cell.observe(minAbsentUpdates, step)
			}
		}
		require.Equal(t, test.expected, cell.listMissing(), test.name)
	}
}

func TestMissingNodeKeepsItsStagesAndTime(t *testing.T) {
	cell := newTestCell()
	cell.observe(3, "d1")
	cell.observe(minAbsentUpdates, "")
	cell.changeLeader()
	cell.observe(100, "")
	node := cell.ListExpected()[0]
	require.Equal(t, []any{int64(4), []string{"stage-of-d1"}}, []any{node.SinceUnixS, node.Stages})
	require.Nil(t, cell.TakeChange(), "an unchanged list is not logged again")
}

func TestLogNodesFollowTheMembership(t *testing.T) {
	cell := newTestCell()
	cell.members = []string{"l1", "l2"}
	cell.observe(minAbsentUpdates, "l1 l9 d1")
	require.Equal(t, "l2", cell.listMissing())
	require.ErrorContains(t, cell.Forget("l2"), "vireo member replace")
	require.ErrorContains(t, cell.Forget("d1"), "still answers")
	require.ErrorIs(t, cell.Forget("l9"), ErrUnknownNode)
	cell.members = []string{"l1", "l3"}
	cell.observe(minAbsentUpdates, "l1 l3 d1")
	require.Empty(t, cell.listMissing())
}

// The node would return as a new name, and replace the missing one.
func TestNodeThatHasNotReconnectedYetCannotBeForgotten(t *testing.T) {
	cell := newTestCell()
	cell.observe(1, "d1")
	cell.changeLeader()
	cell.observe(1, "")
	require.Error(t, cell.Forget("d1"))
}

func TestListIsBounded(t *testing.T) {
	cell := newTestCell()
	var names []string
	for index := range 2 * maxNodeCount {
		names = append(names, fmt.Sprintf("g%d\xff%s", index, strings.Repeat("x", 1000)))
	}
	cell.observe(1, strings.Join(names, " "))
	cell.changeLeader()
	require.Len(t, cell.entries, maxNodeCount)
	require.Less(t, len(cell.logged), 400*maxNodeCount)
	for _, name := range names {
		cell.RecordDrain(cell.now, RoleGateway, name)
	}
	require.Len(t, cell.entries, maxDrainedCount)
}

func TestWorkerIsMissingUntilItDrainsOrExpires(t *testing.T) {
	c := newTestCell()
	c.observe(1, "d1 w1 w2 w3")
	c.RecordDrain(c.now, RoleWorker, "w2")
	c.changeLeader()
	c.observe(minAbsentUpdates, "w3 w4")
	require.Equal(t, "d1 w1", c.listMissing())
	c.changeLeader()
	c.observe(missingWorkerSeconds-minAbsentUpdates, "w3 w4")
	require.Equal(t, "d1 w1", c.listMissing())
	c.observe(1, "w3 w4")
	require.Equal(t, "d1", c.listMissing())
}

func TestWorkersDoNotDisplaceOtherNodes(t *testing.T) {
	c := newTestCell()
	var names strings.Builder
	for index := range maxWorkerCount + 1 {
		fmt.Fprintf(&names, "w%d ", index)
	}
	c.observe(1, names.String()+"g1")
	require.Len(t, c.ListExpected(), maxWorkerCount+1)
	require.Equal(t, "g1", c.ListExpected()[0].Name)
}

func TestAbsentWorkerOfRemovedStagesIsNotExpected(t *testing.T) {
	c := newTestCell()
	c.observe(1, "w1 w2 w3")
	c.observe(minAbsentUpdates, "w3")
	c.RemoveUnusedWorkers([]string{"stage-of-w1"})
	var names []string
	for _, node := range c.ListExpected() {
		names = append(names, node.Name)
	}
	require.Equal(t, []string{"w1", "w3"}, names)
}
