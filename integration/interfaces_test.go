package integration

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/bench/simstage"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/workload"
)

const (
	benchmarkDeadline = time.Second
	// refusalBackoff keeps a refused caller from spinning.
	refusalBackoff = 20 * time.Millisecond
	storedKeyCount = 128
)

// interfaceLoad is a cluster with free stages and the clients that call it.
type interfaceLoad struct {
	cluster      *localcluster.Cluster
	sdk          *client.Client
	http         *http.Client
	urls         []string
	streamCount  int
	payloadBytes int
	lastID       atomic.Uint64
}

// callFunc makes the call for a document, and returns the length of the result.
type callFunc func(load *interfaceLoad, ctx context.Context, documentID uint64) (resultBytes int, status client.Status)

// BenchmarkInterface keeps a fixed number of calls open on each public
// interface. Run it with -benchtime 3s; docs/performance.md has the figures.
func BenchmarkInterface(b *testing.B) {
	for _, shape := range []struct{ payloadBytes, streamCount, callerCount int }{
		{256, 40, 1024}, {256, 400, 1024}, {4 << 10, 40, 256}, {4 << 10, 400, 256}, {256 << 10, 40, 16}, {256 << 10, 400, 16},
	} {
		b.Run(fmt.Sprintf("payload=%d/streams=%d", shape.payloadBytes, shape.streamCount), func(b *testing.B) {
			load := startInterfaceLoad(b, shape.payloadBytes, shape.streamCount)
			load.storeOutcomes(b, shape.callerCount)
			b.Run("sdk_submit", func(b *testing.B) { load.measure(b, shape.callerCount, (*interfaceLoad).submitBySDK) })
			b.Run("http_post", func(b *testing.B) { load.measure(b, shape.callerCount, (*interfaceLoad).submitByHTTP) })
			b.Run("sdk_get", func(b *testing.B) { load.measure(b, shape.callerCount, (*interfaceLoad).getBySDK) })
			b.Run("http_get", func(b *testing.B) { load.measure(b, shape.callerCount, (*interfaceLoad).getByHTTP) })
		})
	}
}

// BenchmarkLargePayloadFlood offers 256 MiB of payloads at once. The excess
// should be refused, with no late result and bounded memory.
func BenchmarkLargePayloadFlood(b *testing.B) {
	load := startInterfaceLoad(b, 256<<10, 40)
	b.Run("sdk_submit", func(b *testing.B) { load.measure(b, 1024, (*interfaceLoad).submitBySDK) })
	b.Run("http_post", func(b *testing.B) { load.measure(b, 1024, (*interfaceLoad).submitByHTTP) })
}

func startInterfaceLoad(b *testing.B, payloadBytes, streamCount int) *interfaceLoad {
	w, err := workload.Load("../workloads/throughput.json")
	require.NoError(b, err)
	template := w.Streams[0]
	template.Rate, template.DeadlineMs = 100, float64(benchmarkDeadline.Milliseconds())
	w.PayloadBytes, w.Streams = payloadBytes, nil
	for index := range streamCount {
		template.Name = "stream-" + strconv.Itoa(index)
		w.Streams = append(w.Streams, template)
	}
	encoded, err := json.Marshal(w)
	require.NoError(b, err)
	cluster := clustertest.Start(b, clustertest.NewSimulationOptions(b, encoded, replicasPerStage))
	load := &interfaceLoad{
		cluster: cluster, sdk: dialCluster(b, cluster), urls: cluster.ListGatewayURLs(), streamCount: streamCount, payloadBytes: payloadBytes,
		http: &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 1024}},
	}
	b.Cleanup(load.http.CloseIdleConnections)
	return load
}

// storeOutcomes submits the documents that the reads ask for.
func (l *interfaceLoad) storeOutcomes(b *testing.B, callerCount int) {
	var callers errgroup.Group
	callers.SetLimit(callerCount)
	for documentID := range uint64(storedKeyCount) {
		callers.Go(func() error {
			for {
				switch _, status := l.submitBySDK(b.Context(), documentID); status {
				case client.StatusSucceeded:
					return nil
				case client.StatusRefused:
					time.Sleep(refusalBackoff)
				default:
					return fmt.Errorf("document %d is %s", documentID, status)
				}
			}
		})
	}
	require.NoError(b, callers.Wait())
	l.lastID.Store(storedKeyCount)
}

func (l *interfaceLoad) nameRequest(documentID uint64) client.Request {
	return client.Request{Stream: "stream-" + strconv.FormatUint(documentID%uint64(l.streamCount), 10), Key: strconv.FormatUint(documentID, 10)}
}

func (l *interfaceLoad) submitBySDK(ctx context.Context, documentID uint64) (int, client.Status) {
	request := l.nameRequest(documentID)
	request.Payload = simstage.EncodePayload(documentID, l.payloadBytes)
	answer, _ := l.sdk.Submit(ctx, request)
	return len(answer.Result), answer.Status
}

func (l *interfaceLoad) getBySDK(ctx context.Context, documentID uint64) (int, client.Status) {
	answer, _ := l.sdk.Get(ctx, l.nameRequest(documentID%storedKeyCount))
	return len(answer.Result), answer.Status
}

func (l *interfaceLoad) submitByHTTP(ctx context.Context, documentID uint64) (int, client.Status) {
	return l.callHTTP(ctx, http.MethodPost, documentID, "", bytes.NewReader(simstage.EncodePayload(documentID, l.payloadBytes)))
}

func (l *interfaceLoad) getByHTTP(ctx context.Context, documentID uint64) (int, client.Status) {
	documentID %= storedKeyCount
	return l.callHTTP(ctx, http.MethodGet, documentID, "/"+l.nameRequest(documentID).Key, nil)
}

func (l *interfaceLoad) callHTTP(ctx context.Context, method string, documentID uint64, pathSuffix string, body io.Reader) (int, client.Status) {
	name := l.nameRequest(documentID)
	url := l.urls[documentID%uint64(len(l.urls))] + "/v1/streams/" + name.Stream + "/requests" + pathSuffix
	request, err := http.NewRequestWithContext(ctx, method, url, body)
	if err != nil {
		return 0, client.Status(err.Error())
	}
	request.Header.Set("Authorization", "Bearer "+l.cluster.Token)
	request.Header.Set("Idempotency-Key", name.Key)
	response, err := l.http.Do(request)
	if err != nil {
		return 0, client.Status(err.Error())
	}
	defer response.Body.Close()
	var answer struct {
		Status client.Status
		Result []byte
	}
	if err := json.NewDecoder(response.Body).Decode(&answer); err != nil {
		return 0, client.Status(err.Error())
	}
	_, _ = io.Copy(io.Discard, response.Body) // lets the connection be reused
	return len(answer.Result), answer.Status
}

// measure makes callerCount callers obtain b.N results between them.
func (l *interfaceLoad) measure(b *testing.B, callerCount int, call callFunc) {
	var claimedCount, refusalCount atomic.Int64
	latencies := make([]time.Duration, b.N)
	before := l.cluster.MeasureUsage()
	var callers sync.WaitGroup
	b.ResetTimer()
	for range callerCount {
		callers.Go(func() {
			for index := claimedCount.Add(1) - 1; index < int64(b.N) && !b.Failed(); {
				start := time.Now()
				switch resultBytes, status := call(l, b.Context(), l.lastID.Add(1)); {
				case status == client.StatusRefused:
					refusalCount.Add(1)
					time.Sleep(refusalBackoff)
				case status != client.StatusSucceeded || resultBytes != l.payloadBytes:
					b.Errorf("got %s with %d bytes, expected a result of %d", status, resultBytes, l.payloadBytes)
				default:
					latencies[index], index = time.Since(start), claimedCount.Add(1)-1
				}
			}
		})
	}
	callers.Wait()
	b.StopTimer()

	slices.Sort(latencies)
	onTimeCount, _ := slices.BinarySearch(latencies, benchmarkDeadline)
	resultCount := float64(b.N)
	b.ReportMetric(resultCount/b.Elapsed().Seconds(), "results/s")
	b.ReportMetric(latencies[b.N/2].Seconds()*1000, "p50-ms")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1000, "p99-ms")
	b.ReportMetric(100*float64(b.N-onTimeCount)/resultCount, "late-%")
	b.ReportMetric(float64(refusalCount.Load())/resultCount, "refusals/result")
	for role, after := range l.cluster.MeasureUsage() {
		if role == localcluster.RoleGateway || role == localcluster.RoleLog {
			b.ReportMetric(float64((after.CPU-before[role].CPU).Microseconds())/resultCount, string(role)+"-cpu-µs")
			b.ReportMetric(float64(after.ResidentBytes>>20), string(role)+"-MiB")
		}
	}
}
