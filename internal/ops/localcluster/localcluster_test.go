package localcluster

import (
	"fmt"
	"net"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/sys/testwait"
)

func TestReservedPortIsFreeForTheChildButNotForAnotherCluster(t *testing.T) {
	var first, second PortSet
	defer first.ReleaseAll()
	address, err := first.ReserveAny()
	require.NoError(t, err)
	if second.reserve(address) == nil {
		t.Errorf("%s was reserved twice", address)
	}
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer listener.Close()
	if first.ReleaseAll(); second.reserve(address) == nil {
		t.Errorf("%s was reserved while a program listens on it", address)
	}
}

func TestPinnedPortOfAStoppedClusterIsFreeOnlyForItsRestart(t *testing.T) {
	var owner, other PortSet
	defer owner.ReleaseAll()
	defer other.ReleaseAll()
	address, err := owner.ReserveAny()
	require.NoError(t, err)
	pin, err := PinAddress(address)
	require.NoError(t, err)
	defer pin.Close()
	owner.ReleaseAll()
	require.ErrorIs(t, other.reserveUnpinned(address), syscall.EADDRINUSE)
	testwait.Until(t, "the owner holds the address again", func() bool { return owner.hold(address) == nil })
}

func TestStopUnlocksTheDirectoryWhileAForkHoldsItsDescriptor(t *testing.T) {
	options := Options{DataDirectory: t.TempDir()}
	stopped, restarted := &Cluster{options: options}, &Cluster{options: options}
	require.NoError(t, stopped.lockDirectory(t.Context()))
	inheritedDescriptor, err := syscall.Dup(int(stopped.lock.Fd()))
	require.NoError(t, err)
	defer func() { _ = syscall.Close(inheritedDescriptor) }()
	stopped.Stop()
	defer restarted.Stop()
	require.NoError(t, restarted.lockDirectory(t.Context()))
}

func TestFileReplicasAreDistributedOverCells(t *testing.T) {
	file, err := config.Parse([]byte("stages: [{name: a, effect: none, replicas: 5}, {name: b, effect: none}]\nstreams: [{name: s, deadline: 1s}]"))
	require.NoError(t, err)
	counts := [2]map[string]int{{}, {}}
	for _, worker := range ListFileWorkers(file, 2, 1) {
		counts[worker.Cell][worker.Stage] += worker.SlotCount
	}
	require.Equal(t, [2]map[string]int{{"a": 3, "b": 1}, {"a": 2, "b": 1}}, counts)
}

func TestGroupMustRunAsServicesOrAsOneProgram(t *testing.T) {
	for handlers, expectedError := range map[[2]string]string{
		{"command: [x]", "command: [x]"}:                           "",
		{"handler_url: 'http://a/1'", "handler_url: 'http://a/2'"}: "",
		{"command: [x]", "command: [y]"}:                           "their command is the same",
		{"command: [x]", "command: [x], handler_url: 'http://a/'"}: "both need a handler_url",
		{"command: [x]", "max_batch: 1"}:                           "needs a handler_url or a command",
	} {
		file, err := config.Parse(fmt.Appendf(nil, "stages: [{name: a, effect: none, group: g, %s}, {name: b, effect: none, group: g, %s}]\n"+
			"streams: [{name: s, deadline: 1s}]", handlers[0], handlers[1]))
		require.NoError(t, err)
		if _, err = NewFileOptions(file, 1); expectedError == "" {
			require.NoError(t, err)
		} else {
			require.ErrorContains(t, err, expectedError)
		}
	}
}
