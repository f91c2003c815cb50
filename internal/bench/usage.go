package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/stat"

	"example.com/vireo/internal/ops/localcluster"
)

const (
	// usageIntervalCount divides the measured interval. Reading a thousand
	// processes' counters is too costly to repeat for each timeline step.
	usageIntervalCount = 20
	maxProfileDuration = 15 * time.Second
	bytesPerMiB        = 1 << 20
)

// RoleUsage is what all processes of one role used during the measured interval.
type RoleUsage struct {
	Cores           float64 `json:"cores"`
	PeakResidentMiB float64 `json:"peak_resident_mib"`
	// TrendMiBPerMinute is the least-squares slope over the second half.
	TrendMiBPerMinute float64 `json:"trend_mib_per_minute"`
	// ResidentMiB holds evenly spaced samples, the first at the end of warm-up.
	ResidentMiB []float64 `json:"resident_mib"`
}

func (r *loadRun) measureUsage(ctx context.Context, cluster *localcluster.Cluster) {
	var samples []map[localcluster.Role]localcluster.Usage
	var minutes []float64
	duration := r.workload.Duration()
	for index := range time.Duration(usageIntervalCount + 1) {
		offset := duration * index / usageIntervalCount
		if !sleepUntil(ctx, r.getMeasurementStart().Add(offset)) {
			return
		}
		samples, minutes = append(samples, cluster.MeasureUsage()), append(minutes, offset.Minutes())
	}
	r.measurements.Usage = map[string]RoleUsage{}
	for role, last := range samples[usageIntervalCount] {
		usage := RoleUsage{Cores: (last.CPU - samples[0][role].CPU).Seconds() / duration.Seconds()}
		for _, sample := range samples {
			usage.ResidentMiB = append(usage.ResidentMiB, float64(sample[role].ResidentBytes)/bytesPerMiB)
		}
		usage.PeakResidentMiB = slices.Max(usage.ResidentMiB)
		const half = usageIntervalCount / 2
		_, usage.TrendMiBPerMinute = stat.LinearRegression(minutes[half:], usage.ResidentMiB[half:], nil, false)
		r.measurements.Usage[string(role)] = usage
	}
}

// collectProfiles profiles this process, every node that is not a worker, and
// one worker of each stage, from the end of warm-up.
func (r *loadRun) collectProfiles(ctx context.Context, cluster *localcluster.Cluster, dataDirectory string) {
	directory := filepath.Join(dataDirectory, "profiles")
	duration := max(min(r.workload.Duration()-time.Second, maxProfileDuration), time.Second)
	if !sleepUntil(ctx, r.getMeasurementStart()) {
		return
	}
	var profilers errgroup.Group
	save := func(name string, write func(io.Writer) error) {
		profilers.Go(func() error { return writeProfile(directory, name, write) })
	}
	save("bench", func(output io.Writer) error {
		defer pprof.StopCPUProfile()
		err := pprof.StartCPUProfile(output)
		sleepUntil(ctx, time.Now().Add(duration))
		return err
	})
	isStageProfiled := map[string]bool{}
	for _, node := range cluster.ListNodes() {
		if node.MetricsAddress == "" || node.Role == localcluster.RoleWorker && isStageProfiled[node.Stage] {
			continue
		}
		isStageProfiled[node.Stage] = true
		save(node.Name, func(output io.Writer) error {
			return download(ctx, fmt.Sprintf("http://:%s@%s/debug/pprof/profile?seconds=%.0f", cluster.ServiceToken, node.MetricsAddress, duration.Seconds()), output)
		})
	}
	if err := profilers.Wait(); err != nil {
		r.measurements.addWarning("A CPU profile is missing: %v.", err)
	}
}

func writeProfile(directory, name string, write func(io.Writer) error) error {
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return err
	}
	file, err := os.Create(filepath.Join(directory, name+".pprof"))
	if err != nil {
		return err
	}
	return errors.Join(write(file), file.Close())
}

func download(ctx context.Context, url string, output io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer func() { _ = response.Body.Close() }()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", request.URL.Redacted(), response.Status)
	}
	_, err = io.Copy(output, response.Body)
	return err
}
