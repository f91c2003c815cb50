package kubernetes

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/client"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
)

const (
	mailStream = "{name: mail, deadline: 1s}"
	// The states of a log container.
	readyState, runningState, crashedState = `"ready": true, "state": {"running": {}}`, `"state": {"running": {}}`, `"restartCount": 3, "state": {"waiting": {}}`
)

// mockRelease is the API server and the only active cell of the release "docs". It uses no sockets, so that it runs in synctest.
type mockRelease struct {
	pb.AdminClient
	*API
	server *mockServer
	cells  []config.Cell
	chain  *pb.Chain
	stages []*pb.StageStatus
	// connectError and applyError fail a connection and a change.
	connectError, applyError error
	// workloads returns the JSON of each object or list that server does not store, by path.
	workloads map[string]func() string
	// changes has the method and the path of each change to workloads.
	changes []string
}

func parseChain(t *testing.T, stages, streams string) *pb.Chain {
	file, err := config.Parse(fmt.Appendf(nil, "stages: [{name: decode, effect: none}, %s]\nstreams: [%s]", stages, streams))
	require.NoError(t, err)
	return file.Chain()
}

func createRelease(t *testing.T, stages string) *mockRelease {
	r := &mockRelease{server: &mockServer{objects: map[string]object{}}, chain: parseChain(t, stages, mailStream), workloads: map[string]func() string{}}
	r.API = &API{namespaceURL: "http://api.invalid", client: &http.Client{Transport: r}}
	r.cells, r.chain.Version = loadExampleFile(t).Cells[:1], 1
	require.NoError(t, r.CreateCluster(t.Context(), "docs", provision.Options{Chain: r.chain, Cells: r.cells}, nil))
	r.setLogPods(readyState)
	return r
}

// setLogPods lists one pod of cell 0 for each state. All have the template hash "old".
func (r *mockRelease) setLogPods(states ...string) {
	var pods []string
	for index, state := range states {
		pods = append(pods, fmt.Sprintf(`{"metadata": {"name": "docs-log-0-%d", "labels": {%q: "old"}},
			"status": {"containerStatuses": [{"name": "log", %s}]}}`, index, templateHashLabel, state))
	}
	r.workloads["pods"] = func() string { return `{"items": [` + strings.Join(pods, ",") + `]}` }
}

func (r *mockRelease) RoundTrip(request *http.Request) (*http.Response, error) {
	response, path := httptest.NewRecorder(), strings.TrimPrefix(request.URL.Path, "/")
	switch getContent, exists := r.workloads[path]; {
	case !exists:
		r.server.ServeHTTP(response, request)
	case request.Method == http.MethodGet:
		_, _ = response.WriteString(getContent())
	default:
		r.changes = append(r.changes, request.Method+" "+request.URL.RequestURI())
		if request.Method == http.MethodDelete {
			delete(r.workloads, path)
		}
	}
	return response.Result(), nil
}

func (r *mockRelease) GetStatus(context.Context, *pb.GetStatusRequest, ...grpc.CallOption) (*pb.CellStatus, error) {
	return &pb.CellStatus{CellCount: 1, Stages: r.stages}, nil
}

func (r *mockRelease) GetChain(_ context.Context, request *pb.GetChainRequest, _ ...grpc.CallOption) (*pb.Chain, error) {
	if request.Cell > 0 {
		return nil, pb.NewUnknownCellError(uint64(request.Cell), 1)
	}
	return proto.CloneOf(r.chain), nil
}

func (r *mockRelease) ApplyChain(_ context.Context, request *pb.ApplyChainRequest, _ ...grpc.CallOption) (*pb.Chain, error) {
	if r.applyError == nil && !request.DryRun {
		r.chain = request.Chain
	}
	return request.Chain, r.applyError
}

// prepareRevision runs the job "init". The cells, the chain and the template hash of revision default to the present ones.
func (r *mockRelease) prepareRevision(t *testing.T, revision Revision) error {
	revision.Release = "docs"
	if revision.Cells == nil {
		revision.Cells = r.cells
	}
	if revision.Chain == nil {
		revision.Chain = r.chain
	}
	if revision.LogTemplateHash == "" {
		revision.LogTemplateHash = "old"
	}
	if err := r.CheckCluster(t.Context(), "docs", revision.Cells, nil); err != nil {
		return err
	}
	return r.PrepareRollout(t.Context(), revision, func(ctx context.Context) (pb.AdminClient, error) {
		if status.Code(r.connectError) == codes.Unavailable {
			<-ctx.Done()
		}
		return r, r.connectError
	}, t.Output())
}

func TestSettingsSuitTheWorkersOfBothRevisionsDuringARollout(t *testing.T) {
	const canary, nextCanary = "canary: {version: v2, share: 0.1}", "canary: {version: v3, share: 0.1}"
	for name, test := range map[string]struct {
		before, after, version, expected string
		expectsWait                      bool
	}{
		"reads the payload again": {before: "ignores_payload: true"},
		"ignores the payload":     {after: "ignores_payload: true", expectsWait: true},
		"other batch_by":          {before: "batch_by: [a]", after: "batch_by: [b]", expected: "batch_by: [a, b]", expectsWait: true},
		"promoted canary":         {before: canary, version: "v2"},
		"promoted and next":       {before: canary, after: nextCanary, version: "v2", expected: nextCanary},
		"abandoned canary":        {before: canary, version: "v1", expected: canary, expectsWait: true},
		"promotion rolled back":   {after: canary, version: "v2", expectsWait: true},
		"unrelated setting":       {after: "max_batch: 7"},
	} {
		t.Run(name, func(t *testing.T) {
			formatStage := func(keys string) string { return "{name: index, effect: none, " + keys + "}" }
			r := createRelease(t, formatStage(test.before))
			revision := Revision{Chain: parseChain(t, formatStage(test.after), mailStream), Workers: []string{"decode=v2", "index=" + cmp.Or(test.version, "v1")}}
			require.NoError(t, r.prepareRevision(t, revision))
			require.True(t, proto.Equal(parseChain(t, formatStage(test.expected), mailStream).Stages[1], r.chain.Stages[1]), r.chain.Stages[1])
			require.Equal(t, test.expectsWait, revision.NeedsFinishedRollout(r.chain))
		})
	}
}

func TestUnsafeRevisionIsRefusedBeforeAnyChange(t *testing.T) {
	r := createRelease(t, "{name: index, effect: none, ignores_payload: true}, {name: send, effect: none}")
	r.chain.Streams = parseChain(t, "", mailStream+", {name: added, deadline: 1s}").Streams
	r.stages = []*pb.StageStatus{{Name: "send", Workers: 1}}
	const index, send = "{name: index, effect: none}", ", {name: send, effect: none}"
	for expected, revision := range map[string]Revision{
		"effect":              {Chain: parseChain(t, index+", {name: send, effect: at_most_once}", mailStream), IsRollback: true},
		`stream "added"`:      {Chain: parseChain(t, index+send, mailStream)},
		`remove stage "send"`: {Chain: parseChain(t, index, mailStream), IsRollback: true, Workers: []string{"sender=v1"}},
	} {
		require.ErrorContains(t, r.prepareRevision(t, revision), expected)
		require.EqualValues(t, 1, r.chain.Version)
	}
	removal := Revision{Chain: parseChain(t, index, mailStream), IsRollback: true}
	require.Len(t, removal.CompleteChain(r.chain).Streams, 2)
	r.stages[0].Inactive, r.stages[0].UnfinishedRequests = true, 1
	require.ErrorContains(t, r.prepareRevision(t, removal), "still need")
	require.NoError(t, r.prepareRevision(t, Revision{Chain: removal.Chain, IsRollback: true, Workers: []string{"send=v1"}}))
	r.stages[0].UnfinishedRequests = 0
	require.NoError(t, r.prepareRevision(t, removal))

	r.connectError = &client.Error{Code: pb.CodeUnauthenticated}
	require.ErrorContains(t, r.prepareRevision(t, removal), "admin.token of the Secret docs-admin")
}

func TestStoppedClusterTakesOnlyStagesThatItsSettingsSuit(t *testing.T) {
	for _, state := range []string{readyState, crashedState} {
		synctest.Test(t, func(t *testing.T) {
			r := createRelease(t, "{name: index, effect: none}")
			require.NoError(t, r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, effect: none, ignores_payload: true}", mailStream)}))
			r.setLogPods(state)
			r.connectError = status.Error(codes.Unavailable, "no gateway has answered")
			for key, keys := range map[string]string{
				"ignores_payload": "effect: none", "effect": "effect: idempotent", "batch_by": "effect: none, ignores_payload: true, batch_by: [a]",
			} {
				require.ErrorContains(t, r.prepareRevision(t, Revision{Chain: parseChain(t, "{name: index, "+keys+"}", mailStream)}), "change "+key)
			}
			repair := Revision{Chain: parseChain(t, "{name: index, effect: none, ignores_payload: true, max_batch: 7}", mailStream)}
			require.NoError(t, r.prepareRevision(t, repair))
			delete(r.server.objects["secrets/docs-log"].Data, stagesFileName)
			require.NoError(t, r.prepareRevision(t, repair), "the Secret of an earlier release")
		})
	}
}

func TestOnlyAnUnregisteredCellCanBeAbandoned(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := createRelease(t, "{name: index, effect: none}")
		added := config.Cell{Members: []config.Member{{Name: "new-1", Address: "a:1"}, {Name: "new-2", Address: "b:1"}, {Name: "new-3", Address: "c:1"}}}
		raise := Revision{Cells: append(slices.Clone(r.cells), added)}
		require.NoError(t, r.prepareRevision(t, raise))
		firstEntry := r.server.objects["secrets/docs-log"].Data[formatChainFileName(1)]
		delete(r.server.objects, "configmaps/new-1-bootstrap")

		r.chain.AddedCells = []*pb.AddedCell{{Addresses: added.ListAddresses()}}
		require.ErrorContains(t, r.prepareRevision(t, Revision{}), "the cluster has 2 cells")
		r.chain.AddedCells, r.applyError = nil, status.Error(codes.Unavailable, "may have lost the addition")
		require.ErrorContains(t, r.prepareRevision(t, Revision{}), "may have lost the addition")
		r.applyError = nil
		require.NoError(t, r.prepareRevision(t, Revision{}))
		topology, err := r.ReadTopology(t.Context(), "docs")
		require.NoError(t, err)
		require.Equal(t, []int{1, 0}, []int{len(topology.Cells), topology.AddedCellCount})

		r.chain.Streams[0].Paused = true
		require.NoError(t, r.prepareRevision(t, raise))
		require.NotContains(t, r.server.objects, "configmaps/new-1-bootstrap", "the other members may have their volumes")
		require.Equal(t, firstEntry, r.server.objects["secrets/docs-log"].Data[formatChainFileName(1)])

		require.NoError(t, r.prepareRevision(t, Revision{}))
		delete(r.server.objects["secrets/docs-log"].Data, formatChainFileName(1))
		require.NoError(t, r.prepareRevision(t, raise))
		require.Contains(t, r.server.objects, "configmaps/new-1-bootstrap")
		var chain pb.Chain
		require.NoError(t, proto.Unmarshal(r.server.objects["secrets/docs-log"].Data[formatChainFileName(1)], &chain))
		require.True(t, chain.Streams[0].Paused, "the cell starts from the present chain")
	})
}

func TestRolloutReplacesStoppedLogPodsAtOnceAndNoHealthyOne(t *testing.T) {
	for name, test := range map[string]struct {
		states, laterStates []string
		templateHash        string
		expectedOrdinals    []int
	}{
		"healthy":           {states: []string{readyState, readyState, readyState}, templateHash: "new"},
		"stopped":           {states: []string{crashedState, runningState, crashedState}, templateHash: "new", expectedOrdinals: []int{0, 1, 2}},
		"same template":     {states: []string{crashedState, crashedState, crashedState}},
		"one catches up":    {states: []string{crashedState, runningState, readyState}, templateHash: "new", expectedOrdinals: []int{0}},
		"election":          {states: []string{runningState, runningState}, laterStates: []string{readyState, readyState}, templateHash: "new"},
		"one keeps exiting": {[]string{runningState, readyState}, []string{runningState + `, "restartCount": 1`, readyState}, "new", []int{0}},
	} {
		synctest.Test(t, func(t *testing.T) {
			r := createRelease(t, "{name: index, effect: none}")
			r.setLogPods(test.states...)
			if listFirst, changeTime := r.workloads["pods"], time.Now().Add(10*time.Second); test.laterStates != nil {
				r.workloads["pods"] = func() string {
					if time.Now().After(changeTime) {
						r.setLogPods(test.laterStates...)
					}
					return listFirst()
				}
			}
			for _, path := range []string{"statefulsets/docs-log-0", "pods/docs-log-0-0", "pods/docs-log-0-1", "pods/docs-log-0-2"} {
				r.workloads[path] = nil
			}
			var expected []string
			for _, ordinal := range test.expectedOrdinals {
				expected = append(expected, fmt.Sprintf("DELETE /pods/docs-log-0-%d", ordinal))
			}
			if expected != nil {
				expected = slices.Insert(expected, 0, "DELETE /statefulsets/docs-log-0?propagationPolicy=Orphan")
			}
			require.NoError(t, r.prepareRevision(t, Revision{LogTemplateHash: test.templateHash}))
			require.Equal(t, expected, r.changes, name)
		})
	}
}

func TestJobOfAnEarlierRevisionIsStoppedFirst(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, start := createRelease(t, "{name: index, effect: none}"), time.Now()
		r.workloads["jobs/docs-apply"] = func() string { return `{"status": {"conditions": [{"type": "Failed", "status": "True"}]}}` }
		r.workloads["jobs/docs-cells"] = func() string {
			if r.changes == nil {
				return `{"status": {"active": 1}}`
			}
			return fmt.Sprintf(`{"status": {"terminating": %d, "conditions": [{"type": "Suspended", "status": "True"}]}}`, 1-time.Since(start)/time.Minute)
		}
		require.NoError(t, r.prepareRevision(t, Revision{}))
		require.Equal(t, []string{"PATCH /jobs/docs-cells"}, r.changes)
		require.Equal(t, time.Minute, time.Since(start))
	})
}

func TestWorkerRolloutEndsWithTheLastEarlierPod(t *testing.T) {
	for _, unfinished := range [][2]string{
		{"deployments", `{"metadata": {"generation": 2}, "status": {"observedGeneration": 1}}`},
		{"deployments", `{"status": {"replicas": 3, "updatedReplicas": 2}}`},
		{"pods", `{"metadata": {"deletionTimestamp": "2027-01-01T00:00:00Z"}}`},
	} {
		synctest.Test(t, func(t *testing.T) {
			r, start := createRelease(t, "{name: index, effect: none}"), time.Now()
			r.workloads["deployments"] = func() string { return "{}" }
			r.workloads[unfinished[0]] = func() string {
				if time.Since(start) < time.Minute {
					return `{"items": [{}, ` + unfinished[1] + `]}`
				}
				return `{"items": [{}]}`
			}
			require.NoError(t, r.WaitForWorkerRollouts(t.Context(), "docs", []string{""}))
			require.Equal(t, time.Minute, time.Since(start))
		})
	}
}
