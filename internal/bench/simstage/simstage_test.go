package simstage

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"log/slog"
	"net"
	"os"
	"path/filepath"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/cespare/xxhash/v2"
	"github.com/stretchr/testify/require"

	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/protocol/secret"
	"example.com/vireo/stage"
)

const testWorkload = `{"name": "t", "seed": 1, "warmup_s": 5, "duration_s": 60, "payload_bytes": 45, "noise": {},
	"stages": [
		{"name": "scan", "effect": "transactional", "max_batch": 8, "cost": {"setup_ms": 2, "item_ms": 1, "size_exponent": 1}},
		{"name": "index", "effect": "idempotent", "max_batch": 8, "cost": {"setup_ms": 1, "size_exponent": 1}},
		{"name": "mail", "effect": "at_most_once", "max_batch": 8, "cost": {"setup_ms": 1, "size_exponent": 1}}],
	"streams": [{"name": "s", "rate": 1, "deadline_ms": 100, "size_kib": {"median": 1, "sigma": 0, "max": 1}, "types": {"pdf": 1}}],
	"events": [{"kind": "cost", "target": "scan", "at_s": 100, "factor": 2}]}`

func startIndex(t *testing.T, recordPath string) (endpoint Endpoint, stop func()) {
	t.Helper()
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", "127.0.0.1:0")
	require.NoError(t, err)
	ctx, cancel := context.WithCancel(t.Context())
	endpoint = Endpoint{Address: listener.Addr().String(), Token: secret.Generate()}
	exit := make(chan error)
	go func() { exit <- ServeIndex(ctx, listener, endpoint.Token, recordPath, slog.New(slog.DiscardHandler)) }()
	stop = sync.OnceFunc(func() { cancel(); require.NoError(t, <-exit) })
	t.Cleanup(stop)
	return endpoint, stop
}

func startHandler(t *testing.T, stageName string, options WorkerOptions) *handler {
	t.Helper()
	var err error
	options.Workload, err = workload.Parse([]byte(testWorkload))
	require.NoError(t, err)
	resources, err := newSlotResources(options)
	require.NoError(t, err)
	h := newHandler(stageName, stageName, 0, options)
	h.slotResources, h.subscription = resources, &subscription{endpoint: options.Index, workerName: "w"}
	t.Cleanup(func() { require.NoError(t, h.close()) })
	go h.subscription.run(t.Context())
	require.NoError(t, h.CheckReadiness(t.Context()))
	return h
}

func runItem(t *testing.T, h *handler, input []byte) stage.Result {
	t.Helper()
	key := fmt.Sprint("key:", h.stageIndex)
	results, err := h.HandleBatch(t.Context(), []stage.Item{{IdempotencyKey: key, Payload: EncodePayload(7, 45), Input: input}})
	require.NoError(t, err)
	return results[0]
}

func listRecordKinds(t *testing.T, path string) (kinds []RecordKind) {
	t.Helper()
	require.NoError(t, ReadRecords(path, func(record Record) error {
		kinds = append(kinds, record.Kind)
		return nil
	}))
	return kinds
}

func TestPayloadIsPaddedWithSplitMix64(t *testing.T) {
	// 0xe220a8397b1dcdaf is the generator's published first output for seed 0.
	expected := append(make([]byte, 8), 0xaf, 0xcd, 0x1d, 0x7b, 0x39)
	if actual := EncodePayload(0, 13); !bytes.Equal(actual, expected) {
		t.Errorf("payload = %x, expected %x", actual, expected)
	}
}

func TestOutputsChainTheirInputsAndDifferOnEveryExecution(t *testing.T) {
	endpoint, _ := startIndex(t, filepath.Join(t.TempDir(), "records"))
	scan := startHandler(t, "scan", WorkerOptions{Index: endpoint})
	first, second := runItem(t, scan, nil), runItem(t, scan, nil)
	if bytes.Equal(first.Output, second.Output) || len(first.Output) != 45 {
		t.Errorf("outputs = %x and %x", first.Output, second.Output)
	}
	if expected := append(EncodePayload(7, 8), first.Output[:16]...); !bytes.Equal(first.Effect, expected) {
		t.Errorf("effect = %x, expected %x", first.Effect, expected)
	}
	output := runItem(t, startHandler(t, "index", WorkerOptions{Index: endpoint}), first.Output).Output
	digest := xxhash.Sum64(append(EncodePayload(7, 45), first.Output...))
	if binary.LittleEndian.Uint64(output) != digest || !bytes.Equal(output[8:16], first.Output[8:16]) {
		t.Errorf("output %x does not continue %x", output, first.Output)
	}
}

func TestIndexKeepsTheFirstWriteAcrossARestartAndTheSinkKeepsAll(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records")
	var outputs [][]byte
	for range 2 {
		endpoint, stop := startIndex(t, path)
		index, mail := startHandler(t, "index", WorkerOptions{Index: endpoint}), startHandler(t, "mail", WorkerOptions{Index: endpoint})
		outputs = append(outputs, runItem(t, index, nil).Output, runItem(t, index, nil).Output)
		runItem(t, mail, nil)
		stop()
		content, err := os.ReadFile(path)
		require.NoError(t, errors.Join(err, os.WriteFile(path, append(content, content[:9]...), 0o600))) // a torn record
	}
	if distinct := slices.CompactFunc(outputs, bytes.Equal); len(distinct) != 1 {
		t.Errorf("one key gave the outputs %x", distinct)
	}
	expected := []RecordKind{RecordApplied, RecordDuplicate, RecordAppended, RecordDuplicate, RecordDuplicate, RecordAppended}
	if actual := listRecordKinds(t, path); !slices.Equal(actual, expected) {
		t.Errorf("record kinds = %v, expected %v", actual, expected)
	}
}

func TestBatchNeverTakesLessThanItsModelledTime(t *testing.T) {
	for _, burnsCPU := range []bool{false, true} {
		endpoint, _ := startIndex(t, filepath.Join(t.TempDir(), "records"))
		// The worker starts late, inside the cost event and the fault.
		require.NoError(t, SetConditions(t.Context(), endpoint, Conditions{
			MeasurementStart: time.Now().Add(-101 * time.Second), Slowdowns: map[string]float64{"w": 1.5, "other": 9},
		}))
		h := startHandler(t, "scan", WorkerOptions{Index: endpoint, BurnsCPU: burnsCPU})
		const expected = 9 * time.Millisecond // (2 + 1) * 2 * 1.5
		startTime := time.Now()
		runItem(t, h, nil)
		elapsed := time.Since(startTime)
		h.subscription.reportTimes(0)
		var totals ServiceTimes
		for totals.Modelled == 0 {
			var err error
			totals, err = FetchServiceTimes(t.Context(), endpoint)
			require.NoError(t, err)
		}
		if totals.Modelled != expected || totals.Busy < expected || elapsed < totals.Busy {
			t.Errorf("burn = %t: totals = %+v after %s, expected %s to be modelled", burnsCPU, totals, elapsed, expected)
		}
	}
}

func TestRunningWorkerFollowsTheConditions(t *testing.T) {
	endpoint, _ := startIndex(t, filepath.Join(t.TempDir(), "records"))
	h := startHandler(t, "scan", WorkerOptions{Index: endpoint})
	for _, step := range []struct {
		conditions Conditions
		expected   time.Duration
	}{
		{Conditions{Slowdowns: map[string]float64{"w": 4}}, 8 * time.Millisecond},
		{Conditions{MeasurementStart: time.Now().Add(-time.Hour)}, 4 * time.Millisecond},
		{Conditions{MeasurementStart: time.Now().Add(-time.Second)}, 2 * time.Millisecond},
	} {
		require.NoError(t, SetConditions(t.Context(), endpoint, step.conditions))
		for deadline := time.Now().Add(10 * time.Second); h.drawBatchTime(time.Now(), nil) != step.expected; time.Sleep(time.Millisecond) {
			if time.Now().After(deadline) {
				t.Fatalf("%+v: setup takes %s, expected %s", step.conditions, h.drawBatchTime(time.Now(), nil), step.expected)
			}
		}
	}
}

func TestPoisonDocumentHasNoEffect(t *testing.T) {
	path := filepath.Join(t.TempDir(), "records")
	endpoint, _ := startIndex(t, path)
	hasCrashed := false
	h := startHandler(t, "mail", WorkerOptions{Index: endpoint, Crash: func() { hasCrashed = true }})
	poison := &workload.Poison{Probability: 1, Stage: "mail"}
	h.workload.Streams[0].Poison = poison
	items := []stage.Item{{Payload: EncodePayload(7, 8)}, {Payload: EncodePayload(1<<64-1, 8)}} // the second has no stream
	ctx, cancel := context.WithTimeout(t.Context(), 50*time.Millisecond)
	defer cancel()

	poison.Mode = workload.PoisonError
	if results, err := h.HandleBatch(ctx, items); err != nil || results[0].Err == nil || results[1].Err != nil {
		t.Errorf("error mode: results = %v, error = %v", results, err)
	}
	poison.Mode = workload.PoisonHang
	if _, err := h.HandleBatch(ctx, items); !errors.Is(err, context.DeadlineExceeded) || hasCrashed {
		t.Errorf("hang mode: error = %v, crashed = %t", err, hasCrashed)
	}
	poison.Mode = workload.PoisonCrash
	if _, _ = h.HandleBatch(ctx, items); !hasCrashed {
		t.Error("crash mode did not crash")
	}
	if kinds := listRecordKinds(t, path); len(kinds) != 3 {
		t.Errorf("%d writes, expected one per batch", len(kinds))
	}
}

func FuzzApplyWrites(f *testing.F) {
	f.Add(appendRecord(appendRecord(nil, RecordApplied, "k", []byte("a")), RecordApplied, "k", []byte("b")))
	f.Add([]byte{byte(RecordAppended), 9, 9})
	x, err := openIndex(filepath.Join(f.TempDir(), "records"))
	if err != nil {
		f.Fatal(err)
	}
	defer x.file.Close()
	f.Fuzz(func(t *testing.T, writes []byte) {
		if validateWrites(writes) != nil {
			return
		}
		reply, err := x.applyWrites(slices.Clone(writes), nil)
		require.NoError(t, errors.Join(err, validateWrites(reply)))
	})
}

func TestIndexServiceRefusesAWrongOrMissingToken(t *testing.T) {
	endpoint, _ := startIndex(t, filepath.Join(t.TempDir(), "records"))
	for _, endpoint.Token = range []secret.Token{"", secret.Generate()} {
		require.ErrorIs(t, SetConditions(t.Context(), endpoint, Conditions{}), errWrongToken)
		require.ErrorIs(t, (&indexClient{endpoint: endpoint}).connect(t.Context()), errWrongToken)
	}
}
