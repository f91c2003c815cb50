package localcluster

import (
	"errors"
	"fmt"
	"os/exec"
	"sync"
	"syscall"
)

// watchdogScript kills its process group once its standard input closes. The
// kernel closes that pipe however the parent ends, SIGKILL included. Unlike
// Linux's parent-death signal, this works on macOS and reaches grandchildren.
const watchdogScript = `trap '' HUP INT TERM; read -r line; kill -s KILL 0`

var errStopped = errors.New("the cluster has stopped")

// processGroups gives each child a process group of its own, with a watchdog. That also keeps
// the terminal's Ctrl-C from the children, so that Stop decides their order.
type processGroups struct {
	mutex sync.Mutex
	// watchdogs holds, by child, the leader of its group. It has not been reaped, so its ID still names that group.
	watchdogs map[*exec.Cmd]*exec.Cmd
	isStopped bool
}

func startWatchdog() (*exec.Cmd, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	// watchdog keeps the pipe open until its Wait.
	if _, err := watchdog.StdinPipe(); err != nil {
		return nil, err
	}
	if err := watchdog.Start(); err != nil {
		return nil, fmt.Errorf("start the watchdog process: %w", err)
	}
	return watchdog, nil
}

func killGroup(watchdog *exec.Cmd) {
	_ = syscall.Kill(-watchdog.Process.Pid, syscall.SIGKILL)
	_ = watchdog.Wait() // reports the SIGKILL, and closes the pipe
}

func (groups *processGroups) startChild(child *exec.Cmd) error {
	groups.mutex.Lock()
	defer groups.mutex.Unlock()
	if groups.isStopped {
		return errStopped
	}
	watchdog, err := startWatchdog()
	if err != nil {
		return err
	}
	child.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: watchdog.Process.Pid}
	if err := child.Start(); err != nil {
		killGroup(watchdog)
		return err
	}
	if groups.watchdogs == nil {
		groups.watchdogs = map[*exec.Cmd]*exec.Cmd{}
	}
	groups.watchdogs[child] = watchdog
	return nil
}

// waitForChild then kills the child's descendants, which may have inherited its listening socket.
func (groups *processGroups) waitForChild(child *exec.Cmd) {
	_ = child.Wait() // ProcessState has the status
	groups.mutex.Lock()
	defer groups.mutex.Unlock()
	if watchdog := groups.watchdogs[child]; watchdog != nil {
		killGroup(watchdog)
		delete(groups.watchdogs, child)
	}
}

func (groups *processGroups) killAll() {
	groups.mutex.Lock()
	defer groups.mutex.Unlock()
	for _, watchdog := range groups.watchdogs {
		killGroup(watchdog)
	}
	groups.watchdogs, groups.isStopped = nil, true
}
