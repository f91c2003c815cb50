package integration

import (
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/bench/clustertest"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/ops/timeline"
	"example.com/vireo/internal/planning/workload"
	"example.com/vireo/internal/sys/testwait"
)

func TestMachinesKeepThePromisesUnderFaults(t *testing.T) {
	t.Parallel()
	throttle := newFault(workload.FaultThrottle, "dispatcher:scan", 0.2, 0.5)
	throttle.Factor = 0.5
	w := loadWorkload(t, 4, throttle, newFault(workload.FaultKill, "worker:scan", 1, 0.5),
		newFault(workload.FaultKill, "leader", 1.5, 0), newFault(workload.FaultKill, "worker:index", 2.5, 0))
	// The poison stage follows an external effect on its machine.
	w.Stages[2].Effect, w.Stages[3].Effect, w.Streams[1].Poison.Stage = "idempotent", "transactional", "index"
	w.Stages[0].OutputBytes, w.Stages[3].OutputBytes = new(4096), new(0)
	result := runLayout(t, w, workload.Layout{SlotCount: 2, HostsAllStages: true})
	requirePromisesKept(t, result)
	require.Positive(t, result.FailureCodes["stage_error"])
}

// newExistingServices returns a service that knows nothing of Vireo, beside a model server.
func newExistingServices() http.Handler {
	routes := http.NewServeMux()
	routes.HandleFunc("PUT /upper", func(response http.ResponseWriter, r *http.Request) {
		if body, _ := io.ReadAll(r.Body); len(body) == 0 || r.Header.Get("Accept") != "text/plain" {
			http.Error(response, "no text", http.StatusUnprocessableEntity)
		} else {
			_, _ = io.WriteString(response, strings.ToUpper(string(body)))
		}
	})
	routes.HandleFunc("GET /v2/models/m/ready", func(http.ResponseWriter, *http.Request) {})
	routes.HandleFunc("GET /v2/models/m", func(response http.ResponseWriter, _ *http.Request) {
		_, _ = io.WriteString(response, `{"name": "m", "inputs": [{"name": "text", "datatype": "BYTES", "shape": [-1, 1]}]}`)
	})
	routes.HandleFunc("POST /v2/models/m/infer", func(response http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		_, _ = strings.NewReplacer(`"inputs"`, `"outputs"`, "SECRET", "[redacted]").WriteString(response, string(body))
	})
	return routes
}

func TestGroupOfExistingServicesReportsEachStage(t *testing.T) {
	t.Parallel()
	server := httptest.NewServer(newExistingServices())
	t.Cleanup(server.Close)
	file, err := config.Parse(fmt.Appendf(nil, `streams: [{name: team, deadline: 30s}]
stages:
  - {name: upper, effect: none, group: clean, handler_url: "%[1]s/upper", protocol: document, method: PUT, concurrency: 4, headers: {Accept: text/plain}}
  - {name: redact, effect: none, group: clean, handler_url: "%[1]s/v2/models/m/infer", protocol: inference}
`, server.URL))
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	cluster := clustertest.Start(t, options)
	sdk, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.Token))
	require.NoError(t, err)
	defer sdk.Close()

	answer, err := sdk.Submit(t.Context(), client.Request{Stream: "team", Payload: []byte("a secret")})
	require.NoError(t, err)
	require.Equal(t, "A [redacted]", string(answer.Result))
	require.Len(t, answer.Stages, 2)
	require.Positive(t, answer.Stages[1].RunUs)

	answer, _ = sdk.Submit(t.Context(), client.Request{Stream: "team"})
	require.Equal(t, client.StatusFailed, answer.Status)
	require.Contains(t, answer.Error.Message, "status 422: no text")
	require.Len(t, answer.Stages, 1)
}

func TestMachineServesItsOtherStagesWhileOneIsNotReady(t *testing.T) {
	t.Parallel()
	var downPath atomic.Value
	downPath.Store("")
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, r *http.Request) {
		if r.URL.Path == downPath.Load() {
			response.WriteHeader(http.StatusServiceUnavailable)
		}
	}))
	t.Cleanup(server.Close)
	file, err := config.Parse(fmt.Appendf(nil, `
streams: [{name: a, deadline: 1m, route: [a]}, {name: b, deadline: 1m, route: [b]}, {name: both, deadline: 1m}]
stages:
  - {name: a, effect: none, group: all, slots: 2, handler_url: "%[1]s/a", protocol: document}
  - {name: b, effect: none, group: all, handler_url: "%[1]s/b", protocol: document, send: auto}
`, server.URL))
	require.NoError(t, err)
	options, err := localcluster.NewFileOptions(file, 1)
	require.NoError(t, err)
	cluster := clustertest.Start(t, options)
	sdk, err := client.Dial(t.Context(), cluster.NewClientConfig(cluster.Token))
	require.NoError(t, err)
	defer sdk.Close()
	submit := func(request client.Request) client.Status {
		answer, _ := sdk.Submit(t.Context(), request)
		return answer.Status
	}
	testwait.Until(t, "the status lists one machine with two slots", func() bool {
		machines := timeline.DescribeMachines([]*pb.CellStatus{clustertest.GetStatus(t, cluster.Admin, 0)})
		return slices.Equal([]string{"Machines that host a, b: 1, with 2 slots."}, machines)
	})
	for downIndex, names := range [][2]string{{"a", "b"}, {"b", "a"}} {
		down, other := names[0], names[1]
		testwait.Until(t, "both stages serve", func() bool { return submit(client.Request{Stream: "both"}) == client.StatusSucceeded })
		downPath.Store("/" + down)
		waiting := client.Request{Stream: "both", Key: down, NoWait: true}
		require.Equal(t, client.StatusAccepted, submit(waiting))
		testwait.Until(t, "only the other stage has replicas", func() bool {
			status, err := cluster.Admin.GetStatus(t.Context(), &pb.GetStatusRequest{})
			return err == nil && status.Stages[downIndex].Workers == 0 && status.Stages[1-downIndex].Workers == 2
		})
		require.Equal(t, client.StatusSucceeded, submit(client.Request{Stream: other}))
		downPath.Store("")
		waiting.NoWait = false
		answer, err := sdk.Get(t.Context(), waiting)
		require.NoError(t, err, answer.Error)
	}
}
