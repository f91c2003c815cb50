package localcluster

import (
	"errors"
	"fmt"
	"io"
	"os/exec"
	"sync"
	"syscall"
)

// watchdogScript kills its process group once its standard input closes. The
// kernel closes that pipe however the parent ends, SIGKILL included. Unlike
// Linux's parent-death signal, this works on macOS and reaches grandchildren.
const watchdogScript = `trap '' HUP INT TERM; read -r line; kill -s KILL 0`

var errStopped = errors.New("the cluster has stopped")

// processGroup holds every child. Being a separate group also keeps the
// terminal's Ctrl-C from the children, so that Stop decides their order.
type processGroup struct {
	watchdog *exec.Cmd

	mutex sync.RWMutex
	pipe  io.Closer // nil after killAll
}

func newProcessGroup() (*processGroup, error) {
	watchdog := exec.Command("/bin/sh", "-c", watchdogScript)
	watchdog.SysProcAttr = &syscall.SysProcAttr{Setpgid: true}
	pipe, err := watchdog.StdinPipe()
	if err != nil {
		return nil, err
	}
	if err := watchdog.Start(); err != nil {
		return nil, fmt.Errorf("start the watchdog process: %w", err)
	}
	return &processGroup{watchdog: watchdog, pipe: pipe}, nil
}

func (group *processGroup) startMember(command *exec.Cmd) error {
	group.mutex.RLock()
	defer group.mutex.RUnlock()
	if group.pipe == nil {
		return errStopped
	}
	command.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pgid: group.watchdog.Process.Pid}
	return command.Start()
}

func (group *processGroup) killAll() {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	// The watchdog has not been reaped, so its ID still names this group.
	_ = syscall.Kill(-group.watchdog.Process.Pid, syscall.SIGKILL)
	_ = group.watchdog.Wait() // reports the SIGKILL, and closes the pipe
	group.pipe = nil
}
