package kubernetes

import (
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	pb "example.com/vireo/api/vireov1"
	"example.com/vireo/internal/ops/config"
	"example.com/vireo/internal/ops/provision"
	"example.com/vireo/internal/storage/datadir"
	"example.com/vireo/internal/storage/raftlog"
)

// mockServer stores objects by path. scripts/test-kubernetes uses a real API server.
type mockServer struct {
	mutex       sync.Mutex
	objects     map[string]object
	isForbidden bool
}

func (server *mockServer) ServeHTTP(writer http.ResponseWriter, request *http.Request) {
	server.mutex.Lock()
	defer server.mutex.Unlock()
	path := strings.TrimPrefix(request.URL.Path, "/")
	var posted object
	if json.NewDecoder(request.Body).Decode(&posted) == nil && request.Method == http.MethodPost {
		path += "/" + posted.Metadata.Name
	}
	stored, isStored := server.objects[path]
	switch {
	case server.isForbidden:
		writer.WriteHeader(http.StatusForbidden)
	case request.Method == http.MethodPost && isStored:
		writer.WriteHeader(http.StatusConflict)
	case request.Method == http.MethodPost:
		server.objects[path] = posted
	case !isStored:
		writer.WriteHeader(http.StatusNotFound)
	case request.Method == http.MethodPatch:
		maps.Copy(stored.Data, posted.Data)
	case request.Method == http.MethodDelete:
		delete(server.objects, path)
	default:
		_ = json.NewEncoder(writer).Encode(stored)
	}
}

type fixture struct {
	*API
	server  *mockServer
	options provision.Options
	// clusterDirectory is the log nodes' Secret as a pod mounts it.
	clusterDirectory string
}

func loadExampleFile(t *testing.T) *config.File {
	file, err := config.Load("../../../deploy/vireo.yaml")
	require.NoError(t, err)
	return file
}

func createFixture(t *testing.T, restore *Restore) fixture {
	t.Helper()
	f := fixture{server: &mockServer{objects: map[string]object{}}, clusterDirectory: t.TempDir()}
	listener := httptest.NewServer(f.server)
	t.Cleanup(listener.Close)
	f.API = &API{namespaceURL: listener.URL, client: listener.Client()}
	file := loadExampleFile(t)
	f.options = provision.Options{Chain: file.Chain(), Cells: file.Cells}
	require.ErrorIs(t, f.CheckCluster(t.Context(), "docs", file.Cells, nil), ErrNoCluster)
	require.NoError(t, f.CreateCluster(t.Context(), "docs", f.options, restore))
	for name, content := range f.server.objects["secrets/docs-log"].Data {
		require.NoError(t, os.WriteFile(filepath.Join(f.clusterDirectory, name), content, 0o600))
	}
	return f
}

func (f fixture) prepareVolume(t *testing.T, memberName, dataDirectory, backupDirectory string) (isBootstrapped bool, err error) {
	return f.PrepareVolume(t.Context(), Volume{
		MemberName: memberName, ClusterDirectory: f.clusterDirectory, DataDirectory: dataDirectory, BackupDirectory: backupDirectory, Report: t.Output(),
	})
}

func TestOnlyTheFirstEmptyVolumeOfAMemberIsBootstrapped(t *testing.T) {
	f := createFixture(t, nil)
	first, second := filepath.Join(t.TempDir(), "data"), filepath.Join(t.TempDir(), "data")
	for index, dataDirectory := range []string{first, first, second} {
		isBootstrapped, err := f.prepareVolume(t, "log-1", dataDirectory, "")
		require.NoError(t, err)
		require.Equal(t, index == 0, isBootstrapped)
	}
	summary, err := raftlog.InspectLog(datadir.GetLogDirectory(first), nil)
	require.NoError(t, err)
	require.Equal(t, "log-1", summary.Name)
	entries, err := os.ReadDir(filepath.Dir(second))
	require.NoError(t, err)
	require.Empty(t, entries)
}

func TestExistingVolumeConsumesThePermit(t *testing.T) {
	f, existing := createFixture(t, nil), t.TempDir()
	for _, step := range []struct {
		dataDirectory string
		isForbidden   bool
	}{{existing, true}, {existing, false}, {filepath.Join(t.TempDir(), "data"), false}} {
		f.server.isForbidden = step.isForbidden
		isBootstrapped, err := f.prepareVolume(t, "log-1", step.dataDirectory, "")
		require.Equal(t, step.isForbidden, err != nil, "a node must not start while its permit may exist")
		require.False(t, isBootstrapped)
	}
}

func TestFailedPreparationKeepsThePermitAndWritesNoLog(t *testing.T) {
	f := createFixture(t, nil)
	dataDirectory := filepath.Join(t.TempDir(), "data")
	_, err := f.PrepareVolume(t.Context(), Volume{MemberName: "log-1", ClusterDirectory: t.TempDir(), DataDirectory: dataDirectory})
	require.ErrorContains(t, err, config.TopologyFileName)
	f.server.isForbidden = true
	_, err = f.prepareVolume(t, "log-1", dataDirectory, "")
	require.ErrorContains(t, err, "403")
	require.NoDirExists(t, dataDirectory)
	require.Contains(t, f.server.objects, "configmaps/log-1-bootstrap")
}

func TestExistingClusterGetsNoNewCredentialsOrPermits(t *testing.T) {
	f := createFixture(t, nil)
	require.NoError(t, f.CheckCluster(t.Context(), "docs", f.options.Cells, nil))
	first := f.options.Cells[0]
	for _, cells := range [][]config.Cell{nil, {{Members: first.Members[1:]}}, {{Members: first.Members, Partition: new(1)}}} {
		require.ErrorContains(t, f.CheckCluster(t.Context(), "docs", append(cells, f.options.Cells[1:]...), nil), "cannot change")
	}
	maps.DeleteFunc(f.server.objects, func(path string, _ object) bool {
		return strings.HasPrefix(path, "configmaps/") || path == "secrets/docs-log"
	})
	expected := maps.Clone(f.server.objects)
	require.ErrorContains(t, f.CreateCluster(t.Context(), "docs", f.options, nil), "restore the Secret docs-log")
	require.Equal(t, expected, f.server.objects)
}

func TestStopWaitsForALeadersConsentOrItsAbsence(t *testing.T) {
	for name, test := range map[string]struct {
		lastAnswer *pb.StopSafety
		expected   time.Duration
	}{
		"the cell regains its spare member": {&pb.StopSafety{Safe: true}, time.Minute},
		"the cell loses its leader":         {nil, time.Minute + leaderlessTimeout},
	} {
		synctest.Test(t, func(t *testing.T) {
			start := time.Now()
			require.NoError(t, pollSafety(t.Context(), func() *pb.StopSafety {
				if time.Since(start) < time.Minute {
					return &pb.StopSafety{Reason: "no quorum without it"}
				}
				return test.lastAnswer
			}))
			require.InDelta(t, test.expected, time.Since(start), float64(safetyPollInterval), name)
		})
	}
}

func TestRecoveredHistoryReachesTheSecretOfEveryRole(t *testing.T) {
	f := createFixture(t, nil)
	topology, err := f.ReadTopology(t.Context(), "docs")
	require.NoError(t, err)
	topology.HistoryIDs = map[int]uint64{0: 7}
	require.NoError(t, f.WriteTopology(t.Context(), "docs", topology))
	for _, role := range []string{"log", "gateway", "dispatcher", "worker"} {
		files := f.server.objects["secrets/docs-"+role].Data
		stored, err := config.ParseTopology(files[config.TopologyFileName])
		require.NoError(t, err)
		require.Equal(t, topology, stored, role)
		require.Contains(t, files, config.CredentialsFileName)
	}
	require.NoError(t, f.CheckCluster(t.Context(), "docs", f.options.Cells, nil), "an upgrade of the release must accept the topology")
}

func TestAddedCellIsBootstrappedOnceFromTheCurrentChain(t *testing.T) {
	f := createFixture(t, &Restore{BackupID: "the added cell is in no backup"})
	added := config.Cell{Partition: new(1), Members: []config.Member{{Name: "new-1", Address: "a:1"}, {Name: "new-2", Address: "b:1"}, {Name: "new-3", Address: "c:1"}}}
	cells := slices.Concat(f.options.Cells, []config.Cell{added})
	prepareCells := func() {
		require.NoError(t, f.CheckCluster(t.Context(), "docs", cells, nil))
		require.NoError(t, f.prepareCells(t.Context(), "docs", cells, f.options.Chain))
	}
	f.server.objects["pods"] = object{}                       // an empty list
	f.server.objects["configmaps/new-2-bootstrap"] = object{} // from an interrupted call
	prepareCells()
	for name, content := range f.server.objects["secrets/docs-log"].Data {
		require.NoError(t, os.WriteFile(filepath.Join(f.clusterDirectory, name), content, 0o600))
	}
	topology, err := config.ParseTopology(f.server.objects["secrets/docs-dispatcher"].Data[config.TopologyFileName])
	require.NoError(t, err)
	require.Equal(t, cells, topology.Cells)
	require.Equal(t, 1, topology.AddedCellCount)

	for _, expected := range []bool{true, false} {
		isBootstrapped, err := f.prepareVolume(t, "new-1", filepath.Join(t.TempDir(), "data"), "")
		require.NoError(t, err)
		require.Equal(t, expected, isBootstrapped)
		prepareCells()
	}
}
