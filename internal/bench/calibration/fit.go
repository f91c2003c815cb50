package calibration

import (
	"context"
	"math"
	"runtime"
	"slices"

	"golang.org/x/sync/errgroup"
	"gonum.org/v1/gonum/mat"

	"example.com/vireo/internal/planning/sim"
)

// Sample is one case with its results.
type Sample struct {
	Case
	Measured Measurement
	// Simulated is set by Fit.
	Simulated *sim.Usage
}

// listCores returns the measured cores in the order of sim.Usage.ListRoles.
func (m *Measurement) listCores() []float64 {
	return []float64{m.LeaderCores, m.FollowerCores, m.DispatcherCores, m.GatewayCores, m.WorkerCores}
}

// Fit simulates every sample, and returns the costs that predict the fitted ones best. It keeps the loop shares of initial.
func Fit(ctx context.Context, samples []Sample, initial sim.Costs) (sim.Costs, error) {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(runtime.GOMAXPROCS(0))
	for index := range samples {
		group.Go(func() error {
			config, err := samples[index].buildConfig()
			if err == nil {
				config.Platform.Costs = initial
				_, samples[index].Simulated, err = sim.Measure(ctx, config)
			}
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return initial, err
	}
	costs := initial
	for role, cost := range costs.ListRoles() {
		var rows [][]float64
		for _, sample := range samples {
			// Dividing by the measurement makes the errors relative.
			if activity, cores := sample.Simulated.ListRoles()[role], sample.Measured.listCores()[role]; sample.IsFitted && cores > 0 {
				rows = append(rows, []float64{activity.Processes / cores, activity.Messages / 1e6 / cores, activity.Items / 1e6 / cores, activity.Bytes / 1024e6 / cores})
			}
		}
		factors := solveNonNegative(rows)
		cost.ProcessCores = math.Round(factors[0]*1e4) / 1e4
		cost.MessageMicros, cost.ItemMicros, cost.KiBMicros = roundMicros(factors[1]), roundMicros(factors[2]), roundMicros(factors[3])
	}
	return costs, nil
}

func roundMicros(micros float64) float64 { return math.Round(micros*100) / 100 }

// solveNonNegative returns the factors of at least 0 whose product with each row is nearest to 1, by least
// squares. With so few columns it can try every subset of them.
func solveNonNegative(rows [][]float64) []float64 {
	columnCount := len(rows[0])
	ones := mat.NewVecDense(len(rows), slices.Repeat([]float64{1}, len(rows)))
	best, leastError := make([]float64, columnCount), math.Inf(1)
	for subset := 1; subset < 1<<columnCount; subset++ {
		var columns []int
		for column := range columnCount {
			if subset>>column&1 == 1 {
				columns = append(columns, column)
			}
		}
		matrix := mat.NewDense(len(rows), len(columns), nil)
		matrix.Apply(func(row, index int, _ float64) float64 { return rows[row][columns[index]] }, matrix)
		var factors, residuals mat.VecDense
		if factors.SolveVec(matrix, ones) != nil || mat.Min(&factors) < 0 {
			continue
		}
		residuals.MulVec(matrix, &factors)
		residuals.SubVec(&residuals, ones)
		if norm := residuals.Norm(2); norm < leastError {
			clear(best)
			leastError = norm
			for index, column := range columns {
				best[column] = factors.AtVec(index)
			}
		}
	}
	return best
}
