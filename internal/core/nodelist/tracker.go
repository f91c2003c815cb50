// Package nodelist maintains a cell's pb.NodeList: the nodes that it expects, and which of them are missing.
//
// A node is expected from its first answer until it drains, is forgotten or is replaced. A generated name that the
// list lacks replaces the node of its role that left last, if any has left. So a pod that returns under
// a new name leaves no entry behind, and a rolling restart does not hide a node that crashed before it.
// Any other new name adds a node. Log nodes are never replaced here, because the cell's membership names them.
// Nor are workers, which move between partitions and whose number follows the load. A missing one is listed for missingWorkerSeconds.
package nodelist

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
)

// The values of pb.NodeStatus.Role.
const (
	RoleLog        = "log"
	RoleDispatcher = "dispatcher"
	RoleGateway    = "gateway"
	RoleWorker     = "worker"
)

const (
	// A node is missing once minAbsentUpdates in a row have lacked it. Updates are counted, not time,
	// so that a leader that has stalled does not take every node for missing.
	minAbsentUpdates = 7
	// Further workers are not tracked while the list has maxWorkerCount of them, nor other nodes while it has maxNodeCount of those.
	maxNodeCount, maxWorkerCount = 1024, 4096
	missingWorkerSeconds         = 60 * 60
	// maxDrainedCount of the drained nodes are kept, from the newest.
	maxDrainedCount = 64
	maxNameBytes    = 253
)

// ErrUnknownNode is the error of Forget for a name that the list lacks.
var ErrUnknownNode = errors.New("the node is not listed")

// Observation describes a node that answers and is not draining.
type Observation struct {
	Role, Name string
	// HasGeneratedName means that each replacement of the node has another name.
	HasGeneratedName bool
	Stages           []string
	Zone             string
	// Slots is set only for a worker.
	Slots uint32
}

type entry struct {
	// status is replaced, never modified.
	status *pb.NodeStatus
	// absentUpdates counts the updates since the last observation, of which the first was at absentSince.
	absentUpdates int
	absentSince   int64
}

// Tracker holds the list for one term. Its times are Unix seconds.
type Tracker struct {
	// entries is ordered by role and name.
	entries   []*entry
	isChanged bool
}

// NewTracker takes the last result of TakeChange in any term, or nil.
func NewTracker(encoded []byte) *Tracker {
	tracker, list := &Tracker{}, &pb.NodeList{}
	if proto.Unmarshal(encoded, list) != nil {
		return tracker // the nodes that answer fill a new list
	}
	for _, status := range list.Nodes {
		tracker.entries = append(tracker.entries, &entry{status: status})
	}
	return tracker
}

// Update takes the names of the cell's members, and every node that answers now. Call it at a fixed interval.
func (t *Tracker) Update(now int64, members []string, observations []Observation) {
	t.removeEntries(func(e *entry) bool { return e.status.Role == RoleLog && !slices.Contains(members, e.status.Name) })
	t.removeEntries(func(e *entry) bool {
		return e.status.Role == RoleWorker && e.status.State == pb.NodeStatus_STATE_MISSING && now-e.status.SinceUnixS >= missingWorkerSeconds
	})
	for _, name := range members {
		if t.findEntry(RoleLog, name) == nil {
			t.addEntry(now, Observation{Role: RoleLog, Name: name})
		}
	}
	for _, e := range t.entries {
		if e.absentUpdates == 0 {
			e.absentSince = now
		}
		e.absentUpdates++
	}
	var newcomers []Observation
	for _, observed := range observations {
		if e := t.findEntry(observed.Role, observed.Name); e != nil {
			t.markPresent(now, e, observed)
		} else if observed.Role != RoleLog {
			newcomers = append(newcomers, observed)
		}
	}
	for _, observed := range newcomers {
		if t.findEntry(observed.Role, observed.Name) != nil { // a restarted node can have two links
			continue
		}
		if observed.HasGeneratedName {
			t.removeLastDeparture(observed.Role)
		}
		t.addEntry(now, observed)
	}
	for _, e := range t.entries {
		if e.status.State == pb.NodeStatus_STATE_PRESENT && e.absentUpdates >= minAbsentUpdates {
			t.setStatus(e, pb.NodeStatus_STATE_MISSING, e.absentSince, e.status.Stages)
		}
	}
}

// RemoveUnusedWorkers ends the expectation of each absent worker that hosts none of usedStages.
func (t *Tracker) RemoveUnusedWorkers(usedStages []string) {
	isUsed := func(stage string) bool { return slices.Contains(usedStages, stage) }
	t.removeEntries(func(e *entry) bool {
		return e.status.Role == RoleWorker && e.absentUpdates > 0 && !slices.ContainsFunc(e.status.Stages, isUsed)
	})
}

// RecordDrain ends the expectation of a node that is stopping on purpose.
func (t *Tracker) RecordDrain(now int64, role, name string) {
	if role == RoleWorker {
		if index, exists := t.searchEntries(role, name); exists {
			t.entries, t.isChanged = slices.Delete(t.entries, index, index+1), true
		}
		return
	}
	if e := t.findEntry(role, name); e != nil && e.status.State != pb.NodeStatus_STATE_DRAINED {
		t.setStatus(e, pb.NodeStatus_STATE_DRAINED, now, nil)
	}
	drained := t.selectEntries(func(e *entry) bool { return e.status.State == pb.NodeStatus_STATE_DRAINED && e.status.Role != RoleLog })
	if len(drained) > maxDrainedCount {
		oldest := slices.MinFunc(drained, compareDepartures)
		t.removeEntries(func(e *entry) bool { return e == oldest })
	}
}

// Forget removes a node that is missing or has drained. It is expected again once it answers.
func (t *Tracker) Forget(name string) error {
	named := t.selectEntries(func(e *entry) bool { return e.status.Name == name })
	isRemovable := func(e *entry) bool {
		return e.status.Name == name && e.status.Role != RoleLog && e.status.State != pb.NodeStatus_STATE_PRESENT
	}
	switch {
	case len(named) == 0:
		return ErrUnknownNode
	case slices.ContainsFunc(named, isRemovable):
		t.removeEntries(isRemovable)
		return nil
	case named[0].status.Role == RoleLog:
		return fmt.Errorf("%s is a log node, which only \"vireo member replace\" removes", name)
	default:
		return fmt.Errorf("%s %s still answers; stop it with SIGTERM, and it is no longer expected", named[0].status.Role, name)
	}
}

// ListExpected returns the nodes that have not drained. The caller must not modify them.
func (t *Tracker) ListExpected() (nodes []*pb.NodeStatus) {
	for _, e := range t.entries {
		if e.status.State != pb.NodeStatus_STATE_DRAINED {
			nodes = append(nodes, e.status)
		}
	}
	return nodes
}

// TakeChange returns the encoded list if it has changed since the last call, and otherwise nil.
func (t *Tracker) TakeChange() []byte {
	if !t.isChanged {
		return nil
	}
	t.isChanged = false
	list := &pb.NodeList{}
	for _, e := range t.entries {
		list.Nodes = append(list.Nodes, e.status)
	}
	encoded, _ := proto.Marshal(list) // only invalid UTF-8 fails, which cleanName removes
	return encoded
}

func (e *entry) hasLeft() bool {
	return e.absentUpdates > 0 || e.status.State != pb.NodeStatus_STATE_PRESENT
}

// compareDepartures orders entries that have left by the time at which they did.
func compareDepartures(a, b *entry) int {
	getTime := func(e *entry) int64 {
		if e.status.State == pb.NodeStatus_STATE_PRESENT {
			return e.absentSince
		}
		return e.status.SinceUnixS
	}
	return cmp.Compare(getTime(a), getTime(b))
}

func (t *Tracker) removeLastDeparture(role string) {
	if departed := t.selectEntries(func(e *entry) bool { return e.status.Role == role && e.hasLeft() }); len(departed) > 0 {
		last := slices.MaxFunc(departed, compareDepartures)
		t.removeEntries(func(e *entry) bool { return e == last })
	}
}

func (t *Tracker) markPresent(now int64, e *entry, observed Observation) {
	e.absentUpdates = 0
	since, zone := e.status.SinceUnixS, cleanName(observed.Zone)
	if e.status.State != pb.NodeStatus_STATE_PRESENT {
		since = now
	} else if slices.Equal(e.status.Stages, observed.Stages) && e.status.Zone == zone && e.status.Slots == observed.Slots {
		return
	}
	t.setStatus(e, pb.NodeStatus_STATE_PRESENT, since, observed.Stages)
	e.status.Zone, e.status.Slots = strings.Clone(zone), observed.Slots
}

func (t *Tracker) setStatus(e *entry, state pb.NodeStatus_State, since int64, stages []string) {
	e.status = &pb.NodeStatus{Role: e.status.Role, Name: e.status.Name, State: state, SinceUnixS: since, Stages: stages, Zone: e.status.Zone, Slots: e.status.Slots}
	t.isChanged = true
}

func (t *Tracker) addEntry(now int64, observed Observation) {
	// RoleWorker sorts after the other roles.
	otherCount, _ := t.searchEntries(RoleWorker, "")
	isFull := otherCount >= maxNodeCount && observed.Role != RoleLog
	if observed.Role == RoleWorker {
		isFull = len(t.entries)-otherCount >= maxWorkerCount
	}
	if isFull {
		return
	}
	// A name from a link may alias a whole message.
	added := &entry{status: &pb.NodeStatus{Role: observed.Role, Name: strings.Clone(cleanName(observed.Name))}}
	t.markPresent(now, added, observed)
	index, _ := t.searchEntries(observed.Role, observed.Name)
	t.entries = slices.Insert(t.entries, index, added)
}

func (t *Tracker) searchEntries(role, name string) (index int, exists bool) {
	return slices.BinarySearchFunc(t.entries, cleanName(name), func(e *entry, name string) int {
		return cmp.Or(cmp.Compare(e.status.Role, role), cmp.Compare(e.status.Name, name))
	})
}

// findEntry returns nil if the node is not listed.
func (t *Tracker) findEntry(role, name string) *entry {
	if index, exists := t.searchEntries(role, name); exists {
		return t.entries[index]
	}
	return nil
}

func (t *Tracker) selectEntries(isSelected func(*entry) bool) []*entry {
	return slices.DeleteFunc(slices.Clone(t.entries), func(e *entry) bool { return !isSelected(e) })
}

func (t *Tracker) removeEntries(isRemoved func(*entry) bool) {
	count := len(t.entries)
	t.entries = slices.DeleteFunc(t.entries, isRemoved)
	t.isChanged = t.isChanged || len(t.entries) < count
}

func cleanName(name string) string {
	return strings.ToValidUTF8(name[:min(len(name), maxNameBytes)], "")
}
