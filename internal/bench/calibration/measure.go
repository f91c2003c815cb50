package calibration

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"example.com/vireo/internal/bench"
	"example.com/vireo/internal/ops/localcluster"
	"example.com/vireo/internal/planning/report"
)

// minAcceptedShare rejects a run on a machine that is too small or too busy for its case.
const minAcceptedShare = 0.98

// Measurement is what a real cluster used in one case.
type Measurement struct {
	RequestsPerSecond float64 `json:"requests_per_second"`
	// A cell's leader is taken to be its busiest log node. The cores are sums over the processes of a role.
	LeaderCores     float64 `json:"leader_cores"`
	FollowerCores   float64 `json:"follower_cores"`
	DispatcherCores float64 `json:"dispatcher_cores"`
	GatewayCores    float64 `json:"gateway_cores"`
	WorkerCores     float64 `json:"worker_cores"`
	// TrafficPerRequest is as in bench.Report.
	TrafficPerRequest map[string]bench.Traffic `json:"traffic_per_request"`
}

// Measure returns the measurement of c in directory. If there is none, it runs the case and stores one.
func (c Case) Measure(ctx context.Context, directory string) (measured Measurement, err error) {
	path := filepath.Join(directory, c.String()+".json")
	stored, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(stored, &measured)
	} else if errors.Is(err, fs.ErrNotExist) {
		if measured, err = c.runCluster(ctx); err == nil {
			err = report.WriteJSON(path, measured)
		}
	}
	if err != nil {
		return measured, fmt.Errorf("measure %s: %w", path, err)
	}
	return measured, nil
}

func (c Case) runCluster(ctx context.Context) (measured Measurement, err error) {
	config, err := c.buildConfig()
	if err != nil {
		return measured, err
	}
	result, err := bench.RunLocal(ctx, bench.Options{Workload: config.Workload, Progress: io.Discard}, bench.Local{
		Policy: config.Policy, Fleet: config.Fleet, Layout: config.Layout, DispatcherCount: c.dispatcherCount, Work: "sleep",
		Operate: measured.measureLogNodes,
	})
	switch {
	case err != nil:
		return measured, err
	case float64(result.Accepted) < minAcceptedShare*float64(result.Offered) || len(result.Elections) > 0:
		return measured, fmt.Errorf("the cluster accepted %d of %d requests and had %d elections; repeat the command with 8 idle cores",
			result.Accepted, result.Offered, len(result.Elections))
	}
	getCores := func(role localcluster.Role) float64 { return result.Usage[string(role)].Cores }
	measured.RequestsPerSecond, measured.TrafficPerRequest = float64(result.Accepted)/durationSeconds, result.TrafficPerRequest
	measured.DispatcherCores = getCores(localcluster.RoleDispatcher)
	measured.GatewayCores = getCores(localcluster.RoleGateway)
	measured.WorkerCores = getCores(localcluster.RoleWorker)
	measured.FollowerCores = getCores(localcluster.RoleLog) - measured.LeaderCores
	return measured, nil
}

// measureLogNodes sets LeaderCores. It ends a second early, because the end of the load cancels ctx.
func (m *Measurement) measureLogNodes(ctx context.Context, cluster *localcluster.Cluster, start time.Time) {
	const seconds = durationSeconds - 1
	nodes := cluster.ListNodes(localcluster.RoleLog)
	sampleAt := func(at time.Time) (times []time.Duration) {
		select {
		case <-time.After(time.Until(at)):
		case <-ctx.Done():
		}
		for _, node := range nodes {
			times = append(times, node.MeasureUsage().CPU)
		}
		return times
	}
	first, last := sampleAt(start), sampleAt(start.Add(seconds*time.Second))
	busiestByCell := map[int]time.Duration{}
	for index, node := range nodes {
		busiestByCell[node.Cell] = max(busiestByCell[node.Cell], last[index]-first[index])
	}
	for _, cpu := range busiestByCell {
		m.LeaderCores += cpu.Seconds() / seconds
	}
}
