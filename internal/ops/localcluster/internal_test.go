package localcluster

import (
	"errors"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"reflect"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/transport"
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

func TestRelayHoldsDataAndCloseUntilHealed(t *testing.T) {
	for _, isolatedEnd := range []string{"caller", "callee"} {
		relay, err := startRelay()
		require.NoError(t, err)
		t.Cleanup(relay.close)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		caller, err := transport.Dialer{Proxy: relay.formatURL("caller")}.DialTCP(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		callee, err := listener.Accept()
		require.NoError(t, errors.Join(err, listener.Close()))

		address := map[string]string{"callee": listener.Addr().String()}[isolatedEnd]
		relay.isolate(isolatedEnd, address)
		_, err = caller.Write([]byte("held"))
		require.NoError(t, errors.Join(err, caller.Close(), callee.SetReadDeadline(time.Now().Add(100*time.Millisecond))))
		if count, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s isolated: Read = %d, %v; expected silence", isolatedEnd, count, err)
		}
		relay.reconnect(isolatedEnd, address)
		require.NoError(t, callee.SetReadDeadline(time.Time{}))
		if data, err := io.ReadAll(callee); err != nil || string(data) != "held" {
			t.Errorf("%s healed: read %q, %v", isolatedEnd, data, err)
		}
		require.NoError(t, callee.Close())
	}
}

func readTree(t *testing.T, directory string) map[string]string {
	files := map[string]string{}
	require.NoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(filepath.Join(directory, path))
		files[path] = string(content)
		return err
	}))
	return files
}

func TestMirrorFollowsEveryKindOfChange(t *testing.T) {
	source, target := t.TempDir(), filepath.Join(t.TempDir(), "copy")
	write := func(name, content string) error {
		return os.WriteFile(filepath.Join(source, name), []byte(content), 0o600)
	}
	require.NoError(t, errors.Join(os.Mkdir(filepath.Join(source, "raft"), 0o700), write("raft/deleted", "1"), write("overwritten", "2"), write("replaced", "3"), write("old", "4")))
	time.Sleep(2 * timestampResolution)
	mirror, err := newMirror(source, target)
	require.NoError(t, errors.Join(err, mirror.update()))
	require.NoError(t, errors.Join(os.RemoveAll(filepath.Join(source, "raft")), write("overwritten", "5"), write("added", "6"),
		os.Rename(filepath.Join(source, "old"), filepath.Join(source, "replaced")), mirror.update()))
	if actual, expected := readTree(t, target), readTree(t, source); !maps.Equal(actual, expected) {
		t.Errorf("copy = %v, expected %v", actual, expected)
	}
}

func TestFileReplicasAreDistributedOverCells(t *testing.T) {
	file, err := config.Parse([]byte("stages: [{name: a, effect: none, replicas: 5}, {name: b, effect: none}]\nstreams: [{name: s, deadline: 1s}]"))
	require.NoError(t, err)
	options, err := NewFileOptions(file, 2)
	if expected := [][][]int{{{3, 1}}, {{2, 1}}}; err != nil || !reflect.DeepEqual(options.Replicas, expected) {
		t.Errorf("replicas = %v, error = %v; expected %v", options.Replicas, err, expected)
	}
}

func TestWorkersGetTheWorkloadWithoutItsRateSeries(t *testing.T) {
	ramp, err := workload.LoadBuiltin("demo")
	require.NoError(t, err)
	require.NoError(t, ramp.RampUp(0.2))
	options, err := NewWorkloadOptions(ramp, "", workload.Fleet{{{1, 1, 1, 1, 1, 1}}}, "")
	require.NoError(t, err)
	parsed, err := workload.Parse(options.Simulation.Workload)
	require.NoError(t, err)
	require.Nil(t, parsed.Streams[0].RateSeries)
	require.NotNil(t, ramp.Streams[0].RateSeries)
}
