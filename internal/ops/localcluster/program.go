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
	// HandlerURL is the stage's handler_url with $PORT replaced.
	HandlerURL string

	group *processGroup
	ports PortSet
}

// StartProgram runs stage.Command in directory, with PORT and environment added
// to this process's variables. It calls onExit when the command ends.
func StartProgram(stage config.Stage, directory string, environment []string, output io.Writer, onExit func(error)) (_ *Program, err error) {
	program := new(Program)
	if program.group, err = newProcessGroup(); err != nil {
		return nil, err
	}
	arguments, handlerURL, err := program.ports.assignStagePort(stage, environment...)
	if err != nil {
		program.Stop()
		return nil, err
	}
	program.HandlerURL = handlerURL
	command := exec.Command(arguments[0], arguments[1:]...)
	command.Dir, command.Stdout, command.Stderr, command.WaitDelay = directory, output, output, time.Second
	if err := program.group.startMember(command); err != nil {
		program.Stop()
		return nil, err
	}
	go func() {
		_ = command.Wait() // ProcessState describes a success too
		onExit(fmt.Errorf("command %q ended: %s", stage.Command, command.ProcessState))
	}()
	return program, nil
}

// Stop kills the command and its children.
func (program *Program) Stop() {
	program.group.killAll()
	program.ports.ReleaseAll()
}

// assignStagePort returns the command and the handler URL of one copy of stage,
// on a port of its own and with the variables of environment.
func (ports *PortSet) assignStagePort(stage config.Stage, environment ...string) (command []string, handlerURL string, err error) {
	address, err := ports.ReserveAny()
	if err != nil {
		return nil, "", err
	}
	port := parsePort(address)
	command = append([]string{"env", "PORT=" + strconv.Itoa(port)}, environment...)
	for _, argument := range stage.Command {
		command = append(command, config.ExpandPort(argument, port))
	}
	return command, config.ExpandPort(stage.HandlerURL, port), nil
}
