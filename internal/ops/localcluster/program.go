package localcluster

import (
	"fmt"
	"io"
	"os/exec"
	"strconv"
	"time"

	"example.com/vireo/internal/ops/config"
)

// Program is one copy of a stage's command, running outside any cluster. Like a
// node, it does not outlive this process.
type Program struct {
	// Service is the stage's, with $PORT replaced.
	Service config.Service

	groups processGroups
	ports  PortSet
}

// StartProgram runs stage.Command in directory, with PORT and environment added
// to this process's variables. It calls onExit when the command ends.
func StartProgram(stage config.Stage, directory string, environment []string, output io.Writer, onExit func(error)) (*Program, error) {
	program := new(Program)
	arguments, port, err := program.ports.assignPort(stage.Command, environment...)
	if err != nil {
		program.Stop()
		return nil, err
	}
	program.Service = stage.ExpandPort(port)
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = directory, output, output, time.Second
	if err := program.groups.startChild(command); err != nil {
		program.Stop()
		return nil, err
	}
	go func() {
		program.groups.waitForChild(command)
		onExit(fmt.Errorf("command %q ended: %s", stage.Command, command.ProcessState))
	}()
	return program, nil
}

// Stop kills the command and its children.
func (program *Program) Stop() {
	program.groups.killAll()
	program.ports.ReleaseAll()
}

// assignPort returns one copy of a stage's command, on a port of its own and with the
// variables of environment.
func (ports *PortSet) assignPort(template []string, environment ...string) (command []string, port int, err error) {
	address, err := ports.ReserveAny()
	if err != nil {
		return nil, 0, err
	}
	port = parsePort(address)
	command = append([]string{"env", "PORT=" + strconv.Itoa(port)}, environment...)
	for _, argument := range template {
		command = append(command, config.ExpandPort(argument, port))
	}
	return command, port, nil
}
