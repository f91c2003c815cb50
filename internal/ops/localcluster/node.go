package localcluster

import (
	"context"
	"errors"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	osprocess "github.com/shirou/gopsutil/v4/process"
)

const restartDelay = time.Second

// Role is the kind of a process.
type Role string

// The roles of a process. A service is outside the cluster proper: the
// simulated index service, or a stage's HTTP handler.
const (
	RoleLog        Role = "log"
	RoleDispatcher Role = "dispatcher"
	RoleGateway    Role = "gateway"
	RoleWorker     Role = "worker"
	// RoleSpare stays that of a spare that has become a member. Its Cell means nothing.
	RoleSpare   Role = "spare"
	RoleService Role = "service"
)

// Node is one supervised process. Its fields are immutable.
type Node struct {
	Name string
	Role Role
	// Zone is empty without Options.GetZone, and for a service.
	Zone string
	// Cell is set for log nodes and workers, and Pool, SlotCount, Stage and Members are those of a Worker.
	Cell, Pool, SlotCount int
	Stage                 string
	Members               []string
	// Partition is set for log nodes and dispatchers.
	Partition int
	// DataDirectory is set for log nodes.
	DataDirectory string
	// Address and MetricsAddress are set for log nodes and gateways.
	Address, MetricsAddress string
	// Command restarts the node.
	Command []string
	// Environment holds tuning and the proxy's URL: Command works without it.
	Environment []string

	cluster *Cluster
	// handlers are the services that belong to this worker.
	handlers []*Node
	// lastPID stays set while the node is down: a reader of the manifest that
	// passed 0 to kill would signal its own process group.
	lastPID atomic.Int64

	mutex   sync.Mutex
	process *process // nil while the node is down
	// isSupervised is false once an exit is expected.
	isSupervised bool
	killTimes    []time.Time
}

// process is one run of a node's command.
type process struct {
	command *exec.Cmd
	exited  chan struct{}
}

// Exit is the end of a process that nobody asked for.
type Exit struct {
	Node *Node
	// Status is text such as "exit status 1" or "signal: killed".
	Status string
	Time   time.Time
	// LastOutput usually has the cause. The restarted process appends to the same log.
	LastOutput string
}

func (exit Exit) String() string {
	return fmt.Sprintf("%s ended with %s at %s: %s", exit.Node.Name, exit.Status, exit.Time.Format(time.StampMilli), exit.LastOutput)
}

// ListUnexpectedExits returns the most recent unexpected exits, oldest first.
func (cluster *Cluster) ListUnexpectedExits() []Exit {
	cluster.mutex.Lock()
	defer cluster.mutex.Unlock()
	return slices.Clone(cluster.exits)
}

func (cluster *Cluster) recordUnexpectedExit(exit Exit) {
	const maxExitCount = 10000
	cluster.mutex.Lock()
	cluster.exits = append(cluster.exits[max(0, len(cluster.exits)-maxExitCount+1):], exit)
	cluster.mutex.Unlock()
	cluster.options.Logger.Warn("node exited", "node", exit.Node.Name, "status", exit.Status, "log", exit.Node.GetLogPath())
}

// PID returns the ID of the node's process, or 0 while the node is down.
func (node *Node) PID() int {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.process == nil {
		return 0
	}
	return node.process.command.Process.Pid
}

// GetLogPath returns the file that receives the node's output.
func (node *Node) GetLogPath() string {
	return node.cluster.GetPath("logs", url.PathEscape(node.Name)+".log")
}

// ReadLogTail returns the last lines of the node's output, for error messages.
func (node *Node) ReadLogTail(lineCount int) string {
	content, err := os.ReadFile(node.GetLogPath())
	if err != nil {
		return err.Error()
	}
	lines := strings.Split(strings.TrimSpace(string(content)), "\n")
	return strings.Join(lines[max(0, len(lines)-lineCount):], "\n")
}

// Start runs the node unless it is running. It undoes Kill and Terminate, and
// does not wait for the node to join.
func (node *Node) Start() error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.isSupervised = true
	return node.startLocked()
}

func (node *Node) startLocked() error {
	if node.process != nil {
		return nil
	}
	output, err := os.OpenFile(node.GetLogPath(), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	if err != nil {
		return err
	}
	defer output.Close()
	command := exec.Command(node.Command[0], node.Command[1:]...)
	command.Stdout, command.Stderr = output, output
	command.Env = append(command.Environ(), node.Environment...)
	if err := node.cluster.groups.startChild(command); err != nil {
		return fmt.Errorf("start %s: %w", node.Name, err)
	}
	node.process = &process{command: command, exited: make(chan struct{})}
	node.lastPID.Store(int64(command.Process.Pid))
	node.cluster.manifest.markChanged()
	go node.superviseProcess(node.process)
	return nil
}

func (node *Node) superviseProcess(process *process) {
	defer close(process.exited)
	node.cluster.groups.waitForChild(process.command)
	state := process.command.ProcessState
	node.mutex.Lock()
	node.process = nil
	isUnexpected := node.isSupervised
	node.mutex.Unlock()
	node.cluster.addExitedCPU(node.Role, state.UserTime()+state.SystemTime())
	if isUnexpected {
		node.cluster.recordUnexpectedExit(Exit{Node: node, Status: state.String(), Time: time.Now(), LastOutput: node.ReadLogTail(1)})
		if !node.cluster.options.NoRestart {
			time.AfterFunc(restartDelay, node.restartIfSupervised)
		}
	}
}

func (node *Node) restartIfSupervised() {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if !node.isSupervised {
		return
	}
	if err := node.startLocked(); err != nil {
		node.cluster.options.Logger.Error("restart failed", "node", node.Name, "error", err)
		time.AfterFunc(restartDelay, node.restartIfSupervised)
	}
}

// disableRestart makes the next exit expected, and returns the running process.
func (node *Node) disableRestart() *process {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	node.isSupervised = false
	return node.process
}

// ListKillTimes returns the times at which Kill has ended a process of the node.
func (node *Node) ListKillTimes() []time.Time {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	return slices.Clone(node.killTimes)
}

// Kill sends SIGKILL and waits for the exit. The node stays down until Start.
func (node *Node) Kill() error {
	if process := node.disableRestart(); process != nil {
		node.mutex.Lock()
		node.killTimes = append(node.killTimes, time.Now())
		node.mutex.Unlock()
		if err := process.command.Process.Kill(); err != nil && !errors.Is(err, os.ErrProcessDone) {
			return fmt.Errorf("kill %s: %w", node.Name, err)
		}
		<-process.exited
	}
	return nil
}

// Terminate sends SIGTERM and waits for the node to drain and exit, killing it
// when ctx ends. It fails unless the exit was clean. The node stays down until Start.
func (node *Node) Terminate(ctx context.Context) error {
	process := node.disableRestart()
	if process == nil {
		return nil
	}
	_ = process.command.Process.Signal(syscall.SIGTERM) // fails only after an exit, whose status is checked below
	select {
	case <-process.exited:
	case <-ctx.Done():
		return errors.Join(fmt.Errorf("%s did not exit after SIGTERM: %w", node.Name, ctx.Err()), node.Kill())
	}
	if state := process.command.ProcessState; !state.Success() {
		return fmt.Errorf("%s ended with %s after SIGTERM", node.Name, state)
	}
	return nil
}

// Pause sends SIGSTOP and returns once the process has stopped, which on a busy
// machine can be milliseconds later. It does nothing to a node that is down.
func (node *Node) Pause() error {
	for node.IsRunning() {
		if err := node.SendSignal(syscall.SIGSTOP); err != nil {
			return err
		}
		time.Sleep(100 * time.Microsecond)
	}
	return nil
}

// Resume undoes Pause.
func (node *Node) Resume() error { return node.SendSignal(syscall.SIGCONT) }

// IsRunning is false for a node that is down or paused.
func (node *Node) IsRunning() bool {
	process := osprocess.Process{Pid: int32(node.PID())}
	states, err := process.Status()
	return process.Pid != 0 && err == nil && !slices.Contains(states, osprocess.Stop)
}

// SendSignal does nothing to a node that is down.
func (node *Node) SendSignal(signal syscall.Signal) error {
	node.mutex.Lock()
	defer node.mutex.Unlock()
	if node.process == nil {
		return nil
	}
	if err := node.process.command.Process.Signal(signal); err != nil && !errors.Is(err, os.ErrProcessDone) {
		return fmt.Errorf("send %v to %s: %w", signal, node.Name, err)
	}
	return nil
}
