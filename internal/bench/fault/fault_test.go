package fault

import (
	"context"
	"errors"
	"io"
	"io/fs"
	"maps"
	"net"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/protocol/transport"
)

func TestRelayHoldsDataAndCloseUntilHealed(t *testing.T) {
	for _, isolatedEnd := range []string{"caller", "callee"} {
		relay, err := StartRelay()
		require.NoError(t, err)
		t.Cleanup(relay.Close)
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		caller, err := transport.Dialer{Proxy: relay.FormatURL("caller")}.DialTCP(t.Context(), listener.Addr().String())
		require.NoError(t, err)
		callee, err := listener.Accept()
		require.NoError(t, errors.Join(err, listener.Close()))

		address := map[string]string{"callee": listener.Addr().String()}[isolatedEnd]
		node := &localcluster.Node{Name: isolatedEnd, Address: address}
		relay.Partition(node)
		_, err = caller.Write([]byte("held"))
		require.NoError(t, errors.Join(err, caller.Close(), callee.SetReadDeadline(time.Now().Add(100*time.Millisecond))))
		if count, err := callee.Read(make([]byte, 1)); !errors.Is(err, os.ErrDeadlineExceeded) {
			t.Errorf("%s isolated: Read = %d, %v; expected silence", isolatedEnd, count, err)
		}
		relay.Heal(node)
		require.NoError(t, callee.SetReadDeadline(time.Time{}))
		if data, err := io.ReadAll(callee); err != nil || string(data) != "held" {
			t.Errorf("%s healed: read %q, %v", isolatedEnd, data, err)
		}
		require.NoError(t, callee.Close())
	}
}

func TestRelayAffectsOnlyRoutesThatLeaveTheGroup(t *testing.T) {
	relay := &Relay{conditions: map[string]*condition{}}
	first, second, other := &localcluster.Node{Name: "first"}, &localcluster.Node{Name: "second", Address: "second:1"}, &localcluster.Node{Name: "other", Address: "other:1"}
	expectRoute := func(from, to *localcluster.Node, expectedDelay time.Duration, isIsolated bool) {
		t.Helper()
		delay, changed := relay.readRoute(socksRequest{from.Name, to.Address})
		require.Equal(t, expectedDelay, delay)
		require.Equal(t, isIsolated, changed != nil)
	}
	relay.Delay(time.Second, first, second)
	expectRoute(first, second, 0, false)
	expectRoute(first, other, time.Second, false)
	expectRoute(other, second, time.Second, false)
	relay.Partition(first, second)
	expectRoute(first, second, 0, false)
	expectRoute(other, second, 0, true)
	relay.Heal(first, second)
	expectRoute(other, second, 0, false)
}

func TestRelayDelaysDataInOrderWithoutLimitingItsRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		relay, node := &Relay{conditions: map[string]*condition{}}, &localcluster.Node{Name: "caller"}
		caller, source := net.Pipe()
		target, callee := net.Pipe()
		go relay.forward(t.Context(), socksRequest{user: node.Name}, source, target)
		relay.Delay(time.Second, node)
		start := time.Now()
		for _, text := range []string{"a", "b", "c"} {
			_, err := caller.Write([]byte(text))
			require.NoError(t, err)
			synctest.Wait()
			relay.Heal(node)
		}
		require.NoError(t, caller.Close())
		data, err := io.ReadAll(callee)
		require.NoError(t, err)
		require.Equal(t, "abc", string(data))
		require.Equal(t, time.Second, time.Since(start))
	})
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

// signalLog records when a process would be stopped and continued.
type signalLog struct {
	signals []syscall.Signal
	times   []time.Time
}

func (log *signalLog) SendSignal(signal syscall.Signal) error {
	log.signals, log.times = append(log.signals, signal), append(log.times, time.Now())
	return nil
}

func TestThrottleStopsAProcessForItsShareAndLeavesItRunning(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithTimeout(t.Context(), 42*time.Millisecond)
		defer cancel()
		var log signalLog
		require.NoError(t, Throttle(ctx, &log, 20*time.Millisecond, 0.25))
		require.Equal(t, slices.Repeat([]syscall.Signal{syscall.SIGSTOP, syscall.SIGCONT}, 3), log.signals)
		for index, expectedMs := range []int64{0, 5, 20, 25, 40, 45} {
			require.Equal(t, expectedMs, log.times[index].Sub(log.times[0]).Milliseconds())
		}
	})
}
